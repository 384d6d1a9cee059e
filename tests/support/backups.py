"""Copies the objects of a catalog, and reads the history of the copy."""

import csv
import io

from harness.objects import list_paths, read_object, write_object
from harness.process import REPOSITORY_DIRECTORY

# Commit 75e2dba created table `t` with the row 1, and copied `source` to `backup`. It then inserted 2 into the source,
# and 10 and 11 into the backup, whose first two versions it expired.
FORMAT_3_DIRECTORY = REPOSITORY_DIRECTORY / "tests/data/catalog-version-3-diverged"


def upload_format_3_catalog(name, cloud):
    for path in filter(lambda path: path.is_file(), (FORMAT_3_DIRECTORY / name).rglob("*")):
        write_object(cloud, str(path.relative_to(FORMAT_3_DIRECTORY / name)), path.read_bytes())


def copy_paths(source, destination, is_selected):
    for path in filter(is_selected, list_paths(source)):
        write_object(destination, path, read_object(source, path))


def read_insertions(cloud):
    """Returns the status and the committed version of each INSERT, oldest first."""
    entries = csv.DictReader(io.StringIO(cloud.run_command("history").stdout))
    return [(entry["status"], entry["committed_version"]) for entry in entries if "VALUES" in entry["sql"]][::-1]

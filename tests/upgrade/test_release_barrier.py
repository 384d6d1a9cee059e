"""The `gc` of an earlier release reads only the versions from its first marker on, and deletes by those alone."""

import pytest

from harness.objects import list_paths, read_object
from harness.proxied_command import run_proxied_command
from harness.proxy import create_s3_error, forward_request
from tests.support.backups import upload_format_3_catalog


@pytest.fixture
def catalog(upgrade_cloud, tmp_path):
    """Version 1 has the row 1, and version 2 also the row 2."""
    catalog = upgrade_cloud.with_catalog(tmp_path.name)
    upload_format_3_catalog("source", catalog)
    return catalog


def read_first_format(catalog):
    """Returns the format of the version at which the `gc` of formats 1 to 3 starts."""
    names = [path.rpartition("/")[2] for path in list_paths(catalog, "catalog/retained/")]
    number = min((int(name) for name in names if name.isdigit()), default=1)
    return int.from_bytes(read_object(catalog, f"catalog/versions/{2**64 - 1 - number}")[:4], "little")


def read_values(catalog, *arguments):
    return catalog.run_command("query", "SELECT DISTINCT n FROM t ORDER BY n", *arguments).stdout.split()[1:]


@pytest.mark.parametrize("command", [("query", "DROP TABLE t"), ("table", "restore", "t", "--dataset-version=1")])
def test_first_commit_stops_earlier_releases_and_expires_nothing(catalog, command):
    assert read_first_format(catalog) == 3
    catalog.run_command(*command)
    assert read_first_format(catalog) > 3
    catalog.run_command("gc", "--version-retention=1d")
    assert read_values(catalog, "--dataset-version=2") == ["1", "2"]


def test_gc_deletes_the_files_of_versions_before_the_barrier(catalog):
    catalog.run_command("table", "restore", "t", "--dataset-version=1")
    assert "deleted 1 written file" in catalog.run_command("gc", "--version-retention=0s").stderr
    assert read_first_format(catalog) > 3
    assert read_values(catalog) == ["1"]


def test_restore_commits_only_behind_the_barrier(catalog):
    def deny_markers(request, process):
        is_marker = request.method == "PUT" and "/catalog/retained/" in request.path
        return create_s3_error(403, "AccessDenied") if is_marker else forward_request(request)

    restore = ("table", "restore", "t", "--dataset-version=1")
    assert run_proxied_command(catalog, deny_markers, "query", "INSERT INTO t VALUES (3)").returncode == 0
    assert run_proxied_command(catalog, deny_markers, *restore).returncode == 1
    assert read_values(catalog) == ["1", "2", "3"]
    catalog.run_command(*restore)
    assert read_first_format(catalog) > 3

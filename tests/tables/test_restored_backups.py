"""A backup does not know later promotions, so its first refresh ignores a stored `--missing-files drop`."""

import time

import pyarrow
import pytest

from harness.objects import copy_installation, delete_installation, get_root_key, list_paths, read_object, write_object
from tests.support.optimized_tables import Table


@pytest.fixture
def table(cloud):
    table = Table(cloud)
    for day in (1, 2, 3):
        table.put_file(f"day={day}/a.parquet", id=[day])
    table.add_files("--missing-files", "drop")
    table.optimize_files()
    return table


def promote_first_day(table):
    table.promote_parts("--partition", "day=1")
    table.delete_file("day=1/a.parquet")
    # `LastModified` has whole seconds.
    time.sleep(1)


def check_first_day_is_kept(table):
    for _ in range(2):
        table.assert_refresh_fails("day=1/a.parquet`; restore them", "t")
    table.promote_parts()
    table.refresh_files()
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3"]
    table.delete_file("day=2/a.parquet")
    table.refresh_files()
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["1", "3"]


@pytest.mark.parametrize(
    "first_command",
    [["table", "versions"], ["gc", "--version-retention=0s"], ["query", "CREATE TABLE u AS SELECT 1"]],
    ids=["read", "gc", "write"],
)
@pytest.mark.parametrize("is_refreshed", [False, True])
def test_backup_that_is_restored_in_place_keeps_a_day_that_was_promoted_later(table, is_refreshed, first_command):
    if is_refreshed:
        table.refresh_files()
    backup = table.cloud.with_catalog(f"backups/{table.prefix}")
    copy_installation(table.cloud, backup)
    promote_first_day(table)
    delete_installation(table.cloud)
    copy_installation(backup, table.cloud)
    table.cloud.run_command(*first_command)
    check_first_day_is_kept(table)


def remove_catalog_root(record, root_url):
    """Returns the version `record` as 75d8752 writes it: without Protobuf field 12, whose value is `root_url`."""
    message = pyarrow.input_stream(pyarrow.py_buffer(record[4:]), compression="zstd").read()
    prefix, suffix = message.split(bytes([12 << 3 | 2, len(root_url)]) + root_url.encode())
    return record[:4] + pyarrow.compress(prefix + suffix, "zstd", asbytes=True)


def test_copy_of_a_version_of_the_previous_release_keeps_a_day_that_was_promoted_later(table):
    earlier_paths = set(list_paths(table.cloud))
    table.run_sql("CREATE VIEW v AS SELECT 1")
    root_url = f"s3://{table.cloud.bucket}/{get_root_key(table.cloud).rstrip('/')}/catalog/"
    # The heads and `latest` would describe the unedited record.
    paths = [path for path in list_paths(table.cloud) if "/versions/0-" not in path and path != "catalog/latest"]
    bodies = {path: read_object(table.cloud, path) for path in paths}
    promote_first_day(table)
    backup = Table(table.cloud, table.prefix)
    for path, body in bodies.items():
        is_last_version = path.startswith("catalog/versions/") and path not in earlier_paths
        write_object(backup.cloud, path, remove_catalog_root(body, root_url) if is_last_version else body)
    check_first_day_is_kept(backup)


def test_original_catalog_obeys_the_stored_choice_after_gc(table):
    table.cloud.run_command("gc", "--version-retention=0s")
    for day, expected_ids in [(1, ["2", "3"]), (2, ["3"])]:
        table.delete_file(f"day={day}/a.parquet")
        table.refresh_files()
        assert table.run_sql("SELECT id FROM t ORDER BY id") == expected_ids

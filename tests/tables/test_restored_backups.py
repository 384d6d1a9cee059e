"""A backup or a restored version lacks later promotions and corrections, so a refresh must not guess them."""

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
    ("is_refreshed", "first_command"),
    [
        (False, ["table", "versions"]),
        (False, ["gc", "--version-retention=0s"]),
        (True, ["query", "CREATE TABLE u AS SELECT 1"]),
    ],
    ids=["read", "gc", "write"],
)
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


def copy_catalog(table):
    backup = Table(table.cloud, table.prefix)
    copy_installation(table.cloud, backup.cloud)
    return backup


@pytest.mark.parametrize("keeps_old_rows", [False, True])
def test_prescribed_refresh_of_a_backup_asks_about_an_overwritten_source(table, keeps_old_rows):
    backup, accept = copy_catalog(table), f"--accept={table.url}/day=1/a.parquet"
    table.put_file("day=1/a.parquet", id=[4])
    backup.assert_refresh_fails("may have promoted these files", "--missing-files=fail")
    if keeps_old_rows:
        assert "promoted 1 part" in backup.promote_parts().stderr
    backup.refresh_files("--missing-files=fail", accept)
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1"] * keeps_old_rows + ["2", "3", "4"]
    assert "promoted 1 part" not in table.promote_parts().stderr
    table.refresh_files("--missing-files=fail")
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["2", "3", "4"]


@pytest.mark.parametrize("is_sorted", [False, True])
def test_prescribed_refresh_of_a_backup_asks_about_a_later_correction(cloud, is_sorted):
    table = Table(cloud)
    table.put_file("day=1/old.parquet", id=[1, 2])
    table.add_files()
    if is_sorted:
        table.optimize_files()
    backup, name = copy_catalog(table), f"{table.url}/day=1/new.parquet"
    table.put_file("day=1/new.parquet", id=[1, 2, 3])
    table.put_file("day=2/next.parquet", id=[4])
    assert "next.parquet" not in backup.assert_refresh_fails("new.parquet` may have replaced", "--missing-files=fail")
    backup.refresh_files("--missing-files=fail", "--retire", name)
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "4"]
    backup.run_sql("DELETE FROM t WHERE day = 1")
    backup.refresh_files("--accept", name, "--retire", f"{table.url}/day=1/old.parquet")
    backup.put_file("day=2/late.parquet", id=[5])
    backup.refresh_files("--missing-files=fail")
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3", "4", "5"]


@pytest.mark.parametrize("deleted_day", [1, 2])
def test_restore_that_ends_a_promotion_lets_no_refresh_drop_its_rows(table, deleted_day):
    number = int(table.refresh_files().stdout)
    table.promote_parts("--partition", "day=1")
    table.run_sql(f"DELETE FROM t WHERE day = {deleted_day}")
    message = table.cloud.run_command("table", "restore", "t", "--dataset-version", number).stderr
    assert f"ends the promotion of 1 file, such as `{table.prefix}/day=1/a.parquet`" in message
    table.delete_file("day=1/a.parquet")
    table.assert_refresh_fails("day=1/a.parquet`; restore them")
    table.promote_parts()
    table.refresh_files()
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3"]


def test_restore_that_ends_no_promotion_keeps_the_stored_choice(table):
    number = int(table.promote_parts("--partition", "day=1").stdout)
    table.run_sql("DELETE FROM t WHERE day = 2")
    assert "warning" not in table.cloud.run_command("table", "restore", "t", "--dataset-version", number).stderr
    table.delete_file("day=3/a.parquet")
    table.refresh_files()
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2"]

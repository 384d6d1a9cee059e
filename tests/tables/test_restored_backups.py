"""A backup or a restored version lacks later promotions and corrections, so a refresh must not guess them."""

import re
import time
from dataclasses import replace
from datetime import date, datetime

import pyarrow
import pytest

from harness.objects import copy_installation, delete_installation, get_root_key, list_paths, read_object, write_object
from harness.proxy import forward_request, start_proxy
from tests.support.optimized_tables import Table


def create_sorted_table(cloud):
    table = Table(cloud)
    for day in (1, 2, 3):
        table.put_file(f"day={day}/a.parquet", id=[day])
    table.add_files("--missing-files", "drop")
    table.optimize_files()
    return table


@pytest.fixture
def table(cloud):
    return create_sorted_table(cloud)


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


@pytest.mark.parametrize("options", [[], ["--missing-files=fail"]])
@pytest.mark.parametrize("keeps_old_rows", [False, True])
def test_prescribed_refresh_of_a_backup_asks_about_an_overwritten_source(table, keeps_old_rows, options):
    backup, accept = copy_catalog(table), f"--accept={table.url}/day=1/a.parquet"
    table.put_file("day=1/a.parquet", id=[4])
    backup.assert_refresh_fails("may have promoted these files", *options)
    if keeps_old_rows:
        assert "promoted 1 part" in backup.promote_parts().stderr
    backup.refresh_files(*options, accept)
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1"] * keeps_old_rows + ["2", "3", "4"]
    assert "promoted 1 part" not in table.promote_parts().stderr
    table.refresh_files("--missing-files=fail")
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["2", "3", "4"]


@pytest.mark.parametrize("options", [[], ["--missing-files=drop"], ["--missing-files=fail"]])
@pytest.mark.parametrize("is_sorted", [False, True])
def test_prescribed_refresh_of_a_backup_asks_about_a_later_correction(cloud, is_sorted, options):
    table = Table(cloud)
    table.put_file("day=1/old.parquet", id=[1, 2])
    table.add_files()
    if is_sorted:
        table.optimize_files()
    backup, name = copy_catalog(table), f"{table.url}/day=1/new.parquet"
    table.put_file("day=1/new.parquet", id=[1, 2, 3])
    table.put_file("day=2/next.parquet", id=[4])
    assert "next.parquet" not in backup.assert_refresh_fails("new.parquet` may have replaced", *options)
    backup.refresh_files(*options, "--retire", name)
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "4"]
    backup.run_sql("DELETE FROM t WHERE day = 1")
    backup.refresh_files("--accept", name, "--retire", f"{table.url}/day=1/old.parquet")
    backup.put_file("day=2/late.parquet", id=[5])
    backup.refresh_files("--missing-files=fail")
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3", "4", "5"]


def test_promotion_for_a_missing_source_in_a_backup_leaves_a_corrected_day(table):
    backup = copy_catalog(table)
    table.delete_file("day=1/a.parquet")
    table.put_file("day=2/a.parquet", id=[2, 4])
    assert "promoted 1 part" in backup.promote_parts().stderr
    backup.assert_refresh_fails("may have promoted these files")
    backup.refresh_files(f"--accept={table.url}/day=2/a.parquet")
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3", "4"]


def test_refresh_after_a_restore_in_a_backup_still_asks(table):
    number = int(table.refresh_files().stdout)
    backup = copy_catalog(table)
    table.put_file("day=2/new.parquet", id=[2, 4])
    restore_table(backup, number)
    backup.assert_refresh_fails("new.parquet` may have replaced", "--missing-files=fail")
    backup.refresh_files("--retire", f"{table.url}/day=2/new.parquet")
    table.put_file("day=3/late.parquet", id=[5])
    backup.refresh_files()
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3", "5"]


# Each returns the directory and the further columns of a day's file.
DAY_LAYOUTS = {
    "directory": lambda day: (f"date=2026-01-0{day}/", {}),
    "calendar": lambda day: (f"year=2026/month=1/day={day}/", {}),
    "other_directory": lambda day: (f"asof=2026010{day}/", {}),
    "month": lambda day: ("month=1/", {"ts": [datetime(2026, 1, day)] * 2}),
    "epoch": lambda day: ("", {"ts": [1_767_605_400 + day * 86_400] * 2}),
    "expiry": lambda day: ("", {"ts": [datetime(2026, 1, day)] * 2, "expiry": [date(2026, 3, 20)] * 2}),
    "nulls": lambda day: ("", {"ts": [datetime(2026, 1, day), None]}),
    "no_day": lambda day: ("", {}),
}


@pytest.mark.parametrize("layout", DAY_LAYOUTS)
@pytest.mark.parametrize("has_inserted_rows", [False, True])
def test_plain_refresh_of_a_backup_asks_about_a_known_day_and_adds_the_next(cloud, layout, has_inserted_rows):
    table = Table(cloud)

    def put_day(day, name):
        directory, columns = DAY_LAYOUTS[layout](day)
        table.put_file(f"{directory}{name}.parquet", id=[1, 2], label=[name] * 2, **columns)

    put_day(1, "old")
    table.add_files()
    if has_inserted_rows:
        table.run_sql("INSERT INTO t FROM t WHERE id = 1")
    backups = [copy_catalog(table) for _ in range(2)]
    put_day(2, "next")
    backups[0].refresh_files()
    assert backups[0].run_sql("SELECT count(*) FROM t") == [str(4 + has_inserted_rows)]
    put_day(1, "new")
    if layout == "no_day":
        backups[1].assert_refresh_fails("may have replaced", "--missing-files=fail")
    else:
        assert "next.parquet" not in backups[1].assert_refresh_fails("new.parquet` may have replaced")


def end_promotion(cloud, is_sorted):
    """Returns the table, the restored version and the version of the promotion."""
    table = Table(cloud)
    for day in (1, 2):
        table.put_file(f"day={day}/a.parquet", id=[day])
    numbers = [int(table.add_files("--missing-files=drop").stdout), int(table.optimize_files().stdout)]
    promoted_number = int(table.promote_parts("--partition", "day=1").stdout)
    restore_table(table, numbers[is_sorted])
    return table, numbers[is_sorted], promoted_number


def restore_table(table, number):
    table.cloud.run_command("table", "restore", "t", "--dataset-version", number)


@pytest.mark.parametrize(("is_sorted", "is_overwritten"), [(False, False), (False, True), (True, True)])
def test_restore_to_before_the_sorting_keeps_a_promoted_day(cloud, is_sorted, is_overwritten):
    table, number, promoted_number = end_promotion(cloud, is_sorted)
    restore_table(table, number)
    table.put_file("day=3/a.parquet", id=[3])
    table.refresh_files()
    table.run_sql("INSERT INTO t BY NAME SELECT 4 AS id, 4 AS day; DELETE FROM t WHERE day = 2")
    if is_overwritten:
        table.put_file("day=1/a.parquet", id=[5])
    else:
        table.delete_file("day=1/a.parquet")
    table.assert_refresh_fails(f"now missing or overwritten: `{table.prefix}/day=1/a.parquet`")
    table.refresh_files(f"--accept={table.url}/day=1/a.parquet" if is_overwritten else "--missing-files=drop")
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["3", "4"] + ["5"] * is_overwritten
    restore_table(table, promoted_number)
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2"]


def test_restore_of_a_removed_table_keeps_a_promoted_day(cloud):
    table, number, promoted_number = end_promotion(cloud, is_sorted=False)
    restore_table(table, promoted_number)
    table.cloud.run_command("table", "remove", "t")
    table.run_sql("CREATE VIEW v AS SELECT 1")
    restore_table(table, number)
    table.delete_file("day=1/a.parquet")
    table.assert_refresh_fails("now missing or overwritten")


def test_file_whose_promotion_ended_can_be_promoted_again_and_others_deleted(cloud):
    table, _, _ = end_promotion(cloud, is_sorted=False)
    table.delete_file("day=2/a.parquet")
    table.refresh_files()
    table.optimize_files()
    table.promote_parts("--all")
    table.delete_file("day=1/a.parquet")
    table.refresh_files()
    assert table.run_sql("SELECT id FROM t") == ["1"]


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


def test_promotion_in_a_backup_takes_an_overwritten_source_beside_an_archived_one(table):
    def archive_second_day(request):
        response = forward_request(request)
        pattern = rb"(day(?:=|%3D)2(?:/|%2F)a\.parquet</Key>.*?<StorageClass>)\w*"
        is_listing = "list-type" in request.target
        return replace(response, body=re.sub(pattern, rb"\1GLACIER", response.body)) if is_listing else response

    backup = copy_catalog(table)
    table.put_file("day=1/a.parquet", id=[4])
    with start_proxy(backup.cloud.variables["AWS_ENDPOINT_URL_S3"], archive_second_day) as proxy:
        backup.cloud = replace(backup.cloud, variables={**backup.cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        backup.assert_refresh_fails("may have promoted these files")
        assert "promoted 2 parts" in backup.promote_parts().stderr
        backup.refresh_files(f"--accept={table.url}/day=1/a.parquet")
        assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3", "4"]


def end_first_promotion(table):
    """Returns the command that has restored the version before the promotion."""
    sorted_number = table.cloud.run_query("FROM t").statistics["dataset_version"]
    table.promote_parts("--partition", "day=1")
    command = ["table", "restore", "t", "--dataset-version", sorted_number]
    table.cloud.run_command(*command)
    return command


def test_restore_of_a_removed_table_brings_back_no_withdrawn_choice_to_drop(table):
    restore_command = end_first_promotion(table)
    table.cloud.run_command("table", "remove", "t")
    table.cloud.run_command(*restore_command)
    table.delete_file("day=1/a.parquet")
    table.assert_refresh_fails("day=1/a.parquet")
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3"]


def test_refresh_names_each_file_whose_rows_its_remedy_would_drop(table):
    end_first_promotion(table)
    table.put_file("day=1/a.parquet", id=[4])
    table.delete_file("day=2/a.parquet")
    assert "day=1/a.parquet" in table.assert_refresh_fails("day=2/a.parquet")
    assert "day=2/a.parquet" not in table.assert_refresh_fails("day=1/a.parquet", "--missing-files=drop")
    table.refresh_files("--missing-files=drop", f"--accept={table.url}/day=1/a.parquet")
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["3", "4"]


def test_refused_retirement_names_the_missing_sources_that_its_remedy_would_drop(table):
    table.put_file("day=1/a.parquet", id=[4])
    table.delete_file("day=2/a.parquet")
    options = ["t", "--missing-files=fail", f"--retire={table.url}/day=1/a.parquet"]
    assert "`--retire` skips" in table.assert_refresh_fails(f"missing: `{table.prefix}/day=2/a.parquet`;", *options)


def test_stored_choice_drops_no_file_whose_promotion_ended(table):
    end_first_promotion(table)
    table.add_files("--missing-files=drop")
    table.delete_file("day=1/a.parquet")
    table.assert_refresh_fails("now missing or overwritten")


def test_promotion_in_a_backup_takes_the_overwritten_source_that_its_refresh_has_named(table):
    """Day 1 was promoted before its file was overwritten. The vendor has withdrawn day 2 and corrected day 3."""
    backup = copy_catalog(table)
    table.put_file("day=1/a.parquet", id=[4])
    table.delete_file("day=2/a.parquet")
    table.put_file("day=3/a.parquet", id=[3, 5])
    assert "day=2/a.parquet" in backup.assert_refresh_fails("day=1/a.parquet")
    backup.assert_refresh_fails("`coldq table promote NAME --source KEY`", "--missing-files=drop")
    for part_count in (1, 0):
        assert f"promoted {part_count} part" in backup.promote_parts(f"--source={table.url}/day=1/a.parquet").stderr
    backup.refresh_files("--missing-files=drop", *(f"--accept={table.url}/day={day}/a.parquet" for day in (1, 3)))
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "3", "4", "5"]


def test_promotion_of_named_sources_takes_no_intact_one(table):
    table.delete_file("day=1/a.parquet")
    assert table.promote_parts(f"--source={table.url}/day=4/a.parquet", check=False).returncode == 1
    assert "promoted 1 part" in table.promote_parts(f"--source={table.url}/").stderr


@pytest.mark.parametrize("replacement", ["add", "create"])
def test_restore_of_a_replaced_table_keeps_a_promoted_day(cloud, replacement):
    table, number, promoted_number = end_promotion(cloud, is_sorted=False)
    restore_table(table, promoted_number)
    table.cloud.run_command("table", "remove", "t")
    if replacement == "add":
        table.add_files()
    else:
        table.run_sql("CREATE TABLE t AS SELECT 1 AS id")
    assert "ends the promotion" in table.cloud.run_command("table", "restore", "t", "--dataset-version", number).stderr
    table.delete_file("day=1/a.parquet")
    table.assert_refresh_fails("now missing or overwritten")


@pytest.mark.parametrize("is_restored_again", [False, True])
def test_restore_to_before_the_delivery_keeps_a_promoted_day(table, is_restored_again):
    first_number = int(table.refresh_files().stdout)
    table.put_file("day=4/a.parquet", id=[4])
    second_number = int(table.refresh_files().stdout)
    table.optimize_files()
    table.promote_parts("--partition", "day=4")
    process = table.cloud.run_command("table", "restore", "t", "--dataset-version", first_number)
    assert f"ends the promotion of 1 file, such as `{table.prefix}/day=4/a.parquet`" in process.stderr
    if is_restored_again:
        restore_table(table, second_number)
    else:
        table.refresh_files()
    table.delete_file("day=4/a.parquet")
    table.assert_refresh_fails("now missing or overwritten")
    assert table.run_sql("SELECT id FROM t WHERE day < 4 ORDER BY id") == ["1", "2", "3"]


@pytest.mark.parametrize("options", [[], ["--missing-files=fail"]])
@pytest.mark.parametrize("upkeep", ["none", "sorted", "promoted"])
def test_refresh_of_a_backup_asks_about_a_later_correction_of_inserted_rows(table, upkeep, options):
    table.run_sql("INSERT INTO t BY NAME SELECT 4 AS id, 4 AS day")
    if upkeep != "none":
        table.optimize_files()
    if upkeep == "promoted":
        table.promote_parts("--partition", "day=4")
    backup, name = copy_catalog(table), f"{table.url}/day=4/a.parquet"
    table.put_file("day=4/a.parquet", id=[4, 5])
    table.put_file("day=5/next.parquet", id=[6])
    assert "next.parquet" not in backup.assert_refresh_fails("day=4/a.parquet` may have replaced", *options)
    backup.refresh_files("--retire", name)
    backup.run_sql("DELETE FROM t WHERE day = 4")
    backup.refresh_files("--accept", name)
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3", "4", "5", "6"]


def test_refresh_of_a_backup_asks_about_an_overwritten_file_of_a_day_with_inserted_rows(cloud):
    table = Table(cloud)
    for day in (1, 2):
        table.put_file(f"day={day}/a.parquet", id=[day])
    table.add_files()
    table.run_sql("INSERT INTO t BY NAME SELECT 3 AS id, 1 AS day")
    backup, name = copy_catalog(table), f"{table.url}/day=1/a.parquet"
    table.put_file("day=1/a.parquet", id=[1, 3])
    table.put_file("day=2/a.parquet", id=[2, 4])
    assert "day=2" not in backup.assert_refresh_fails("day=1/a.parquet` may have replaced")
    backup.refresh_files("--retire", name, "--missing-files=drop")
    backup.run_sql("DELETE FROM t WHERE day = 1")
    backup.refresh_files("--accept", name)
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3", "4"]


@pytest.mark.parametrize("is_removed_in_backup", [False, True])
def test_refresh_after_the_restore_of_a_removed_table_in_a_backup_still_asks(table, is_removed_in_backup):
    number = int(table.refresh_files().stdout)
    if not is_removed_in_backup:
        table.cloud.run_command("table", "remove", "t")
    backup = copy_catalog(table)
    if is_removed_in_backup:
        backup.cloud.run_command("table", "remove", "t")
    restore_table(backup, number)
    table.put_file("day=2/new.parquet", id=[2, 4])
    backup.assert_refresh_fails("new.parquet` may have replaced")
    table.delete_file("day=1/a.parquet")
    backup.assert_refresh_fails("day=1/a.parquet`; restore them")


@pytest.mark.parametrize("option", ["--missing-files=fail", "--missing-files=drop"])
def test_prescribed_refresh_of_a_backup_asks_about_two_later_deliveries_of_a_day(table, option):
    backup, moved_table = copy_catalog(table), copy_catalog(table)
    table.put_file("day=4/old.parquet", id=[4])
    table.put_file("day=4/new.parquet", id=[4, 5])
    table.put_file("day=5/next.parquet", id=[6])
    assert "next.parquet" not in backup.assert_refresh_fails("day=4/old.parquet` overlap other new ones", option)
    options = [option, f"--accept={table.url}/day=4/new.parquet"]
    assert "new.parquet" not in backup.assert_refresh_fails("day=4/old.parquet` overlap", "t", *options)
    backup.refresh_files(*options, f"--retire={table.url}/day=4/old.parquet")
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3", "4", "5", "6"]
    moved_table.refresh_files()


def test_prescribed_promotion_in_a_backup_leaves_a_moved_source(table):
    backup, name = copy_catalog(table), f"{table.url}/day=1/a.parquet"
    table.put_file("day=1/a.parquet", id=[4])
    table.put_file("day=2/moved.parquet", id=[2])
    table.delete_file("day=2/a.parquet")
    assert "day=2" not in backup.assert_refresh_fails("--source KEY")
    backup.promote_parts("--source", name)
    backup.refresh_files("--accept", name)
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3", "4"]


def test_restore_in_a_backup_undoes_the_promotion_of_an_overwritten_source(table):
    backup = copy_catalog(table)
    table.put_file("day=1/a.parquet", id=[1, 4])
    restore_table(backup, int(backup.promote_parts().stdout) - 1)
    backup.assert_refresh_fails("may have promoted these files")
    backup.refresh_files(f"--accept={table.url}/day=1/a.parquet")
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3", "4"]


def test_restore_of_a_removed_table_keeps_its_day_column(cloud):
    table, times = Table(cloud), [datetime(2026, 1, 5)] * 2
    table.put_file("date=2026-01-06/a.parquet", id=[1, 2], ts=times)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 1")
    number = int(table.refresh_files("--day-column", "ts").stdout)
    table.cloud.run_command("table", "remove", "t")
    restore_table(table, number - 1)
    table.put_file("date=2026-01-08/a.parquet", id=[1, 2, 3], ts=times + times[:1])
    table.assert_refresh_fails("may repeat")


def test_moved_file_whose_promotion_ended_is_not_dropped(cloud):
    table, _, _ = end_promotion(cloud, is_sorted=False)
    table.put_file("day=1/moved.parquet", id=[1])
    table.delete_file("day=1/a.parquet")
    table.refresh_files()
    table.delete_file("day=1/moved.parquet")
    table.assert_refresh_fails(f"now missing or overwritten: `{table.prefix}/day=1/moved.parquet`")


def test_moved_file_that_the_restored_version_lacks_is_not_dropped(table):
    number = int(table.refresh_files().stdout)
    table.put_file("day=4/a.parquet", id=[4])
    table.refresh_files()
    table.optimize_files()
    table.promote_parts("--partition", "day=4")
    restore_table(table, number)
    table.put_file("day=4/moved.parquet", id=[4])
    table.delete_file("day=4/a.parquet")
    table.refresh_files()
    table.delete_file("day=4/moved.parquet")
    table.assert_refresh_fails(f"now missing or overwritten: `{table.prefix}/day=4/moved.parquet`")


@pytest.mark.parametrize("is_promoted", [False, True])
def test_refusal_of_overlapping_new_files_also_says_that_they_may_repeat_rows(table, is_promoted):
    if is_promoted:
        table.promote_parts("--partition", "day=1")
    else:
        table.run_sql("DELETE FROM t WHERE day = 1")
    backup = copy_catalog(table)
    table.delete_file("day=1/a.parquet")
    for index in (0, 1):
        table.put_file(f"day=1/part-{index}.parquet", id=[10 + index])
    error = backup.assert_refresh_fails("overlap other new ones", "--missing-files=fail")
    assert "part-1.parquet` may repeat rows" in error


def test_refusal_of_an_overwritten_source_also_names_the_inserted_rows_that_it_overlaps(table):
    table.run_sql("INSERT INTO t BY NAME SELECT 4 AS id, 1 AS day")
    table.optimize_files()
    backup = copy_catalog(table)
    table.put_file("day=1/a.parquet", id=[1, 4])
    assert "day=1/a.parquet` may have replaced rows" in backup.assert_refresh_fails("may have promoted these files")


@pytest.mark.parametrize("is_rotated", [False, True])
@pytest.mark.parametrize(("is_backup", "is_restored"), [(True, False), (False, True), (True, True)])
def test_rename_over_a_protected_file_needs_a_decision_unless_that_has_moved(cloud, is_backup, is_restored, is_rotated):
    table = Table(cloud)

    def put_day(name, day):
        table.put_file(f"{name}.parquet", id=[day], ts=[datetime(2026, 1, day)])

    put_day("current", 1)
    put_day("incoming", 2)
    table.add_files()
    number = int(table.optimize_files("--partition-by", "ts", "--sort-by", "id").stdout)
    if is_restored:
        table.promote_parts("--partition", "ts=2026-01-01")
    table = copy_catalog(table) if is_backup else table
    if is_restored:
        restore_table(table, number)
    if is_rotated:
        put_day("previous", 1)
    put_day("current", 2)
    table.delete_file("incoming.parquet")
    if is_rotated:
        table.refresh_files()
    else:
        table.assert_refresh_fails(f"overwritten: `{table.prefix}/current.parquet`")
        table.refresh_files(f"--accept={table.url}/current.parquet")
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["1"] * is_rotated + ["2"]


@pytest.mark.parametrize("is_created", [False, True])
def test_restore_in_a_moved_catalog_makes_no_other_table_a_copy_again(table, is_created):
    if not is_created:
        table.cloud.run_command("table", "add", "picks", table.url)
    table = copy_catalog(table)
    if is_created:
        table.run_sql("CREATE TABLE picks AS SELECT 1 AS id")
    number = int(table.refresh_files("t").stdout)
    table.cloud.run_command(*(["query", "DROP TABLE picks"] if is_created else ["table", "remove", "picks"]))
    table.cloud.run_command("table", "restore", "picks", "--dataset-version", number)
    table.delete_file("day=1/a.parquet")
    table.put_file("day=2/a.parquet", id=[2, 4])
    table.refresh_files("t")
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["2", "3", "4"]


def test_restore_ignores_the_day_column_of_a_removed_replacement(cloud):
    table = Table(cloud)
    for day in (1, 2):
        table.put_file(f"day={day}/a.parquet", id=[day], loaded=[datetime(2026, 1, day)])
    table.add_files("--day-column", "day")
    table.optimize_files()
    number = int(table.promote_parts("--all").stdout)
    table.cloud.run_command("table", "remove", "t")
    table.add_files("--day-column", "loaded")
    table.cloud.run_command("table", "remove", "t")
    restore_table(table, number)
    table.put_file("day=1/b.parquet", id=[1], loaded=[datetime(2026, 1, 6)])
    table.assert_refresh_fails("may repeat")

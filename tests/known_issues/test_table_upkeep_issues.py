"""Known issues: files whose records lack what would tell a harmless case from a harmful one."""

import re
import signal
from dataclasses import replace
from datetime import datetime
from uuid import uuid4

import pyarrow
import pytest

from harness.cloud import start_cloud
from harness.objects import get_root_key, list_paths, read_object, write_object
from harness.process import CommandError, run_coldq
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from harness.tools import create_faketime_variables
from tests.catalog.test_attached_catalogs import catalogs, check_deletion_beside_write  # noqa: F401
from tests.support.multipart_uploads import upload_in_parts
from tests.support.old_catalogs import OldCatalog, read_objects
from tests.support.optimized_tables import Table
from tests.support.parquet_files import encode_file
from tests.tables.test_ambiguous_days import HOUR_DIRECTORIES
from tests.tables.test_restored_backups import copy_catalog, restore_table


@pytest.mark.xfail(strict=True, raises=CommandError, reason="fastparquet gives a categorical the same index")
def test_archived_pyarrow_file_with_only_time_columns_is_pruned_by_its_bounds(tmp_path):
    with start_cloud(tmp_path, node_count=1) as cloud:
        catalog = OldCatalog(cloud, "version-2-inserted", read_objects("version-2-inserted"))
        catalog.archived_paths.add("times/1.parquet")
        assert catalog.run_table_command("refresh", "times", check=False).returncode == 0
        assert catalog.run_sql("SELECT ts::DATE FROM times WHERE ts >= '2026-01-02'") == ["2026-01-02"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the files of two exchanges look the same")
def test_promotion_refuses_two_deliveries_with_different_row_counts(cloud):
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[1, 2, 3])
    table.put_file("day=1/corrected.parquet", id=[1, 3])
    table.add_files()
    table.optimize_files()
    assert table.promote_parts("--all", check=False).returncode == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next day in `exchange=1/` looks the same")
def test_redelivery_is_refused_if_only_a_load_time_is_known_to_be_a_time(cloud):
    table = Table(cloud)
    table.put_file("batch=1/a.parquet", id=[1], loaded_at=[datetime(2026, 1, 2)])
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file("batch=1/b.parquet", id=[1], loaded_at=[datetime(2026, 1, 3)])
    assert table.add_files(check=False).returncode == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without `--day-column`, `ds=` is trusted as the day")
def test_redelivery_in_the_directory_of_another_load_date_is_refused(cloud):
    table = Table(cloud)
    table.put_file("ds=2026-01-06/a.parquet", id=[1], ts=[datetime(2026, 1, 5)])
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file("ds=2026-01-07/a.parquet", id=[1, 2], ts=[datetime(2026, 1, 5)] * 2)
    assert table.add_files(check=False).returncode == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the files of two days look the same")
def test_correction_asks_about_its_unchanged_file_if_an_expiry_is_the_only_date(cloud):
    table = Table(cloud)
    for month in (3, 6):
        table.put_file(f"05-{month}.parquet", id=[month], expiry=[datetime(2026, month, 20)])
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file("05-3.parquet", id=[1], expiry=[datetime(2026, 3, 20)])
    table.assert_refresh_fails("may belong", "t", f"--accept={table.url}/05-3.parquet")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="00:16:40 to 01:08:22 fit epoch milliseconds")
def test_correction_asks_about_its_unchanged_file_if_all_times_of_day_fit_epoch_times(cloud):
    table, minute_ns = Table(cloud), 60 * 10**9
    for minute in (20, 40):
        table.put_file(f"{minute}.parquet", id=[minute], ts=[minute * minute_ns])
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file("40.parquet", id=[1], ts=[40 * minute_ns])
    table.assert_refresh_fails("may belong", "t", f"--accept={table.url}/40.parquet")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the afternoon's file looks the same")
def test_redelivery_under_a_new_key_is_refused_if_all_its_times_differ(cloud):
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[1], ts=[datetime(2026, 1, 1, 9)])
    table.add_files()
    table.optimize_files("--sort-by", "ts")
    table.promote_parts("--all")
    table.put_file("day=1/b.parquet", id=[1], ts=[datetime(2026, 1, 1, 14)])
    assert table.add_files(check=False).returncode == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next day's file may have the same size")
def test_copy_with_another_etag_is_refused_if_it_stores_no_date_or_timestamp(cloud):
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[1])
    table.add_files()
    table.run_sql("DELETE FROM t")
    upload_in_parts(table, f"{table.prefix}/day=2/a.parquet", encode_file({"id": [1]}))
    assert table.add_files(check=False).returncode == 1


@pytest.mark.xfail(strict=True, raises=CommandError, reason="a scan converts a column before it applies the bitmap")
def test_deleted_value_need_not_fit_a_declared_type(cloud):
    table = Table(cloud)
    table.put_file("a.parquet", id=[1, 2**40, 3])
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id > 3")
    table.refresh_files("--type", "id=INTEGER")
    assert table.read_rows() == ["1", "3"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="three short numeric directory keys count as a date")
def test_next_day_in_numbered_shards_needs_no_decision(cloud):
    table = Table(cloud)
    table.put_file("year=2026/month=1/shard=3/a.parquet", id=[1], ts=[datetime(2026, 1, 5, 10)])
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file("year=2026/month=1/shard=3/b.parquet", id=[2], ts=[datetime(2026, 1, 6, 10)])
    table.add_files(check=False)
    assert table.run_sql("SELECT id FROM t") == ["2"]
    table.put_file("year=2026/month=1/shard=3/c.parquet", id=[1, 4], ts=[datetime(2026, 1, 5, 10)] * 2)
    table.assert_refresh_fails("may repeat", "t")
    assert table.run_sql("SELECT id FROM t") == ["2"]


@pytest.mark.xfail(strict=True, raises=CommandError, reason="a redelivery under the next load hour looks the same")
@pytest.mark.parametrize("directory", HOUR_DIRECTORIES)
def test_next_hour_of_the_day_directory_needs_no_decision(cloud, directory):
    table = Table(cloud)
    table.put_file(f"{directory.format(10)}/a.parquet", id=[1, 2])
    table.add_files("--day-column", "date")
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.put_file(f"{directory.format(11)}/a.parquet", id=[3, 4, 5])
    table.refresh_files()
    table.put_file(f"{directory.format(10)}/b.parquet", id=[1, 2, 6])
    table.assert_refresh_fails("may repeat", "t")
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["2", "3", "4", "5"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="epoch milliseconds also fit nanoseconds since midnight")
def test_later_day_needs_no_decision_after_one_small_epoch_time(cloud):
    table, start_ms = Table(cloud), 1_767_600_000_000
    table.put_file("a.parquet", id=[1, 2], ts=[1000, start_ms])
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.put_file("b.parquet", id=[3], ts=[start_ms + 30 * 86_400_000])
    assert table.add_files(check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next day's file looks the same")
def test_plain_refresh_of_a_backup_asks_about_a_later_correction_without_a_day(cloud):
    table = Table(cloud)
    table.put_file("old.parquet", id=[1, 2])
    table.add_files()
    backup = copy_catalog(table)
    table.put_file("new.parquet", id=[1, 2, 3])
    assert backup.cloud.run_command("table", "refresh", check=False).returncode == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an ordinary day with two files looks the same")
def test_plain_refresh_of_a_backup_asks_about_two_later_deliveries_of_a_day(cloud):
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[1])
    table.add_files()
    backup = copy_catalog(table)
    table.put_file("day=2/old.parquet", id=[2])
    table.put_file("day=2/new.parquet", id=[2, 3])
    assert backup.cloud.run_command("table", "refresh", check=False).returncode == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the order's dates and timestamps separate files")
def test_next_hour_needs_no_decision_if_the_order_has_an_integer_event_time(cloud):
    table, start_seconds = Table(cloud), 1_767_603_600
    table.put_file("date=2026-01-05/hour=9/a.parquet", id=[1, 2], ts=[start_seconds] * 2)
    table.add_files("--day-column", "date")
    table.optimize_files("--partition-by", "date", "--sort-by", "id,ts")
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.put_file("date=2026-01-05/hour=10/a.parquet", id=[1, 2], ts=[start_seconds + 3600] * 2)
    assert table.add_files(check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the store dates version 1 after the last listing")
def test_new_catalog_of_a_client_with_a_slow_clock_is_no_copy(cloud):
    table = Table(cloud)
    for day in (1, 2):
        table.put_file(f"day={day}/a.parquet", id=[day])
    variables = {**table.cloud.variables, **create_faketime_variables("-10m")}
    run_coldq("table", "add", "t", table.url, "--missing-files=drop", variables=variables)
    run_coldq("table", "refresh", variables=variables)
    table.optimize_files()
    table.delete_file("day=1/a.parquet")
    assert table.add_files(check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing can cancel the PUT of a placeholder")
def test_late_placeholder_of_a_failed_export_blocks_no_refresh(cloud):
    table, late_requests = Table(cloud, f"exports/{uuid4().hex}"), []
    sql = f"COPY (FROM range(10)) TO '{table.url}/' (APPEND)"
    table.cloud.run_command("query", sql)
    table.add_files()

    def withhold_placeholder(request, process):
        if request.method != "PUT" or "/exports/" not in request.path or "incomplete" in request.path:
            return forward_request(request)
        late_requests.append(request)
        return process.send_signal(signal.SIGINT)

    assert "may still create" in run_proxied_command(table.cloud, withhold_placeholder, "query", sql).stderr
    table.refresh_files()
    forward_request(late_requests[0])
    if (process := table.add_files(check=False)).returncode != 0:
        pytest.fail(process.stderr)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a DELETE's own reads are checked only in its catalog")
def test_deletion_checks_the_input_of_an_inlined_definition_in_another_catalog(catalogs):  # noqa: F811
    check_deletion_beside_write(catalogs, separator="", changes_input=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record and no file has the deleted rows' times")
def test_later_day_needs_no_decision_if_deleted_rows_have_no_remembered_range(cloud):
    """`seconds` stands for a `BIGINT` `ts`, of which the previous release remembered no range."""
    table, start_seconds = Table(cloud), 1_767_605_400
    for day in (0, 1):
        table.put_file(f"{day}.parquet", id=[day], seconds=[start_seconds + day * 86_400])
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 0")
    table.delete_file("0.parquet")
    table.optimize_files("--sort-by", "seconds")
    table.refresh_files("--day-column", "seconds")
    table.put_file("2.parquet", id=[2], seconds=[start_seconds + 2 * 86_400])
    assert table.add_files(check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=CommandError, reason="a source has the merged range of its part")
def test_plain_refresh_of_a_backup_adds_a_new_day_between_the_days_of_a_part(cloud):
    table = Table(cloud)
    for day in (1, 3):
        table.put_file(f"{day}.parquet", id=[day], ts=[datetime(2026, 1, day)])
    table.add_files()
    table.optimize_files("--sort-by", "ts")
    backup = copy_catalog(table)
    table.put_file("2.parquet", id=[2], ts=[datetime(2026, 1, 2)])
    backup.refresh_files()
    assert backup.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2", "3"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore reads each later record before its commit")
def test_interval_in_which_a_change_fails_a_restore_does_not_grow_with_the_version_count(cloud):
    table, version_count, record_paths = Table(cloud), 60, set()
    table.put_file("a.parquet", id=[1])
    number = int(table.add_files().stdout)
    table.run_sql("; ".join(f"CREATE OR REPLACE VIEW v AS SELECT {index}" for index in range(version_count)))

    def record_request(request, _):
        if "/catalog/versions/1" in request.path:
            record_paths.add(request.path)
        return forward_request(request)

    arguments = ["table", "restore", "t", "--dataset-version", number]
    run_proxied_command(table.cloud, record_request, *arguments).check_returncode()
    assert len(record_paths) < version_count / 2


def commit_like_previous_release(table):
    """Commits a view, and removes Protobuf fields 12 to 14 from its version record, as 75d8752 does."""
    cloud, root_key = table.cloud, get_root_key(table.cloud)
    earlier_paths = set(list_paths(cloud, "catalog/versions/1"))
    table.run_sql("CREATE VIEW v AS SELECT 1")
    (path,) = set(list_paths(cloud, "catalog/versions/1")) - earlier_paths
    record, root_url = read_object(cloud, path), f"s3://{cloud.bucket}/{root_key}catalog/"
    message = pyarrow.input_stream(pyarrow.py_buffer(record[4:]), compression="zstd").read()
    message, _ = message.split(bytes([12 << 3 | 2, len(root_url)]) + root_url.encode())
    write_object(cloud, path, record[:4] + pyarrow.compress(message, "zstd", asbytes=True))
    # The heads and `latest` would describe the unedited record.
    for path in [*list_paths(cloud, "catalog/versions/0-"), "catalog/latest"]:
        table.client.delete_object(Bucket=cloud.bucket, Key=root_key + path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="75d8752 drops `copied_table_names` when it commits")
def test_restored_table_of_a_backup_keeps_an_overwritten_source_after_a_commit_of_the_previous_release(cloud):
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[1])
    table.add_files()
    number = int(table.optimize_files().stdout)
    table.put_file("day=1/a.parquet", id=[2])
    table.refresh_files()
    backup = copy_catalog(table)
    restore_table(backup, number)
    commit_like_previous_release(backup)
    backup.cloud.run_command("table", "refresh", "t", "--missing-files=fail", check=False)
    assert backup.run_sql("SELECT id FROM t") == ["1"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restored table counts as a removed replacement")
def test_second_restore_of_a_removed_table_keeps_the_day_column_that_was_stored_after_the_first(cloud):
    table, times = Table(cloud), [datetime(2026, 1, 5)] * 2
    table.put_file("date=2026-01-06/a.parquet", id=[1, 2], ts=times)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 1")
    number = int(table.refresh_files().stdout)
    table.cloud.run_command("table", "remove", "t")
    restore_table(table, number)
    table.refresh_files("--day-column", "ts")
    table.cloud.run_command("table", "remove", "t")
    restore_table(table, number)
    table.put_file("date=2026-01-08/a.parquet", id=[1, 2, 3], ts=times + times[:1])
    table.cloud.run_command("table", "refresh", "t", check=False)
    assert table.run_sql("SELECT id FROM t") == ["2"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an archived source skips the overlap check")
def test_refusal_of_an_overwritten_source_beside_an_archived_one_names_the_inserted_rows_that_it_overlaps(cloud):
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[1])
    table.put_file("day=1/b.parquet", id=[2])
    table.add_files()
    table.run_sql("INSERT INTO t BY NAME SELECT 4 AS id, 1 AS day")
    table.optimize_files()
    backup = copy_catalog(table)
    table.put_file("day=1/a.parquet", id=[1, 4])

    def report_archived_source(request, _):
        response = forward_request(request)
        if "list-type" not in request.target:
            return response
        return replace(response, body=re.sub(rb"(/b\.parquet</Key>.*?<StorageClass>)\w*", rb"\1GLACIER", response.body))

    error = run_proxied_command(backup.cloud, report_archived_source, "table", "refresh", "t").stderr
    assert "--accept" not in error or "a.parquet` may have replaced rows" in error, error

"""Known issues: a refresh or a promotion omits a decision that is needed, or requires one that is not."""

from datetime import datetime

import pytest

from tests.support.multipart_uploads import upload_in_parts
from tests.support.optimized_tables import Table
from tests.tables.test_corrections import DAY, name_files, promote_all, put_rows


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_issue("only beside a date or timestamp column are epoch numbers compared as days")
def test_corrected_morning_of_a_table_without_timestamps_needs_a_decision_about_the_afternoon(cloud):
    table, midnight = Table(cloud), 1_767_571_200
    table.put_file("morning", ts=[midnight + 9 * 3600], id=[1])
    table.add_files()
    table.optimize_files("--sort-by", "ts")
    table.promote_parts("--all")
    table.put_file("afternoon", ts=[midnight + 14 * 3600], id=[2])
    table.refresh_files()
    table.run_sql("DELETE FROM t")
    table.put_file("morning", ts=[midnight + 9 * 3600], id=[3])
    assert table.add_files(*name_files(table, "--accept", "morning"), check=False).returncode == 1


@mark_issue("the symbols look like those of one delivery that was split at a row count")
def test_promotion_refuses_a_delivery_that_corrects_its_last_symbol(cloud):
    table = Table(cloud)
    table.put_file("day=1/v1", symbol=["GOOG", "GOOG"], id=[1, 2])
    table.put_file("day=1/v2", symbol=["GOOG", "GOOGL"], id=[1, 2])
    table.add_files()
    table.optimize_files("--partition-by", "day", "--sort-by", "symbol,id")
    assert table.promote_parts("--all", check=False).returncode == 1


@mark_issue("a large identifier in a sort column is taken for an epoch number")
def test_next_day_of_a_table_sorted_by_large_identifiers_needs_no_decision(cloud):
    table = Table(cloud)
    put_rows(table, "05", [5_000_000_000])
    table.add_files()
    table.optimize_files("--sort-by", "id")
    table.promote_parts("--all")
    put_rows(table, "06", [5_000_000_000], day=6)
    assert table.add_files(check=False).returncode == 0


@mark_issue("only its key retires a file that returns with deleted rows")
def test_retired_directory_names_a_returned_file(cloud):
    table = Table(cloud)
    put_rows(table, f"{DAY}/a", [1, 2])
    put_rows(table, f"{DAY}/b", [3, 4])
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.delete_file(f"{DAY}/a")
    table.refresh_files()
    promote_all(table)
    put_rows(table, f"{DAY}/a", [1, 2])
    assert table.add_files(*name_files(table, "--retire", f"{DAY}/"), check=False).returncode == 0


@mark_issue("a date or a month in another partition column separates the files of a day")
@pytest.mark.parametrize(
    ("directory", "times"),
    [("expiry=2026-0{}-20", [datetime(2026, 1, 5)]), ("date=20260105/contract_month=20260{}", [1_767_571_200])],
    ids=["expiry", "contract_month"],
)
def test_unchanged_file_of_another_contract_needs_a_decision(cloud, directory, times):
    table, (corrected, unchanged) = Table(cloud), (f"{directory.format(month)}/a" for month in (3, 6))
    table.put_file(corrected, id=[1], ts=times)
    table.put_file(unchanged, id=[2], ts=times)
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file(corrected, id=[3], ts=times)
    assert table.add_files(*name_files(table, "--accept", corrected), check=False).returncode == 1


@mark_issue("accepting a returned file leaves the absent files of its day retired")
def test_unchanged_file_that_follows_a_returned_file_needs_a_decision(cloud):
    table = Table(cloud)
    put_rows(table, f"{DAY}/a", [1, 2])
    put_rows(table, f"{DAY}/b", [3], hour=14)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 2")
    table.delete_file(f"{DAY}/a")
    table.refresh_files()
    table.run_sql("DELETE FROM t")
    table.delete_file(f"{DAY}/b")
    put_rows(table, f"{DAY}/a", [1, 2])
    table.refresh_files(*name_files(table, "--accept", f"{DAY}/a"))
    put_rows(table, f"{DAY}/b", [3], hour=14)
    assert table.add_files(check=False).returncode == 1


@mark_issue("a file that DELETE has retired is compared only by its ETag")
def test_deleted_copy_with_another_etag_needs_a_decision_when_its_original_disappears(cloud):
    table, original, copy = Table(cloud), f"{DAY}/exchange=NYS/a", f"{DAY}/exchange=NYSE/a"
    put_rows(table, original, [1, 2])
    put_rows(table, f"{DAY}/exchange=ARCA/a", [3])
    body = table.client.get_object(Bucket=cloud.bucket, Key=f"{table.prefix}/{original}")["Body"].read()
    upload_in_parts(table, f"{table.prefix}/{copy}", body)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE exchange = 'NYSE'")
    table.delete_file(original)
    assert table.add_files(check=False).returncode == 1


@mark_issue("a restore compares only unlisted files by their day")
def test_restore_undoes_the_promotion_of_a_day_whose_listed_reissue_has_other_times(cloud):
    table = Table(cloud)
    put_rows(table, f"{DAY}/v1.parquet", [1])
    table.add_files()
    table.optimize_files("--partition-by", "date", "--sort-by", "ts")
    put_rows(table, f"{DAY}/v2.parquet", [2], hour=14)
    table.refresh_files()
    table.delete_file(f"{DAY}/v1.parquet")
    number = int(table.promote_parts().stdout)
    table.cloud.run_command("table", "restore", "t", "--dataset-version", number - 1)
    table.refresh_files("--missing-files", "drop")
    assert table.run_sql("SELECT id FROM t") == ["2"]


@mark_issue("the UTC date of a timestamp relates files in different date directories")
def test_replacing_an_overnight_day_needs_no_decision_about_the_day_before(cloud):
    table, next_key = Table(cloud), "date=2026-01-06/a"
    table.put_file(f"{DAY}/a", id=[1, 2], ts=[datetime(2026, 1, 5, 18), datetime(2026, 1, 6, 3)])
    put_rows(table, next_key, [3], hour=18, day=6)
    table.add_files()
    promote_all(table)
    table.run_sql("DELETE FROM t WHERE id IN (1, 3)")
    put_rows(table, next_key, [4], hour=18, day=6)
    assert table.add_files(*name_files(table, "--accept", next_key), check=False).returncode == 0


@mark_issue("accepting a file discards the bitmaps of the absent files with its expiry")
def test_absent_file_of_another_day_returns_without_a_decision(cloud):
    table, key, next_key = Table(cloud), f"{DAY}/expiry=2026-03-20/a", "date=2026-01-06/expiry=2026-03-20/a"
    put_rows(table, key, [1, 2])
    put_rows(table, next_key, [3], day=6)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id IN (1, 3)")
    table.delete_file(key)
    put_rows(table, next_key, [4], day=6)
    table.refresh_files(*name_files(table, "--accept", next_key))
    put_rows(table, key, [1, 2])
    assert table.add_files(check=False).returncode == 0

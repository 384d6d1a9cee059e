"""The remedies of docs/sorting.md for files that are delivered again give the table the vendor's rows."""

from datetime import date, datetime

import pytest

from tests.support.multipart_uploads import upload_in_parts
from tests.support.optimized_tables import Table

DAY = "date=2026-01-05"


@pytest.fixture
def table(cloud):
    return Table(cloud)


def put_rows(table, name, ids, hour=9, day=5, **columns):
    times = [datetime(2026, 1, day, hour, minute) for minute in range(len(ids))]
    table.put_file(name, id=ids, ts=times, **{column: [value] * len(ids) for column, value in columns.items()})


def read_ids(table):
    return [int(value) for value in table.run_sql("SELECT id FROM t ORDER BY id")]


def promote_all(table, partition_column="date"):
    table.optimize_files("--partition-by", partition_column, "--sort-by", "ts")
    table.promote_parts("--all")


def name_files(table, option, *names):
    return [f"{option}={table.url}/{name}" for name in names]


@pytest.mark.parametrize("is_promoted", [False, True])
@pytest.mark.parametrize(
    ("corrected", "unchanged", "other_day"),
    [
        (f"{DAY}/a", f"{DAY}/b", "date=2026-01-06/a"),
        (f"exchange=X/{DAY}/a", f"exchange=Y/{DAY}/a", "exchange=X/date=2026-01-06/a"),
        ("05-a", "05-b", "06-a"),
    ],
)
def test_unchanged_file_of_a_corrected_day_needs_a_decision(table, is_promoted, corrected, unchanged, other_day):
    put_rows(table, corrected, [1, 2])
    put_rows(table, unchanged, [3], hour=15)
    put_rows(table, other_day, [4], day=6)
    table.add_files()
    if is_promoted:
        promote_all(table, "ts")
    put_rows(table, corrected, [5, 2])
    table.run_sql("DELETE FROM t WHERE ts < '2026-01-06'")
    directory = name_files(table, "--accept", corrected[: corrected.rfind("/") + 1])
    for options in (directory, name_files(table, "--accept", corrected)):
        table.assert_refresh_fails(f"retired files `{table.prefix}/{unchanged}` may belong", "t", *options)
    process = table.refresh_files(*directory, *name_files(table, "--accept", unchanged))
    assert "added 3 rows, and removed 0 rows" in process.stderr
    assert read_ids(table) == [2, 3, 4, 5]


def test_superseded_files_stay_retired_by_their_directory(table):
    put_rows(table, f"{DAY}/a", [1])
    table.add_files()
    table.run_sql("DELETE FROM t")
    put_rows(table, f"{DAY}/v2", [2])
    table.refresh_files(*name_files(table, "--accept", f"{DAY}/"), *name_files(table, "--retire", f"{DAY}/"))
    table.refresh_files()
    assert read_ids(table) == [2]


def test_unchanged_file_that_arrives_after_the_accepted_one_is_not_skipped(table):
    put_rows(table, f"{DAY}/a", [1])
    put_rows(table, f"{DAY}/b", [2], hour=15)
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.delete_file(f"{DAY}/b")
    put_rows(table, f"{DAY}/a", [3])
    table.refresh_files(*name_files(table, "--accept", f"{DAY}/"))
    put_rows(table, f"{DAY}/b", [2], hour=15)
    table.assert_refresh_fails("/b` may repeat rows")


@pytest.mark.parametrize("promotes_correction", [False, True])
def test_reverted_correction_needs_a_decision(table, promotes_correction):
    put_rows(table, f"{DAY}/a", [1])
    table.add_files()
    table.run_sql("DELETE FROM t")
    put_rows(table, f"{DAY}/a", [2])
    accept = name_files(table, "--accept", f"{DAY}/")
    table.refresh_files(*accept)
    if promotes_correction:
        promote_all(table)
    put_rows(table, f"{DAY}/a", [1])
    table.assert_refresh_fails("may repeat rows")
    if promotes_correction:
        table.run_sql("DELETE FROM t")
    table.refresh_files(*accept)
    assert read_ids(table) == [1]


@pytest.mark.parametrize("is_sorted", [False, True])
@pytest.mark.parametrize("first_step", [None, "upload", "delete"])
def test_moved_file_keeps_its_deleted_rows_out(table, is_sorted, first_step):
    put_rows(table, f"{DAY}/a", [1, 2, 3])
    put_rows(table, "date=2026-01-06/a", [4], day=6)
    table.add_files("--missing-files", "drop" if first_step else "fail")
    table.run_sql("DELETE FROM t WHERE id = 2")
    if is_sorted:
        table.optimize_files("--partition-by", "date", "--sort-by", "ts")
    if first_step == "upload":
        put_rows(table, f"{DAY}/b", [1, 2, 3])
        table.refresh_files(*name_files(table, "--retire", f"{DAY}/b"))
    table.delete_file(f"{DAY}/a")
    if first_step == "delete":
        table.refresh_files()
    put_rows(table, f"{DAY}/b", [1, 2, 3])
    if first_step == "upload":
        table.assert_refresh_fails("/b` may belong")
        table.refresh_files(*name_files(table, "--accept", f"{DAY}/b"))
    table.refresh_files()
    assert read_ids(table) == [1, 3, 4]
    table.run_sql("DELETE FROM t WHERE id < 4")
    table.refresh_files()
    assert read_ids(table) == [4]


@pytest.mark.parametrize("name", ["a", "b"])
def test_retiring_the_only_copy_of_rows_needs_confirmation(table, name):
    put_rows(table, f"{DAY}/a", [1, 2])
    put_rows(table, "date=2026-01-06/a", [3], day=6)
    table.add_files("--missing-files", "drop")
    table.run_sql("DELETE FROM t WHERE id = 2")
    table.delete_file(f"{DAY}/a")
    put_rows(table, f"{DAY}/{name}", [1, 2], note="rewritten")
    table.assert_refresh_fails(f"does not keep the rows of `{table.prefix}/{DAY}/a`")
    retire = name_files(table, "--retire", f"{DAY}/{name}")
    table.assert_refresh_fails("confirm their removal", "t", *retire)
    assert "added 0 rows, and removed 1 row" in table.refresh_files(*retire, "--missing-files", "drop").stderr


def test_removal_of_another_day_needs_no_decision_about_skipped_files(table):
    put_rows(table, "05", [1])
    put_rows(table, "06", [2], day=6)
    table.add_files()
    put_rows(table, "06-copy", [2], day=6)
    table.client.put_object(Bucket=table.cloud.bucket, Key=f"{table.prefix}/bad.parquet", Body=b"truncated")
    table.refresh_files(*name_files(table, "--retire", "06-copy", "bad.parquet"))
    table.delete_file("05")
    table.refresh_files()
    assert read_ids(table) == [2]


@pytest.mark.parametrize("directory", ["", "date=2026-01-0{}/", "exchange=X/"])
@pytest.mark.parametrize("is_promoted", [False, True])
def test_load_time_does_not_hide_a_second_delivery(table, directory, is_promoted):
    put_rows(table, directory.format(5) + "a", [1, 2], loaded_at=datetime(2026, 1, 6))
    table.add_files()
    if is_promoted:
        promote_all(table, "ts")
    else:
        table.run_sql("DELETE FROM t WHERE id = 1")
    put_rows(table, directory.format(6) + "b", [3], day=6, loaded_at=datetime(2026, 1, 7))
    table.refresh_files()
    put_rows(table, directory.format(5) + "c", [1, 2], loaded_at=datetime(2026, 1, 9))
    table.assert_refresh_fails("c` may repeat rows")


def test_copy_with_another_etag_in_another_partition_needs_a_decision(table):
    put_rows(table, f"{DAY}/a", [1, 2])
    table.add_files()
    promote_all(table)
    put_rows(table, "date=2026-01-06/a", [1, 2], day=6)
    table.refresh_files()
    body = table.client.get_object(Bucket=table.cloud.bucket, Key=f"{table.prefix}/{DAY}/a")["Body"].read()
    upload_in_parts(table, f"{table.prefix}/date=2026-01-07/a", body)
    table.assert_refresh_fails("07/a` may repeat rows")


def test_stored_order_says_which_column_tells_files_apart(table):
    put_rows(table, "a", [1, 2], expiry=date(2026, 3, 20))
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 1")
    put_rows(table, "b", [3], day=6, expiry=date(2026, 3, 20))
    table.assert_refresh_fails("An overlap in any of `ts`, `expiry` counts")
    table.optimize_files("--sort-by", "ts")
    table.refresh_files()
    assert read_ids(table) == [2, 3]


def test_table_without_dates_is_compared_in_its_first_sort_column(table):
    table.put_file("a", id=[1, 2, 3])
    table.add_files()
    table.optimize_files("--sort-by", "id")
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.put_file("b", id=[4])
    table.refresh_files()
    table.put_file("c", id=[2, 1])
    table.assert_refresh_fails("c` may repeat rows")


def test_promotion_of_two_deliveries_needs_confirmation(table):
    put_rows(table, f"{DAY}/a", [1, 2])
    put_rows(table, f"{DAY}/b", [1, 2], note="again")
    put_rows(table, f"{DAY}/c", [3, 4], hour=15)
    table.add_files()
    table.optimize_files("--partition-by", "date", "--sort-by", "ts")
    process = table.promote_parts("--all", check=False)
    assert process.returncode == 1 and f"files `{table.prefix}/{DAY}/a`, `{table.prefix}/{DAY}/b` may" in process.stderr
    assert "promoted 1 part" in table.promote_parts("--all", *name_files(table, "--accept", f"{DAY}/b")).stderr


@pytest.mark.parametrize("sort_columns", ["symbol,ts", "symbol"])
def test_promotion_takes_one_delivery_that_was_split_at_a_row_count(table, sort_columns):
    rows = [(symbol, datetime(2026, 1, 5, 9, minute)) for symbol in "ABC" for minute in range(5)]
    for index in range(0, len(rows), 3):
        symbols, times = zip(*rows[index : index + 3], strict=True)
        table.put_file(f"{DAY}/{index}", symbol=list(symbols), ts=list(times))
    table.add_files()
    table.optimize_files("--partition-by", "date", "--sort-by", sort_columns)
    assert "promoted 1 part" in table.promote_parts("--all").stderr


@pytest.mark.parametrize("directory", ["date=2026010{}", "year=2026/month=1/day={}", "tradeDay={}"])
def test_load_time_does_not_hide_the_files_of_a_day_in_integer_directories(table, directory):
    def put_delivery(day, name, row_id, load_day):
        table.put_file(f"{directory.format(day)}/{name}", id=[row_id], loaded_at=[datetime(2026, 1, load_day)])

    put_delivery(5, "exchange=X/a", 1, 6)
    put_delivery(5, "exchange=Y/a", 2, 6)
    table.add_files()
    table.run_sql("DELETE FROM t")
    put_delivery(6, "exchange=X/a", 3, 7)
    table.refresh_files()
    put_delivery(5, "exchange=X/b", 4, 9)
    table.assert_refresh_fails("X/b` may repeat rows")
    accept = name_files(table, "--accept", f"{directory.format(5)}/exchange=X/b")
    table.assert_refresh_fails("Y/a` may belong", "t", *accept)


def test_load_time_does_not_hide_epoch_times_in_a_sort_column(table):
    def put_delivery(name, day, load_day):
        times = [1_767_225_600 + 86_400 * day + second for second in range(2)]
        table.put_file(name, symbol=[1, 2], ts=times, loaded_at=[datetime(2026, 1, load_day)] * 2)

    put_delivery("a", 5, 6)
    table.add_files()
    table.optimize_files("--sort-by", "symbol,ts")
    table.promote_parts("--all")
    put_delivery("b", 6, 7)
    table.refresh_files()
    put_delivery("c", 5, 9)
    table.assert_refresh_fails("c` may repeat rows")


@pytest.mark.parametrize("keeps_etag", [False, True])
def test_skipped_copy_in_another_partition_needs_a_decision_when_its_original_is_deleted(table, keeps_etag):
    original, copy = f"{DAY}/exchange=NYS/a", f"{DAY}/exchange=NYSE/a"
    put_rows(table, original, [1, 2])
    put_rows(table, f"{DAY}/exchange=ARCA/a", [3])
    table.add_files()
    put_rows(table, copy, [1, 2])
    if not keeps_etag:
        body = table.client.get_object(Bucket=table.cloud.bucket, Key=f"{table.prefix}/{copy}")["Body"].read()
        upload_in_parts(table, f"{table.prefix}/{copy}", body)
    table.refresh_files(*name_files(table, "--retire", copy))
    table.delete_file(original)
    table.assert_refresh_fails("NYSE/a` may belong")
    table.refresh_files(*name_files(table, "--accept", copy))
    assert read_ids(table) == [1, 2, 3]


def test_file_with_deleted_rows_that_returns_beside_its_promoted_correction_needs_a_decision(table):
    put_rows(table, f"{DAY}/v1", [1, 2])
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 2")
    put_rows(table, f"{DAY}/v2", [3, 4])
    table.refresh_files(*name_files(table, "--accept", f"{DAY}/v2"))
    table.delete_file(f"{DAY}/v1")
    table.refresh_files()
    promote_all(table)
    put_rows(table, f"{DAY}/v1", [1, 2])
    table.assert_refresh_fails("v1` may repeat rows")
    table.refresh_files(*name_files(table, "--retire", f"{DAY}/v1"))
    table.refresh_files()
    assert read_ids(table) == [3, 4]


@pytest.mark.parametrize(
    "directory",
    [DAY + "/contract_month=20260{}", DAY + "/expiry=2026-0{}-20", "dt=202601050{}", "day=5/expiry_year=202{}"],
)
def test_second_calendar_directory_does_not_hide_the_unchanged_file_of_a_day(table, directory):
    corrected, unchanged = (f"{directory.format(number)}/a" for number in (3, 6))
    put_rows(table, corrected, [1])
    put_rows(table, unchanged, [2])
    table.add_files()
    table.run_sql("DELETE FROM t")
    put_rows(table, corrected, [3])
    table.assert_refresh_fails(f"{unchanged}` may belong", "t", *name_files(table, "--accept", corrected))


def test_accepted_file_that_returns_needs_a_decision_about_its_deleted_day(table):
    put_rows(table, f"{DAY}/a", [1, 2])
    put_rows(table, f"{DAY}/b", [3], hour=14)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 2")
    table.delete_file(f"{DAY}/a")
    table.refresh_files()
    table.run_sql("DELETE FROM t")
    put_rows(table, f"{DAY}/a", [1, 2])
    table.assert_refresh_fails("b` may belong", "t", *name_files(table, "--accept", f"{DAY}/a"))
    table.refresh_files(*name_files(table, "--accept", f"{DAY}/a", f"{DAY}/b"))
    assert read_ids(table) == [1, 3]


def test_deleted_copy_needs_a_decision_when_its_original_disappears(table):
    original, copy = f"{DAY}/exchange=NYS/a", f"{DAY}/exchange=NYSE/a"
    for name, ids in [(original, [1, 2]), (copy, [1, 2]), (f"{DAY}/exchange=ARCA/a", [3])]:
        put_rows(table, name, ids)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE exchange = 'NYSE'")
    table.delete_file(original)
    table.assert_refresh_fails("NYSE/a` may belong")


def test_restore_undoes_the_promotion_of_a_day_whose_reissue_has_other_times(table):
    put_rows(table, f"{DAY}/v1.parquet", [1])
    table.add_files()
    table.optimize_files("--partition-by", "date", "--sort-by", "ts")
    table.delete_file(f"{DAY}/v1.parquet")
    put_rows(table, f"{DAY}/v2.parquet", [2], hour=14)
    number = int(table.promote_parts().stdout)
    table.cloud.run_command("table", "restore", "t", "--dataset-version", number - 1)
    table.refresh_files("--missing-files", "drop")
    assert read_ids(table) == [2]


@pytest.mark.parametrize("units_per_second", [1, 10**3, 10**6, 10**9])
def test_corrected_morning_in_epoch_numbers_needs_a_decision_only_about_its_afternoon(table, units_per_second):
    def put_delivery(name, hour, load_day):
        time = (1_767_571_200 + hour * 3600) * units_per_second
        table.put_file(name, ts=[time], loaded_at=[datetime(2026, 1, load_day, hour % 24)])

    put_delivery("morning", 9, 5)
    table.add_files()
    table.optimize_files("--sort-by", "ts")
    table.promote_parts("--all")
    for name, hour, load_day in [("afternoon", 14, 5), ("next", 34, 6)]:
        put_delivery(name, hour, load_day)
        table.refresh_files()
        table.run_sql("DELETE FROM t")
    put_delivery("morning", 9, 9)
    table.assert_refresh_fails("afternoon` may belong", "t", *name_files(table, "--accept", "morning"))
    table.refresh_files(*name_files(table, "--accept", "morning", "afternoon"))
    assert table.run_sql("SELECT count(*) FROM t") == ["2"]


def test_promotion_refuses_a_delivery_that_corrects_its_last_symbol(table):
    table.put_file("day=1/v1", symbol=["GOOG", "GOOG"], id=[1, 2])
    table.put_file("day=1/v2", symbol=["GOOG", "GOOGL"], id=[1, 2])
    table.add_files()
    table.optimize_files("--partition-by", "day", "--sort-by", "symbol,id")
    process = table.promote_parts("--all", check=False)
    assert process.returncode == 1 and "several deliveries" in process.stderr


def test_retired_directory_names_a_returned_file(table):
    put_rows(table, f"{DAY}/a", [1, 2])
    put_rows(table, f"{DAY}/b", [3, 4])
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.delete_file(f"{DAY}/a")
    table.refresh_files()
    promote_all(table)
    put_rows(table, f"{DAY}/a", [1, 2])
    table.assert_refresh_fails("a` may repeat rows")
    table.refresh_files(*name_files(table, "--retire", f"{DAY}/"))
    table.refresh_files()
    assert read_ids(table) == [3, 4]


def test_unchanged_file_that_follows_a_returned_file_needs_a_decision(table):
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
    table.assert_refresh_fails("b` may repeat rows")


def test_deleted_copy_with_another_etag_needs_a_decision_when_its_original_disappears(table):
    original, copy = f"{DAY}/exchange=NYS/a", f"{DAY}/exchange=NYSE/a"
    put_rows(table, original, [1, 2])
    put_rows(table, f"{DAY}/exchange=ARCA/a", [3])
    body = table.client.get_object(Bucket=table.cloud.bucket, Key=f"{table.prefix}/{original}")["Body"].read()
    upload_in_parts(table, f"{table.prefix}/{copy}", body)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE exchange = 'NYSE'")
    table.delete_file(original)
    table.assert_refresh_fails("NYSE/a` may belong")
    table.refresh_files(*name_files(table, "--accept", copy))
    assert read_ids(table) == [1, 2, 3]


def test_file_with_deleted_rows_that_returns_at_the_key_of_its_promoted_correction_needs_a_decision(table):
    put_rows(table, f"{DAY}/v1", [1, 2])
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 2")
    table.optimize_files("--partition-by", "date", "--sort-by", "ts")
    table.delete_file(f"{DAY}/v1")
    put_rows(table, f"{DAY}/v2", [3, 4], hour=14)
    table.refresh_files("--missing-files", "drop")
    promote_all(table)
    put_rows(table, f"{DAY}/v2", [1, 2])
    table.assert_refresh_fails("v2` may repeat rows")

"""A table has one column that says to which day a file belongs. If several may, an error names them."""

from datetime import date, datetime

import pytest

from tests.support.optimized_tables import Table
from tests.tables.test_corrections import DAY, name_files, promote_all, put_rows, read_ids


@pytest.fixture
def table(cloud):
    return Table(cloud)


def test_corrected_morning_of_a_table_without_timestamps_needs_a_decision_about_the_afternoon(table):
    midnight = 1_767_571_200
    table.put_file("morning", ts=[midnight + 9 * 3600], id=[1])
    table.add_files()
    table.optimize_files("--sort-by", "ts")
    table.promote_parts("--all")
    table.put_file("afternoon", ts=[midnight + 14 * 3600], id=[2])
    table.refresh_files()
    table.run_sql("DELETE FROM t")
    table.put_file("morning", ts=[midnight + 9 * 3600], id=[3])
    table.assert_refresh_fails("afternoon` may belong", "t", *name_files(table, "--accept", "morning"))


def test_next_day_of_a_table_sorted_by_large_identifiers_needs_no_decision(table):
    put_rows(table, "05", [5_000_000_000])
    table.add_files()
    table.optimize_files("--sort-by", "id")
    table.promote_parts("--all")
    put_rows(table, "06", [5_000_000_000], day=6)
    table.refresh_files()
    assert table.run_sql("SELECT count(*) FROM t") == ["2"]


@pytest.mark.parametrize(
    ("directory", "times"),
    [("expiry=2026-0{}-20", [datetime(2026, 1, 5)]), ("date=20260105/contract_month=20260{}", [1_767_571_200])],
    ids=["expiry", "contract_month"],
)
def test_unchanged_file_of_another_contract_needs_a_decision(table, directory, times):
    corrected, unchanged = (f"{directory.format(month)}/a" for month in (3, 6))
    table.put_file(corrected, id=[1], ts=times)
    table.put_file(unchanged, id=[2], ts=times)
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file(corrected, id=[3], ts=times)
    table.assert_refresh_fails(f"{unchanged}` may belong", "t", *name_files(table, "--accept", corrected))


def test_restore_undoes_the_promotion_of_a_day_whose_listed_reissue_has_other_times(table):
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


def test_replacing_an_overnight_day_needs_no_decision_about_the_day_before(table):
    next_key = "date=2026-01-06/a"
    table.put_file(f"{DAY}/a", id=[1, 2], ts=[datetime(2026, 1, 5, 18), datetime(2026, 1, 6, 3)])
    put_rows(table, next_key, [3], hour=18, day=6)
    table.add_files()
    promote_all(table)
    table.run_sql("DELETE FROM t WHERE id IN (1, 3)")
    put_rows(table, next_key, [4], hour=18, day=6)
    table.refresh_files(*name_files(table, "--accept", next_key))
    assert read_ids(table) == [2, 4]


def test_absent_file_of_another_day_returns_without_a_decision(table):
    key, next_key = f"{DAY}/expiry=2026-03-20/a", "date=2026-01-06/expiry=2026-03-20/a"
    put_rows(table, key, [1, 2])
    put_rows(table, next_key, [3], day=6)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id IN (1, 3)")
    table.delete_file(key)
    put_rows(table, next_key, [4], day=6)
    table.refresh_files(*name_files(table, "--accept", next_key))
    put_rows(table, key, [1, 2])
    table.refresh_files()
    assert read_ids(table) == [2, 4]


def test_stored_day_column_ends_the_decisions_about_other_days(table):
    directory = "expiry=2026-03-20"
    put_rows(table, f"{directory}/05", [1])
    put_rows(table, f"{directory}/06", [2], day=6)
    number = int(table.add_files().stdout)
    table.run_sql("DELETE FROM t")
    put_rows(table, f"{directory}/05", [3])
    accept = name_files(table, "--accept", f"{directory}/05")
    error = table.assert_refresh_fails("06` may belong", "t", *accept)
    assert "any of `ts`, `expiry` counts, until `--day-column COLUMN`" in error
    table.refresh_files(*accept, "--day-column", "TS")
    put_rows(table, f"{directory}/07", [4], day=7)
    table.refresh_files()
    assert read_ids(table) == [3, 4]

    put_rows(table, f"{directory}/05", [1])
    table.cloud.run_command("table", "restore", "t", "--dataset-version", number)
    table.run_sql("DELETE FROM t")
    table.refresh_files()
    assert read_ids(table) == [4]


def test_stored_day_column_keeps_a_load_time_from_hiding_a_redelivery(table):
    table.put_file("batch=1/a", id=[1], loaded_at=[datetime(2026, 1, 2)])
    table.add_files("--day-column", "batch")
    table.run_sql("DELETE FROM t")
    table.put_file("batch=1/b", id=[1], loaded_at=[datetime(2026, 1, 3)])
    table.assert_refresh_fails("b` may repeat rows")


@pytest.mark.parametrize("name", ["missing", "id"])
def test_day_column_must_have_remembered_ranges(table, name):
    put_rows(table, f"{DAY}/a", [1])
    table.add_files()
    table.assert_refresh_fails("the table has [`ts`, `date`]", "t", "--day-column", name)
    table.assert_refresh_fails("exactly one table", "--day-column", "ts")


def test_all_files_may_be_of_one_day_if_no_column_shows_it(table):
    for exchange in "XY":
        table.put_file(f"exchange={exchange}/a", id=[ord(exchange)], load_time=[1_767_571_200])
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file("exchange=X/a", id=[1], load_time=[1_768_000_000])
    error = table.assert_refresh_fails("Y/a` may belong", "t", *name_files(table, "--accept", "exchange=X/a"))
    assert "No column shows the day" in error


@pytest.mark.parametrize("time_column", ["ts", "sip_timestamp", "ts_event"])
def test_expiry_does_not_hide_the_epoch_times_of_an_unsorted_table(table, time_column):
    corrected, unchanged, times = "expiry=2026-03-20/a", "expiry=2026-06-19/a", {time_column: [1_767_571_200]}
    table.put_file(corrected, id=[1], **times)
    table.put_file(unchanged, id=[2], **times)
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file(corrected, id=[3], **times)
    table.assert_refresh_fails(f"{unchanged}` may belong", "t", *name_files(table, "--accept", corrected))


def test_order_without_the_event_time_does_not_make_an_expiry_the_day(table):
    for month in (3, 6):
        put_rows(table, f"{month}", [month], expiry=datetime(2026, month, 20))
    table.add_files()
    table.optimize_files("--partition-by", "expiry", "--sort-by", "expiry,id")
    table.run_sql("DELETE FROM t")
    put_rows(table, "3", [1], expiry=datetime(2026, 3, 20))
    table.assert_refresh_fails("6` may belong", "t", *name_files(table, "--accept", "3"))


@pytest.mark.parametrize("directory", ["dt=2026010{}{:02}", "dt=2026-1-{}-{}"])
def test_hourly_directories_of_a_day_belong_together(table, directory):
    corrected, unchanged, other_day = (f"{directory.format(*time)}/a" for time in [(5, 9), (5, 14), (6, 9)])
    put_rows(table, corrected, [1])
    put_rows(table, unchanged, [2], hour=14)
    put_rows(table, other_day, [3], day=6)
    table.add_files()
    table.run_sql("DELETE FROM t")
    put_rows(table, corrected, [4])
    message = f"retired files `{table.prefix}/{unchanged}` may belong"
    table.assert_refresh_fails(message, "t", *name_files(table, "--accept", corrected))


def test_other_times_decide_for_files_without_the_day_column(table):
    put_rows(table, "05", [1])
    table.add_files()
    table.run_sql("DELETE FROM t")
    put_rows(table, "06", [2], day=6, date=date(2026, 1, 6))
    table.refresh_files()
    put_rows(table, "05-again", [1], date=date(2026, 1, 5))
    table.assert_refresh_fails("05-again` may repeat rows")


def test_restore_finds_a_reissue_in_another_directory_of_the_day(table):
    put_rows(table, f"{DAY}/v1/a.parquet", [1])
    table.add_files()
    table.optimize_files("--partition-by", "date", "--sort-by", "ts")
    table.delete_file(f"{DAY}/v1/a.parquet")
    put_rows(table, f"{DAY}/v2/a.parquet", [2], hour=14)
    number = int(table.promote_parts().stdout)
    table.cloud.run_command("table", "restore", "t", "--dataset-version", number - 1)
    table.refresh_files("--missing-files", "drop")
    assert read_ids(table) == [2]


def test_restore_keeps_the_day_column_of_a_table_that_was_added_again_without_one(table):
    table.put_file("a", id=[1], load_time=[1_767_571_200])
    number = int(table.add_files("--day-column", "load_time").stdout)
    table.cloud.run_command("table", "remove", "t")
    table.add_files()
    table.cloud.run_command("table", "restore", "t", "--dataset-version", number)
    table.run_sql("DELETE FROM t")
    table.put_file("b", id=[2], load_time=[1_768_000_000])
    table.refresh_files()
    assert read_ids(table) == [2]

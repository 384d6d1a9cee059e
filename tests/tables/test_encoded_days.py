"""A text or integer column that is only named like a day cannot show that two files are of different days."""

from datetime import datetime

import pytest

from tests.support.optimized_tables import Table

NANOSECONDS_SINCE_MIDNIGHT = [34_200 * 10**9]
MINUTE_NS, EPOCH_TIME_NS = 60 * 10**9, 1_767_605_400 * 10**9


@pytest.mark.parametrize(("name", "values"), [("load_date", ["2026-01-06", "2026-01-07"]), ("is_update", [0, 1])])
def test_redelivery_is_refused_if_only_a_text_or_integer_named_like_a_day_differs(cloud, name, values):
    table = Table(cloud)
    table.put_file("2026-01-05/a.parquet", id=[1], ts=NANOSECONDS_SINCE_MIDNIGHT, **{name: values[:1]})
    table.add_files()
    table.optimize_files("--sort-by", "ts")
    table.promote_parts("--all")
    table.put_file("2026-01-05/again.parquet", id=[1], ts=NANOSECONDS_SINCE_MIDNIGHT, **{name: values[1:]})
    table.add_files(check=False)
    assert table.run_sql("SELECT id FROM t") == ["1"]


def test_correction_asks_about_its_unchanged_file_if_only_a_text_named_like_a_day_differs(cloud):
    table = Table(cloud)
    table.put_file("2026-01-05/a.parquet", id=[1], ts=NANOSECONDS_SINCE_MIDNIGHT, expiry_date=["16:00"])
    table.put_file("2026-01-05/b.parquet", id=[2], ts=NANOSECONDS_SINCE_MIDNIGHT, expiry_date=["17:30"])
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file("2026-01-05/a.parquet", id=[3], ts=NANOSECONDS_SINCE_MIDNIGHT, expiry_date=["16:00"])
    table.assert_refresh_fails("b.parquet` may belong", "t", f"--accept={table.url}/2026-01-05/a.parquet")


@pytest.mark.parametrize(
    "minutes", [[(0, 59), (840, 899)], [(60, 119), (840, 899)], [(20, 29), (40, 49), (840, 899)]], ids=str
)
def test_time_of_day_that_fits_an_epoch_time_separates_no_files(cloud, minutes):
    table, times = Table(cloud), [[minute * MINUTE_NS for minute in bounds] for bounds in minutes]
    for index, values in enumerate(times):
        table.put_file(f"{index}.parquet", id=[index] * 2, ts=values)
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file("1.parquet", id=[8, 9], ts=times[1])
    error = table.assert_refresh_fails("may belong", "t", f"--accept={table.url}/1.parquet")
    assert "/0.parquet`" in error and "No column shows the day" in error


@pytest.mark.parametrize("options", [[], ["--day-column=pickupdate"]])
def test_name_that_ends_in_the_letters_of_update_may_be_the_day(cloud, options):
    table = Table(cloud)
    table.put_file("a.parquet", id=[1], pickupdate=[20260105], loaded_at=[datetime(2026, 1, 6)])
    table.add_files(*options)
    table.run_sql("DELETE FROM t")
    table.put_file("again.parquet", id=[1], pickupdate=[20260105], loaded_at=[datetime(2026, 1, 7)])
    table.assert_refresh_fails("again.parquet` may repeat rows")


def test_flag_named_is_update_needs_no_decision_about_the_next_day(cloud):
    table = Table(cloud)
    table.put_file("5.parquet", id=[1], is_update=[0], ts=[datetime(2026, 1, 5)])
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file("6.parquet", id=[2], is_update=[0], ts=[datetime(2026, 1, 6)])
    table.refresh_files()
    assert table.run_sql("SELECT id FROM t") == ["2"]


@pytest.mark.parametrize("sort_columns", ["id", "symbol,ts"])
def test_first_sort_column_does_not_hide_equal_epoch_times(cloud, sort_columns):
    table = Table(cloud)
    table.put_file("5.parquet", id=[1], symbol=["BRK B"], ts=[EPOCH_TIME_NS])
    table.add_files()
    table.optimize_files("--sort-by", sort_columns)
    table.promote_parts("--all")
    table.put_file("6.parquet", id=[1], symbol=["BRK B"], ts=[EPOCH_TIME_NS + 1440 * MINUTE_NS])
    table.refresh_files()
    table.put_file("corrected.parquet", id=[11], symbol=["BRK.B"], ts=[EPOCH_TIME_NS])
    table.assert_refresh_fails("corrected.parquet` may repeat rows")

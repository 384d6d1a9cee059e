"""A text or integer column that is only named like a day cannot show that two files are of different days."""

import pytest

from tests.support.optimized_tables import Table

NANOSECONDS_SINCE_MIDNIGHT = [34_200 * 10**9]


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

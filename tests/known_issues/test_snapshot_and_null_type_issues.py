"""Known issues: Parquet's null type, and numbered shards."""

from datetime import datetime

import pytest

from tests.support.optimized_tables import Table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a Parquet column of the null type is an INTEGER")
def test_parquet_column_of_the_null_type_keeps_a_text_default(cloud):
    table = Table(cloud)
    table.put_file("a.parquet", id=[1], c=[None])
    table.add_files()
    assert table.run_sql("SELECT coalesce(c, '007') FROM t") == ["007"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="three short numeric directory keys count as a date")
def test_next_day_in_numbered_shards_needs_no_decision(cloud):
    table = Table(cloud)
    table.put_file("year=2026/month=1/shard=3/a.parquet", id=[1], ts=[datetime(2026, 1, 5, 10)])
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file("year=2026/month=1/shard=3/b.parquet", id=[2], ts=[datetime(2026, 1, 6, 10)])
    table.add_files(check=False)
    assert table.run_sql("SELECT id FROM t") == ["2"]

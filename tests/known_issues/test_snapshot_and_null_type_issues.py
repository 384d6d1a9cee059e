"""Known issue: Parquet's null type."""

import pytest

from tests.support.optimized_tables import Table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a Parquet column of the null type is an INTEGER")
def test_parquet_column_of_the_null_type_keeps_a_text_default(cloud):
    table = Table(cloud)
    table.put_file("a.parquet", id=[1], c=[None])
    table.add_files()
    assert table.run_sql("SELECT coalesce(c, '007') FROM t") == ["007"]

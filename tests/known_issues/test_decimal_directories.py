"""Known issue: a directory value that overflows a new `DECIMAL` type disables the check for rounded ones."""

import pytest
from test_optimized_tables import Table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an earlier value's overflow counts as its rounding")
def test_smaller_precision_does_not_allow_a_rounded_directory(cloud):
    table = Table(cloud)
    table.put_file("k=123.5/0.parquet", id=[1])
    table.add_files("--type", "k=DECIMAL(10,2)")
    table.delete_file("k=123.5/0.parquet")
    table.put_file("k=0.777/0.parquet", id=[2])
    process = table.cloud.run_command("table", "refresh", "t", "--type", "k=DECIMAL(4,2)", check=False)
    assert process.returncode == 1

"""CSV columns that stay text, so that `max` compares characters."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the column is read as text")
@pytest.mark.parametrize("values", ["9.5 100.25 1000000000000000", "9 100 18446744073709551615", "9 v 100"])
def test_numeric_column_is_typed_or_refused(cloud, tmp_path, values):
    (tmp_path / "t.csv").write_text("".join(f"k,{value}\n" for value in ["v", *values.split()]))
    completed = cloud.run_command("query", "SELECT typeof(max(v)) FROM t", f"--table=t={tmp_path}/t.csv", check=False)
    assert "column `v`" in completed.stderr if completed.returncode else "VARCHAR" not in completed.stdout

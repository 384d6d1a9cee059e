"""Known issues: rows of totals that look like data."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repeated `Total` in complete rows may be a name")
def test_total_of_each_group_without_an_empty_field(cloud, tmp_path):
    (tmp_path / "t.csv").write_text("desk,symbol,size\nX,A,1\nX,B,2\nX,Total,3\nY,C,4\nY,Total,4\n")
    completed = cloud.run_command("query", "FROM t", f"--table=t={tmp_path}/t.csv", check=False)
    assert "is a row of totals" in completed.stderr

"""An open bug of the estimate that `--dry-run` prints."""

import pytest

from tests.support.parquet_files import add_files


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a filter may keep only the last rows")
def test_limit_lowers_the_estimated_scan_of_a_filter_that_half_of_the_rows_pass(cloud, tmp_path):
    def estimate_scan(sql):
        return cloud.run_command("query", "--dry-run", sql).stdout.partition(" to scan")[0]

    cloud, _ = add_files(cloud, tmp_path, {f"{index:02}.parquet": {"n": range(1000)} for index in range(40)})
    whole_scan = estimate_scan("FROM t WHERE n % 2 = 0")
    assert estimate_scan("FROM t LIMIT 10") != whole_scan

    if estimate_scan("FROM t WHERE n % 2 = 0 LIMIT 10") == whole_scan:
        pytest.fail(f"the estimate is that of the whole table, {whole_scan}")

"""Open bugs of zoned times."""

import duckdb
import pytest

from harness.dataset import load_dataset
from harness.process import CommandError


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the average of zoned times is a plain time")
def test_a_zoned_time_is_compared_with_its_average_outside_utc(cloud, tmp_path):
    duckdb.execute(f"COPY (SELECT TIMETZ '10:00:00+00' AS clock) TO '{tmp_path}/0.parquet'")
    sql = "SET TimeZone = 'America/New_York'; FROM t WHERE clock >= (SELECT avg(clock) FROM t)"
    assert load_dataset(cloud, {"t": tmp_path}).cloud.run_query(sql).table.num_rows == 1

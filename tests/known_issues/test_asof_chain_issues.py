"""Known issue: combined ASOF joins shift the timestamp of a row that the first join drops."""

import pyarrow as pa
import pytest

from harness.process import CommandError
from tests.support.parquet_files import add_files, encode_file

SQL = """SELECT count(*) FROM t ASOF JOIN (FROM t WHERE is_quote) a ON t.ts < a.ts
    ASOF JOIN (FROM t WHERE is_quote) b ON t.ts + INTERVAL 5 SECOND < b.ts"""


@pytest.mark.xfail(strict=True, raises=CommandError, reason="without bounds, the planner assumes no overflow")
def test_shifted_timestamp_of_a_row_without_a_match_does_not_overflow(cloud, tmp_path):
    times = pa.array([0, 10**10, 2**63 - 10**9], pa.timestamp("ns"))
    body = encode_file({"ts": times, "is_quote": [False, True, False]}, write_statistics=False)
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": body})
    try:
        assert cloud.run_query(SQL, worker_count=1).table[0][0].as_py() == 1
    except CommandError as error:
        assert "out of range" in str(error)
        raise

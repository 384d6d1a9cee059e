"""Known issues: functions that still need a whole partition in memory for a frame to `UNBOUNDED FOLLOWING`."""

import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile
from harness.process import CommandError


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the function has no form for rows in reverse order")
@pytest.mark.parametrize("call", ["mad(i % 5)"])
def test_frame_to_unbounded_following_beyond_memory_finishes(tmp_path, call):
    window = "ORDER BY i ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"
    sql = f"SELECT count(x) FROM (SELECT {call} OVER ({window}) AS x FROM range(3000000) r(i))"
    with start_cloud(tmp_path / "cloud", profile=write_profile(tmp_path, memory_mb=256), node_count=1) as cloud:
        assert cloud.run_query(sql, worker_count=1).table[0][0].as_py() == 3_000_000

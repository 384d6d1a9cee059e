"""Window frames whose size is near a worker's memory."""

from contextlib import suppress

import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile
from harness.process import CommandError


@pytest.mark.xfail(strict=False, reason="the estimate of a frame's memory omits the blocks that the allocator keeps")
def test_frame_just_below_the_estimated_limit_kills_no_worker(tmp_path):
    window = "ORDER BY i RANGE BETWEEN CURRENT ROW AND 1450000 FOLLOWING"
    sql = f"SELECT max(total) FROM (SELECT sum(i) OVER ({window}) AS total FROM range(2500000) r(i))"
    with start_cloud(tmp_path / "cloud", profile=write_profile(tmp_path, memory_mb=256), node_count=1) as cloud:
        with suppress(CommandError):
            cloud.run_query(sql, worker_count=1, timeout_seconds=30)
        assert cloud.get_status()["limit_kill_count"] == 0


@pytest.mark.xfail(strict=False, reason="the estimate of a frame's memory omits the copy of its strings")
def test_frame_of_long_strings_below_the_estimated_limit_kills_no_worker(tmp_path):
    rows = "SELECT i, repeat(md5(i::VARCHAR), 30) AS body FROM range(300000) r(i)"
    totals = f"SELECT body, sum(i) OVER (ORDER BY i ROWS 150000 PRECEDING) AS total FROM ({rows})"
    with start_cloud(tmp_path / "cloud", profile=write_profile(tmp_path, memory_mb=256), node_count=1) as cloud:
        with suppress(CommandError):
            cloud.run_query(f"SELECT max(total), sum(ascii(body)) FROM ({totals})", worker_count=1, timeout_seconds=30)
        assert cloud.get_status()["limit_kill_count"] == 0

"""Known issues: sliding quantiles that evaluate each frame from its start. In quadratic time, each takes minutes."""

import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile

TICKS = """(SELECT i, TIMESTAMPTZ '2026-01-05 00:00:00+00' + to_milliseconds(i) AS ts, i * 7919 % 1001 AS size
            FROM range({row_count}) r(i))"""


def assert_median_finishes(cloud, row_count, window):
    ticks = TICKS.format(row_count=row_count)
    sql = f"SELECT count(middle) AS n FROM (SELECT median(size) OVER ({window}) AS middle FROM {ticks})"
    options = ["--workers", 1, "--timeout=3s", "--time-zone=America/New_York"]
    process = cloud.run_command("query", sql, *options, check=False)
    assert process.stdout == f"n\n{row_count}\n", process.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel needs an integer key and a fixed offset")
@pytest.mark.parametrize("frame", ["ts RANGE INTERVAL 1 DAY", "i::DOUBLE RANGE 86400000"], ids=["calendar", "float"])
def test_median_over_a_range_frame_finishes(cloud, frame):
    assert_median_finishes(cloud, 400_000, f"ORDER BY {frame} PRECEDING")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a frame above an eighth of the pool has no kernel")
def test_median_over_a_frame_that_fits_in_memory_finishes(tmp_path):
    with start_cloud(tmp_path / "cloud", profile=write_profile(tmp_path, memory_mb=256), node_count=1) as cloud:
        assert_median_finishes(cloud, 1_000_000, "ORDER BY ts RANGE INTERVAL 5 MINUTE PRECEDING")

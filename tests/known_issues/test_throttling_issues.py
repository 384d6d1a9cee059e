"""Known issues of scans that share a prefix's request rate."""

import numpy as np
import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile
from tests.support.parquet_files import add_files, encode_file

# One of 40 concurrent scans gets this share of S3's 5,500 reads a second.
RATE_LIMIT = """
[store.rate_limit]
scope = "prefix"
writes_per_second = 3500
reads_per_second = 137
burst_seconds = 1
"""


def count_scan_requests(directory, body, profile_suffix):
    """Returns the numbers of served and of throttled GETs of a scan of one narrow column."""
    profile_path = write_profile(directory)
    profile_path.write_text(profile_path.read_text() + profile_suffix)
    with start_cloud(directory / "cloud", profile=profile_path, node_count=1, scales_plans=False) as cloud:
        cloud, _ = add_files(cloud, directory / "files", {"0.parquet": body})
        before = cloud.get_status()["store"]["requests"]
        cloud.run_query("SELECT sum(size) FROM t", worker_count=6, timeout_seconds=300)
        after = cloud.get_status()["store"]["requests"]
    get_count, throttled_count = (after[name] - before[name] for name in ("get_count", "throttled_count"))
    return get_count - throttled_count, throttled_count


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scan sizes its requests for the prefix's whole rate")
def test_throttled_scan_makes_fewer_requests(tmp_path):
    random, row_count = np.random.default_rng(0), 6_000_000
    columns = {"size": random.integers(0, 100, row_count), "bid": random.random(row_count)}
    body = encode_file(columns, row_group_size=2000)
    unthrottled_count, _ = count_scan_requests(tmp_path / "unlimited", body, "")
    served_count, throttled_count = count_scan_requests(tmp_path / "limited", body, RATE_LIMIT)
    assert served_count < 0.75 * unthrottled_count or throttled_count < 0.25 * served_count

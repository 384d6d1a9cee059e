"""Known issue: the reported cost of short detached queries exceeds the metered cost."""

import json
import time

import pytest

from harness.cloud import start_cloud

QUERY_COUNT = 30
# An invocation is metered when it ends.
METERING_DELAY_SECONDS = 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the projected usage of a detached query is too high")
def test_cost_of_detached_queries_is_within_ten_percent(tmp_path):
    with start_cloud(tmp_path, profile="standard", node_count=1, scales_plans=False) as cloud:
        cloud.run_command("query", "CREATE TABLE t AS SELECT i FROM range(100) r(i)")
        time.sleep(METERING_DELAY_SECONDS)
        start_dollars = cloud.get_status()["cost_dollars"]
        for _ in range(QUERY_COUNT):
            cloud.run_command("query", "SELECT sum(i) FROM t", "--detach")
        time.sleep(METERING_DELAY_SECONDS)
        metered_dollars = cloud.get_status()["cost_dollars"] - start_dollars
        entries = json.loads(cloud.run_command("history", "--format", "json", "--limit", QUERY_COUNT).stdout)
    assert sum(entry["cost_dollars"] for entry in entries) <= 1.1 * metered_dollars

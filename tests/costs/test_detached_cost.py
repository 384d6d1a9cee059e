"""The reported cost of short detached queries does not exceed the metered cost by more than 10%."""

import json
import statistics
import time
from dataclasses import replace

import pyarrow as pa

from harness.cloud import start_cloud
from harness.dataset import upload_tables, write_tables
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import forward_request
from tests.support.prices import DOLLARS_PER_GLACIER_READ

# The mean error of 20 queries varies by 3%.
QUERY_COUNT = 80
# An invocation is metered when it ends.
METERING_DELAY_SECONDS = 5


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


def test_coordinators_without_a_task_are_not_charged_the_reads_of_a_scan(tmp_path):
    """Only the reads of table files have retrieval fees, so those do not depend on the number of polls."""
    read_paths, ratios, statistics_path = [], [], tmp_path / "statistics.json"

    def charge_retrieval_fee(request):
        is_table_read = request.method == "GET" and "/part-" in request.path
        read_paths.extend([request.path] * is_table_read)
        response = forward_request(request)
        return replace(response, headers=[*response.headers, *[("x-amz-storage-class", "GLACIER_IR")] * is_table_read])

    directories = write_tables(tmp_path / "tables", {"t": pa.table({"n": range(3200)})}, file_count=32)
    with start_proxied_cloud(tmp_path / "cloud") as proxied:
        cloud, _ = upload_tables(proxied.cloud, directories)
        proxied.worker_proxy.handler = charge_retrieval_fee
        for _ in range(7):
            read_paths.clear()
            query_id = cloud.run_command("query", "SELECT sum(n) FROM t", "--workers", 1, "--detach").stdout.strip()
            cloud.run_command("result", query_id, "--stats", statistics_path)
            reported_dollars = json.loads(statistics_path.read_text())["usage"]["retrieval_dollars"]
            ratios.append(reported_dollars / (len(read_paths) * DOLLARS_PER_GLACIER_READ))

    assert 0 < statistics.median(ratios) <= 1.1, ratios

"""Open bugs of the reported cost."""

import json
from dataclasses import replace
from threading import Event

import pyarrow as pa
import pytest

from harness.dataset import upload_tables, write_tables
from harness.process import wait_until
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import Response, forward_request
from tests.support.prices import DOLLARS_PER_GLACIER_READ


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing that is stored shows the other workers' reads")
def test_query_that_fails_at_once_reports_the_retrieval_fees_of_all_workers(tmp_path):
    """The first of four workers fails at the first of its 16 files, after the others have read 15 each."""
    delivered_indices, has_query_ended = set(), Event()

    def order_reads(request):
        # Stands for a failure before any heartbeat is stored.
        if request.method == "PUT" and ".heartbeat." in request.path:
            return Response(200, headers=[("etag", '"0"')])
        response = forward_request(request)
        if request.method != "GET" or "/part-" not in request.path:
            return response
        file_index = int(request.path.removesuffix(".parquet").rpartition("-")[2])
        if file_index == 0:
            wait_until(lambda: len(delivered_indices) >= 45, "the other workers have read", interval_seconds=0.005)
        elif file_index < 16 or file_index % 16 == 15:
            has_query_ended.wait(60)
            return None
        delivered_indices.add(file_index)
        return replace(response, headers=[*response.headers, ("x-amz-storage-class", "GLACIER_IR")])

    directories = write_tables(tmp_path / "tables", {"t": pa.table({"s": ["x"] * 10_000 + ["1"] * 630_000})}, 64)
    with start_proxied_cloud(tmp_path / "cloud") as proxied:
        cloud, _ = upload_tables(proxied.cloud.with_policy(invokes_twins=False, max_piece_count=1), directories)
        proxied.worker_proxy.handler = order_reads
        options = ["--workers", 4, "--timeout", "120s", "--stats", tmp_path / "statistics.json"]
        process = cloud.run_command("query", "SELECT sum(s::INT) FROM t", *options, check=False)
        has_query_ended.set()
    if "'x'" not in process.stderr:
        pytest.fail(process.stderr)
    reported_dollars = json.loads((tmp_path / "statistics.json").read_text())["usage"]["retrieval_dollars"]

    assert reported_dollars / (len(delivered_indices) * DOLLARS_PER_GLACIER_READ) >= 0.75

"""Known issues under overload and in reported costs. The simulation's `known_issues.rs` has further ones."""

import json
from dataclasses import replace

import pyarrow as pa
import pytest

from harness.dataset import load_dataset, write_tables
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import Response, forward_request

FILE_COUNT = 96
DOLLARS_PER_GLACIER_READ = 9.6e-6


def load_files(cloud, directory):
    """Returns the cloud with a table `t` of `FILE_COUNT` small files."""
    table = pa.table({"n": range(FILE_COUNT * 100)})
    return load_dataset(cloud, write_tables(directory, {"t": table}, FILE_COUNT)).cloud


def is_data_read(request):
    return request.method == "GET" and request.path.endswith(".parquet")


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a failed attempt reports its requests and retrieval fees only through heartbeats, and may have stored none",
)
def test_query_that_fails_early_reports_its_retrieval_fees(tmp_path):
    paths = []

    def set_storage_class(request):
        # On an idle machine, the query ends before its first heartbeat.
        if request.method == "PUT" and ".heartbeat." in request.path:
            return Response(200, headers=[("etag", '"0"')])
        response = forward_request(request)
        if is_data_read(request):
            paths.append(request.path)
            return replace(response, headers=[*response.headers, ("x-amz-storage-class", "GLACIER_IR")])
        return response

    statistics_path = tmp_path / "statistics.json"
    with start_proxied_cloud(tmp_path / "cloud") as proxied:
        cloud = load_files(proxied.cloud, tmp_path / "tables")
        proxied.worker_proxy.handler = set_storage_class
        sql = "SELECT (sum(n) || 'x')::INT FROM t"
        cloud.run_command("query", sql, "--workers", 1, "--stats", statistics_path, check=False)
    if len(set(paths)) < FILE_COUNT:
        pytest.fail(f"the query read only {len(set(paths))} files")
    reported_dollars = json.loads(statistics_path.read_text())["usage"]["retrieval_dollars"]
    assert reported_dollars >= 0.75 * FILE_COUNT * DOLLARS_PER_GLACIER_READ

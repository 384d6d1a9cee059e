"""Queries whose workers have a wrong clock, or cannot reach the launcher for a moment."""

import time
from threading import Event

import pyarrow as pa
import pytest

from harness.cloud import start_cloud
from harness.dataset import upload_tables, write_tables
from harness.process import get_binary_path, wait_until
from harness.proxy import create_lambda_error, forward_request, start_proxy
from harness.tools import create_faketime_variables


def test_worker_with_a_fast_clock_does_not_time_out_a_query(tmp_path):
    sql = "SELECT sum(levenshtein(repeat(range::VARCHAR, 40), repeat((7 * range)::VARCHAR, 40))) FROM range(50000)"
    arguments = ["--", "/usr/bin/env", *map("=".join, create_faketime_variables("+130").items())]
    with start_cloud(tmp_path, node_count=1, arguments=[*arguments, get_binary_path(), "worker"]) as cloud:
        process = cloud.run_command("query", sql, "--workers", 1, "--timeout", "120s", check=False)

    assert process.returncode == 0, process.stderr


@pytest.mark.slow
def test_lagging_worker_invokes_helpers_again_after_a_launcher_outage(tmp_path):
    """The first task needs minutes. On saturated cores, a first call can arrive after the outage of 2 s."""
    row_count, call_times, has_later_call = 1_600_000, [], Event()
    table = pa.table({"n": range(row_count), "size": [100 * (n < row_count // 4) for n in range(row_count)]})
    sql = "SELECT n % 100, sum(levenshtein(repeat(n::VARCHAR, size), repeat((7 * n)::VARCHAR, size))) FROM t GROUP BY 1"

    def fail_first_calls(request):
        call_times.append(time.monotonic())
        if call_times[-1] - call_times[0] < 2:
            return create_lambda_error(500, "ServiceException")
        has_later_call.set()
        return forward_request(request)

    with start_proxy() as proxy:
        arguments = ["--", "/usr/bin/env", f"AWS_ENDPOINT_URL_LAMBDA={proxy.url}", get_binary_path(), "worker"]
        with start_cloud(tmp_path / "cloud", node_count=1, arguments=arguments) as cloud:
            proxy.upstream_url = cloud.variables["AWS_ENDPOINT_URL_LAMBDA"]
            cloud, _ = upload_tables(cloud, write_tables(tmp_path / "tables", {"t": table}, file_count=4))
            cloud = cloud.with_policy(steals_overdue_tasks=False, replaces_stragglers=False)
            proxy.handler = fail_first_calls
            cloud.run_command("query", sql, "--workers", 4, "--detach")
            wait_until(lambda: call_times, "the worker invokes helpers")

            assert has_later_call.wait(15), f"call_count={len(call_times)}"

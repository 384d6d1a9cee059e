"""Known issues under overload and in reported costs. The simulation's `known_issues.rs` has further ones."""

import json
import os
import subprocess
import sys
import threading
import time
from dataclasses import replace

import psutil
import pyarrow as pa
import pytest

from harness.cloud import start_cloud
from harness.dataset import load_dataset, write_tables
from harness.launcher import list_nodes
from harness.process import wait_until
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
    reason="a scan keeps 96 small requests in flight whatever their latency, and repeats those that time out",
)
def test_scan_of_a_store_with_fixed_capacity_reads_each_chunk_about_once(tmp_path):
    paths, queue_lock, has_ended = [], threading.Lock(), threading.Event()

    def serve_five_reads_a_second(request):
        if is_data_read(request):
            paths.append(request.path)
            with queue_lock:
                has_ended.wait(0.2)
        return forward_request(request)

    with start_proxied_cloud(tmp_path / "cloud") as proxied:
        cloud = load_files(proxied.cloud, tmp_path / "tables")
        proxied.worker_proxy.handler = serve_five_reads_a_second
        cloud.run_command("query", "SELECT sum(n) FROM t", "--workers", 1, "--timeout", "120s", "--detach")
        wait_until(lambda: paths, "the scan has started", 120)
        # The store client's timeout is 8 s.
        time.sleep(12)
        read_count, file_count = len(paths), len(set(paths))
        has_ended.set()
    assert read_count <= 1.25 * file_count + 4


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


def sum_cpu_seconds(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


# Not strict, because a kernel that groups processes by session compares nice values only within each session.
@pytest.mark.xfail(
    raises=AssertionError,
    reason="a stand-in worker computes 15 nice levels below other programs, so beside CPU load it starves",
)
def test_worker_gets_a_fair_share_of_a_cpu_beside_another_program(tmp_path):
    sql = "SELECT sum(levenshtein(repeat(range::VARCHAR, 200), repeat((7 * range)::VARCHAR, 200))) FROM range(10000000)"
    cpus = {min(os.sched_getaffinity(0))}
    with start_cloud(tmp_path, node_count=1) as cloud:
        cloud.run_command("query", sql, "--workers", 1, "--timeout", "300s", "--detach")
        launcher = psutil.Process(list_nodes(tmp_path, "launcher")[0]["pid"])
        wait_until(lambda: sum_cpu_seconds(launcher.children()) > 0.5, "the worker computes", 240)
        workers = launcher.children()
        for thread in (thread for worker in workers for thread in worker.threads()):
            os.sched_setaffinity(thread.id, cpus)
        with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as process:
            try:
                os.sched_setaffinity(process.pid, cpus)
                initial_seconds = sum_cpu_seconds(workers)
                wait_until(lambda: sum_cpu_seconds([psutil.Process(process.pid)]) > 1, "the loop has run for 1 s", 240)
                worker_seconds = sum_cpu_seconds(workers) - initial_seconds
            finally:
                process.kill()
    assert worker_seconds > 0.25

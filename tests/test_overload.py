"""An overloaded store or machine slows a query down, and neither multiplies its work nor starves it."""

import os
import subprocess
import sys
import threading
import time

import psutil
import pyarrow as pa

from harness.cloud import start_cloud
from harness.dataset import load_dataset, write_tables
from harness.launcher import list_nodes
from harness.process import wait_until
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import forward_request

FILE_COUNT = 96


def test_scan_of_a_store_with_fixed_capacity_reads_each_chunk_about_once(tmp_path):
    paths, queue_lock, has_ended = [], threading.Lock(), threading.Event()

    def serve_five_reads_a_second(request):
        if request.method == "GET" and request.path.endswith(".parquet"):
            paths.append(request.path)
            with queue_lock:
                has_ended.wait(0.2)
        return forward_request(request)

    with start_proxied_cloud(tmp_path / "cloud") as proxied:
        table = pa.table({"n": range(FILE_COUNT * 100)})
        cloud = load_dataset(proxied.cloud, write_tables(tmp_path / "tables", {"t": table}, FILE_COUNT)).cloud
        proxied.worker_proxy.handler = serve_five_reads_a_second
        cloud.run_command("query", "SELECT sum(n) FROM t", "--workers", 1, "--timeout", "120s", "--detach")
        wait_until(lambda: paths, "the scan has started", 120)
        # The store client's timeout is 8 s.
        time.sleep(12)
        read_count, file_count = len(paths), len(set(paths))
        has_ended.set()
    assert read_count <= 1.25 * file_count + 4


def sum_cpu_seconds(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def measure_worker_seconds_beside_a_busy_loop(tmp_path):
    """Returns a worker's CPU time while a loop on its core gets 1 s."""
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
    return worker_seconds


def test_worker_gets_a_fair_share_of_a_cpu_beside_another_program(tmp_path):
    assert measure_worker_seconds_beside_a_busy_loop(tmp_path) > 0.25

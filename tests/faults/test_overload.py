"""An overloaded store or machine slows a query down, and neither multiplies its work nor starves it."""

import threading
import time

import pyarrow as pa

from harness.dataset import load_dataset, write_tables
from harness.process import wait_until
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import forward_request
from tests.support.overload import measure_worker_seconds_beside_a_busy_loop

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


def test_worker_gets_a_fair_share_of_a_cpu_beside_another_program(tmp_path):
    assert measure_worker_seconds_beside_a_busy_loop(tmp_path) > 0.8

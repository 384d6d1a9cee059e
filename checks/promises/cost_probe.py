"""Runs a long query into its cost limit. The meters cover the whole cluster, so no other query may run meanwhile."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from checks.promises.client import record_command
from checks.promises.node_faults import NodeController
from checks.promises.record import CostProbe
from checks.promises.stop_probe import wait_for_worker_exits
from checks.promises.workload import LONG_RUNNING_SQL

# About 15 s of a worker's time and requests.
MAX_DOLLARS_PER_WORKER = 0.0005


def run_cost_probe(controller: NodeController, worker_count: int, is_store_stalled: bool) -> CostProbe:
    cloud, stop = controller.cloud, threading.Event()
    start_unix_ms, initial_status = int(time.time() * 1000), cloud.get_status()
    max_dollars = worker_count * MAX_DOLLARS_PER_WORKER
    arguments = ["--workers", str(worker_count), "--max-cost", str(max_dollars), "--timeout", "120s"]
    with ThreadPoolExecutor(1) as executor:
        stalls = executor.submit(controller.stall_store_nodes, stop) if is_store_stalled else None
        try:
            command = record_command(cloud, "query", LONG_RUNNING_SQL, *arguments)
            wait_for_worker_exits(cloud, start_unix_ms)
        finally:
            stop.set()
        if stalls is not None:
            stalls.result()
    controller.wait_for_recovery()
    status = cloud.get_status("--invocations", "--since-unix-ms", start_unix_ms)
    invocations = [item for item in status["invocations"] if not item["is_paused"]]
    end_unix_ms = max((item.get("exit_unix_ms") or time.time() * 1000 for item in invocations), default=0)
    return CostProbe(
        is_store_stalled,
        worker_count,
        max_dollars,
        command,
        metered_dollars=status["cost_dollars"] - initial_status["cost_dollars"],
        invocation_count=status["invocation_count"] - initial_status["invocation_count"],
        active_seconds=(end_unix_ms - min((item["spawn_unix_ms"] for item in invocations), default=0)) / 1000,
    )

"""Measures the CPU time of workers on a saturated core."""

import os
import subprocess
import sys

import psutil

from harness.cloud import start_cloud
from harness.launcher import list_nodes
from harness.process import wait_until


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
                loops = [psutil.Process(process.pid)]
                initial_seconds = sum_cpu_seconds(workers)
                final_loop_seconds = sum_cpu_seconds(loops) + 1
                wait_until(lambda: sum_cpu_seconds(loops) > final_loop_seconds, "the loop has run for 1 s", 240)
                worker_seconds = sum_cpu_seconds(workers) - initial_seconds
            finally:
                process.kill()
    return worker_seconds

"""Stops a long query on an idle cluster. The launcher's records name no query, so no other may run meanwhile."""

import signal
import subprocess
import time
from contextlib import suppress
from typing import Any

from checks.promises.client import record_command
from checks.promises.record import StopProbe
from checks.promises.workload import LONG_RUNNING_SQL
from harness.cloud import Cloud
from harness.process import wait_until

STOP_METHODS = ("interrupt", "cancel")
MAX_DUPLICATE_DELAY_MS = 4000
"""The profiles duplicate an invocation within 3 s, which can be after all other workers have exited."""


def list_invocations(cloud: Cloud, start_unix_ms: int) -> list[dict[str, Any]]:
    return list(cloud.get_status("--invocations", "--since-unix-ms", start_unix_ms)["invocations"])


def wait_for_worker_exits(cloud: Cloud, start_unix_ms: int) -> None:
    """A worker that is still running stays in the record without an exit time, which the verification reports."""

    def have_workers_exited() -> bool:
        listed_unix_ms, invocations = time.time() * 1000, list_invocations(cloud, start_unix_ms)
        is_idle = all(item["spawn_unix_ms"] < listed_unix_ms - MAX_DUPLICATE_DELAY_MS for item in invocations)
        return is_idle and all(item["is_paused"] or item.get("exit_unix_ms") for item in invocations)

    with suppress(TimeoutError):
        wait_until(have_workers_exited, "the workers have exited", 60, 0.5)


def run_stop_probe(cloud: Cloud, method: str, worker_count: int, delay_seconds: float) -> StopProbe:
    start_unix_ms, stop_time = int(time.time() * 1000), 0.0

    def stop_query(process: subprocess.Popen[str], query_id: str) -> None:
        nonlocal stop_time
        wait_until(lambda: list_invocations(cloud, start_unix_ms), "a worker is spawned")
        time.sleep(delay_seconds)
        stop_time = time.time()
        if method == "interrupt":
            process.send_signal(signal.SIGINT)
        else:
            record_command(cloud, "cancel", query_id)

    arguments = ["--workers", str(worker_count), "--timeout", "120s"]
    command = record_command(cloud, "query", LONG_RUNNING_SQL, *arguments, on_launch=stop_query)
    wait_for_worker_exits(cloud, start_unix_ms)
    return StopProbe(method, stop_time, command.exit_code, list_invocations(cloud, start_unix_ms))

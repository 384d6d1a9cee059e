"""What one query used, as the stand-ins counted it or as the engine reported it."""

import time
import tomllib
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from operator import itemgetter
from pathlib import Path
from statistics import median
from typing import Any

from harness.cloud import Cloud
from harness.process import REPOSITORY_DIRECTORY, CommandError, get_binary_path, wait_until

Figures = dict[str, float]

# A duplicate starts up to 3 s after its original.
EXIT_TIMEOUT_SECONDS = 3
MIN_WIDE_STAGE_TASK_COUNT = 20


def load_profile(name_or_path: str) -> dict[str, Any]:
    built_in_path = REPOSITORY_DIRECTORY / "crates/coldq-profile/profiles" / f"{name_or_path}.toml"
    return tomllib.loads((built_in_path if built_in_path.exists() else Path(name_or_path)).read_text())


def compute_last_tenth_seconds(attempts: Sequence[Mapping[str, Any]]) -> float:
    """Returns the time during which some wide stage had finished 90% of its tasks, but not all."""
    end_times: dict[int, dict[int, int]] = defaultdict(dict)
    for attempt in sorted(attempts, key=itemgetter("finish_ms")):
        end_times[attempt["stage_index"]][attempt["task_index"]] = attempt["finish_ms"]
    wide_stages = (sorted(tasks.values()) for tasks in end_times.values() if len(tasks) >= MIN_WIDE_STAGE_TASK_COUNT)
    return len({ms for times in wide_stages for ms in range(times[-1 - len(times) // 10], times[-1])}) / 1000


def read_reported_figures(statistics: Mapping[str, Any]) -> Figures:
    usage = statistics["usage"]
    figures = {
        "dollars": statistics["cost_dollars"],
        "cpu_s": usage["cpu_seconds"],
        "billed_s": usage["worker_seconds"],
        "requests": usage["read_request_count"] + usage["write_request_count"],
        "throttled": usage["throttled_request_count"],
        "workers": statistics["worker_count"],
        "scanned_mb": statistics["bytes_scanned"] / 1e6,
        "exchanged_mb": statistics["bytes_exchanged"] / 1e6,
        "last_tenth_s": compute_last_tenth_seconds(statistics["attempts"]),
    }
    stages = statistics["stages"]
    scan_index = max(range(len(stages)), key=lambda index: stages[index]["bytes_scanned"], default=None)
    end_times = [attempt["finish_ms"] for attempt in statistics["attempts"] if attempt["stage_index"] == scan_index]
    if len(end_times) > 1:
        figures["tail"] = max(end_times) / max(1, median(end_times))
    return figures


def get_unreachable_nodes(status: Mapping[str, Any]) -> tuple[set[str], set[str]]:
    return set(status["unreachable_launcher_nodes"]), set(status["store"]["unreachable_store_nodes"])


class Meter:
    """Reads the stand-ins' counters around a query that runs alone.

    Unlike the engine's statistics, they cover failed queries, duplicates, losing backups and crashed workers.
    """

    def __init__(self, cloud: Cloud) -> None:
        # The stand-ins' own build reads their status.
        self._cloud = replace(cloud, binary_path=get_binary_path())
        self._start_unix_ms = int(time.time() * 1000)
        self._initial_status = self._read_status()

    def read_figures(self) -> Figures:
        """Waits for the workers to exit; a paused one is billed until now.

        Returns no figure if a node's counters have entered or left the sums meanwhile.
        """
        status = self._initial_status

        def have_workers_exited() -> bool:
            nonlocal status
            status = status and self._read_status()
            return all(record["exit_unix_ms"] or record["is_paused"] for record in status.get("invocations", []))

        with suppress(TimeoutError):
            wait_until(have_workers_exited, "the query's workers have exited", EXIT_TIMEOUT_SECONDS, 0.2)
        if not status or get_unreachable_nodes(status) != get_unreachable_nodes(self._initial_status):
            return {}
        records, now_unix_ms = status["invocations"], time.time() * 1000
        billed_ms = sum(
            (record["exit_unix_ms"] or now_unix_ms) - record["start_unix_ms"]
            for record in records
            if record["start_unix_ms"]
        )

        def count_requests(*names: str) -> int:
            before, after = (value["store"]["requests_by_key_class"] for value in (self._initial_status, status))
            return sum(after[key][name] - before[key][name] for key in ("client", "worker") for name in names)

        read_count, write_count = count_requests("get_count", "head_count"), count_requests("put_count", "list_count")
        profile = load_profile("standard")
        prices, memory_gb = profile["prices"], profile["launcher"]["worker"]["memory_mb"] / 1024
        dollars = billed_ms / 1000 * memory_gb * prices["dollars_per_gb_second"]
        dollars += len(records) * prices["dollars_per_million_invocations"] / 1e6
        dollars += read_count * prices["dollars_per_million_get_or_head"] / 1e6
        dollars += write_count * prices["dollars_per_million_put_or_list"] / 1e6
        return {
            "dollars": dollars,
            "cpu_s": sum(record["cpu_seconds"] for record in records),
            "billed_s": billed_ms / 1000,
            "requests": read_count + write_count,
            "throttled": count_requests("throttled_count"),
        }

    def _read_status(self) -> dict[str, Any]:
        try:
            status = self._cloud.get_status("--invocations", "--since-unix-ms", self._start_unix_ms)
        except CommandError as error:
            print(f"cannot meter the query: {error}", flush=True)
            return {}
        return status if status["store"] else {}

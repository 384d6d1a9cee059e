"""Runs an ASOF join on 2,000 workers, and checks the answer, the launch, the exchange and the cleanup.

The checks read the stand-ins' own counters. Only the level count comes from the plan; the counters bound it.
"""

import json
import math
import time
from argparse import ArgumentParser, Namespace
from contextlib import suppress
from pathlib import Path
from typing import Any

from benchmarks.answers import prepare_answers
from benchmarks.loading import generate_objects
from benchmarks.queries import load_queries
from benchmarks.report import compute_percentile, write_json
from benchmarks.workload import Workload
from harness.cloud import Cloud, QueryResult, start_cloud
from harness.comparison import assert_tables_equal
from harness.dataset import LAYOUTS
from harness.process import CACHE_DIRECTORY, Argument, wait_until

MAX_EXIT_DELAY_SECONDS = 2


def add_options(parser: ArgumentParser) -> None:
    parser.add_argument("--workers", type=int, default=2000, help="default: %(default)s")
    parser.add_argument("--nodes", type=int, default=8, help="default: %(default)s")
    parser.add_argument("--quotes", type=int, default=520_000_000, help="approximate count (default: %(default)s)")
    parser.add_argument("--layout", choices=LAYOUTS, default="sorted")
    parser.add_argument("--profile", default="standard")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--timeout", type=int, default=300, metavar="SECONDS")
    parser.add_argument("--directory", type=Path, default=CACHE_DIRECTORY / "wide-join")


def run_command(options: Namespace) -> bool:
    workload = Workload(options.seed, options.quotes, day_count=1)
    [query] = workload.bind_queries(load_queries(["effective_spread"]), 0)
    expected = prepare_answers(options.directory, workload, [query]).read_answer(query)
    reports = []
    directory = options.directory / "cloud"
    with start_cloud(
        directory, profile=options.profile, node_count=options.nodes, seed=options.seed, scales_plans=False
    ) as cloud:
        generate_objects(workload, cloud, options.layout)
        workload.add_tables(cloud, options.layout)
        for _ in range(options.runs):
            wait_until(lambda: cloud.get_status()["running_worker_count"] == 0, "the cloud is idle")
            catalog = workload.select_catalog(cloud, options.layout)
            result, figures = measure_wide_query(catalog, query.sql, options.workers, options.timeout)
            assert_tables_equal(result.table, expected, [0])
            checks = evaluate_checks(figures, options.workers)
            print(json.dumps({**figures, **checks}, indent=2), flush=True)
            reports.append({"figures": figures, "checks": checks, "statistics": result.statistics})
    write_json(options.directory / "report.json", {"workload": workload.name, "runs": reports})
    return all(all(report["checks"].values()) for report in reports)


def measure_wide_query(
    cloud: Cloud,
    sql: str,
    worker_count: int,
    timeout_seconds: int,
    *arguments: Argument,
    exit_timeout_seconds: int = 60,
) -> tuple[QueryResult, dict[str, Any]]:
    """Runs `sql` on an idle cloud, and returns what the store and the launcher counted meanwhile.

    The launcher's CPU time and cost omit the workers that outlive the query by `exit_timeout_seconds`.
    """
    estimate = cloud.estimate_query(sql, "--workers", worker_count)
    before, start_unix_ms = cloud.get_status(), int(time.time() * 1000)
    result = cloud.run_query(sql, *arguments, worker_count=worker_count, timeout_seconds=timeout_seconds)
    # A duplicate starts up to 3 s late, and an injected pause lasts up to 30 s.
    time.sleep(3)
    with suppress(TimeoutError):
        wait_until(
            lambda: cloud.get_status()["running_worker_count"] == 0, "all workers have exited", exit_timeout_seconds
        )
    after = cloud.get_status("--invocations", "--since-unix-ms", start_unix_ms)

    key = f"{cloud.variables['COLDQ_URL'].split('/', 3)[3]}/outcomes/{result.statistics['query_id']}".lstrip("/")
    outcome_unix_ms = json.load(cloud.create_client().get_object(Bucket=cloud.bucket, Key=key)["Body"])["content"][
        "finished_unix_ms"
    ]
    records = [record for record in after["invocations"] if record["start_unix_ms"] is not None]
    first_spawn_unix_ms = records[0]["spawn_unix_ms"]
    start_times = sorted(record["start_unix_ms"] for record in records if not record["is_duplicate"])[:worker_count]
    exit_delays_ms = [
        (record["exit_unix_ms"] or math.inf) - max(outcome_unix_ms, record["start_unix_ms"])
        for record in records
        if not record["is_paused"]
    ]
    counter_names = ["client_invocation_count", "worker_invocation_count", "execution_count", "throttle_count"]
    counter_names += ["slow_worker_count", "duplicate_count", "crash_count", "pause_count"]
    return result, {
        "planned_exchange_level_count": estimate["exchange_level_count"],
        "elapsed_seconds": result.elapsed_seconds,
        "reported_cost_dollars": result.statistics["cost_dollars"],
        **{name: after[name] - before[name] for name in (*counter_names, "worker_cpu_seconds", "cost_dollars")},
        **{name: count - before["store"]["requests"][name] for name, count in after["store"]["requests"].items()},
        "launch_p99_seconds": (compute_percentile(start_times, 99) - first_spawn_unix_ms) / 1000,
        "max_exit_delay_seconds": max(exit_delays_ms) / 1000,
        "peak_worker_memory_mb": max(record["peak_memory_bytes"] for record in records) / 1e6,
        "scratch_object_count": len(cloud.list_scratch_keys()),
    }


def evaluate_checks(figures: dict[str, Any], worker_count: int) -> dict[str, bool]:
    invocation_count = figures["client_invocation_count"] + figures["worker_invocation_count"]
    return {
        "all_workers_were_launched": invocation_count >= worker_count,
        "workers_launched_most_workers": figures["worker_invocation_count"] > invocation_count / 2,
        # A direct exchange reads one slice for each pair of workers.
        "exchange_took_two_levels": figures["planned_exchange_level_count"] == 2
        and figures["get_count"] < worker_count**2 / 10,
        "workers_exited_in_time": figures["max_exit_delay_seconds"] <= MAX_EXIT_DELAY_SECONDS,
        "scratch_is_empty": figures["scratch_object_count"] == 0,
    }

"""The options and steps that the one-machine and many-machine benchmarks share."""

import os
import platform
import random
from argparse import ArgumentParser, Namespace
from collections.abc import Sequence
from pathlib import Path

from benchmarks.measurement import Job, Run
from benchmarks.queries import Query, load_queries
from benchmarks.report import build_report, print_report, write_json
from benchmarks.roofline import Machine, compute_roofline_seconds, load_profile, measure_column_costs
from benchmarks.workload import QUOTES_PER_DAY_PER_CORE, SCAN_DAY_COUNT, Workload
from harness.cloud import Cloud
from harness.dataset import LAYOUTS
from harness.process import CACHE_DIRECTORY


def add_workload_options(parser: ArgumentParser) -> None:
    add = parser.add_argument_group("data and queries").add_argument
    core_count = len(os.sched_getaffinity(0))
    add(
        "--cores",
        type=int,
        default=core_count,
        help="cores that run workers (default: this machine's, or one per host)",
    )
    add("--quotes-per-day", type=int, help=f"default: {QUOTES_PER_DAY_PER_CORE:,} per core")
    add("--days", type=int, default=SCAN_DAY_COUNT, help="trading days of data (default: %(default)s)")
    add("--symbols", type=int, default=8000, help="default: %(default)s")
    add("--top-symbol-percent", type=float, default=5, help="0 makes all symbols equally active (default: 5)")
    add("--seed", type=int, default=1, help="seed of the data, the parameters and the faults (default: 1)")
    add("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    add("--queries", nargs="+", default=["*"], metavar="PATTERN", help="classes or query names (default: all)")
    add("--draws", type=int, default=1, help="distinct parameter sets per query (default: 1)")
    add("--directory", type=Path, default=CACHE_DIRECTORY / "benchmark", help="for data, answers and reports")


def add_measurement_options(parser: ArgumentParser) -> None:
    add = parser.add_argument_group("measurement").add_argument
    add("--runs", type=int, default=3, help="runs of each query on each layout (default: 3)")
    add("--analysts", type=int, default=1, help="queries in flight at once (default: 1)")
    add("--workers", type=int, help="workers of a scan or join; 0 lets the planner choose (default: one per core)")
    add("--timeout", type=int, default=60, metavar="SECONDS", help="per query (default: 60)")
    add("--profile", default="standard", help="the cloud's profile, by name or path (default: standard)")


def create_workload(options: Namespace) -> Workload:
    quotes_per_day = options.quotes_per_day or options.cores * QUOTES_PER_DAY_PER_CORE
    return Workload(options.seed, quotes_per_day, options.days, options.symbols, options.top_symbol_percent or None)


def draw_queries(options: Namespace, workload: Workload) -> list[list[Query]]:
    """Returns the selected queries once for each parameter set."""
    return [workload.bind_queries(load_queries(options.queries), draw_index) for draw_index in range(options.draws)]


def get_worker_count(options: Namespace) -> int | None:
    return int(options.cores) if options.workers is None else options.workers or None


def plan_jobs(options: Namespace, workload: Workload, cloud: Cloud) -> list[Job]:
    return plan_rounds(options, workload, cloud, draw_queries(options, workload), options.runs)


def plan_rounds(
    options: Namespace, workload: Workload, cloud: Cloud, draws: Sequence[Sequence[Query]], round_count: int
) -> list[Job]:
    """Each round runs one of `draws` on each layout in a random order, so an interrupted benchmark is unbiased."""
    jobs = []
    for round_index in range(round_count):
        round_jobs = [
            Job(
                query,
                layout,
                workload.select_catalog(cloud, layout),
                None if query.query_class == "lookup" else get_worker_count(options),
            )
            for query in draws[round_index % len(draws)]
            for layout in options.layouts
        ]
        random.Random(options.seed + round_index).shuffle(round_jobs)
        jobs += round_jobs
    return jobs


def compute_rooflines(options: Namespace, workload: Workload, machine: Machine) -> dict[tuple[str, str], float]:
    profile = load_profile(options.profile)
    column_costs = {layout: measure_column_costs(workload, layout) for layout in options.layouts}
    return {
        (layout, query.name): compute_roofline_seconds(query, layout, workload, column_costs[layout], profile, machine)
        for layout in options.layouts
        for query in load_queries()
    }


def publish_report(
    options: Namespace, runs: Sequence[Run], rooflines: dict[tuple[str, str], float], path: Path
) -> bool:
    """Prints and saves the report. Returns whether every run gave a checked, correct answer."""
    report = build_report(runs, rooflines, options.cores)
    settings = {name: str(value) for name, value in vars(options).items() if not callable(value)}
    conditions = {
        "workload": create_workload(options).name,
        "options": settings,
        "platform": platform.platform(),
        "load_average": os.getloadavg(),
    }
    print_report(report)
    write_json(path, {**conditions, **report})
    return all(run.is_checked and run.error is None for run in runs)

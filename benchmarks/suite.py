"""The options and steps that the one-machine and many-machine benchmarks share."""

import os
import platform
import random
from argparse import ArgumentParser, Namespace
from collections.abc import Callable, Sequence
from pathlib import Path

from benchmarks.measurement import Job, Run
from benchmarks.queries import ANALYSIS_CLASS, HELD_OUT_CLASS, QUERY_CLASSES, Query, load_queries
from benchmarks.report import build_report, print_report, write_json
from benchmarks.roofline import Roofline
from benchmarks.workload import QUOTES_PER_DAY_PER_CORE, REAL_QUOTES_PER_DAY, SCAN_DAY_COUNT, Workload
from benchmarks.writers import LAYOUTS
from harness.cloud import Cloud
from harness.process import CACHE_DIRECTORY, get_binary_path

DrawQueries = Callable[[Namespace, Workload, int, str], list[Query]]
"""Returns the bound queries of a round, by its index and the layout."""

PER_CORE_DEFAULTS = {"days": SCAN_DAY_COUNT, "top_symbol_percent": 5, "earlier_day_fraction": 1}
REAL_SIZE_DEFAULTS = {"days": 5, "top_symbol_percent": 8, "earlier_day_fraction": 0.25, "workers": 0}
# Without the queries that shuffle every quote of a day, which no eight people run at once.
ANALYST_QUERY_NAMES = {
    *("most_traded", "message_rate", "spread_by_symbol", "effective_spread", "markouts", "realized_volatility"),
    *("top_symbol_next_quote", "trade_value_histogram", "venue_spread_at_trades", "quotes_around_largest_trades"),
    *("closing_quotes", "quote_to_trade_ratio", "watchlist_spreads", "overnight_gaps", "volume_bars", "market_betas"),
}


def add_workload_options(parser: ArgumentParser) -> None:
    add = parser.add_argument_group("data and queries").add_argument
    core_count = len(os.sched_getaffinity(0))
    add(
        "--cores",
        type=int,
        default=core_count,
        help="cores that run workers (default: this machine's, or one per host)",
    )
    add(
        "--real-size",
        type=float,
        nargs="?",
        const=1,
        metavar="FRACTION",
        help=f"a last day of FRACTION (default: 1) of {REAL_QUOTES_PER_DAY:,} quotes, and the engine's default options",
    )
    add("--quotes-per-day", type=int, help=f"default: {QUOTES_PER_DAY_PER_CORE:,} per core")
    add("--days", type=int, help=f"trading days of data (default: {SCAN_DAY_COUNT}; at real size, 5)")
    add("--earlier-day-fraction", type=float, help="size of the days before the last (default: 1; at real size, 0.25)")
    add("--symbols", type=int, default=8000, help="default: %(default)s")
    add("--top-symbol-percent", type=float, help="0 makes all symbols equally active (default: 5; at real size, 8)")
    add("--seed", type=int, default=1, help="seed of the data, the parameters and the faults (default: 1)")
    add("--layouts", nargs="+", choices=LAYOUTS, default=["sorted", "arrival"], help="default: sorted arrival")
    add("--queries", nargs="+", default=["*"], metavar="PATTERN", help="classes or names (default: all but analysis)")
    add("--held-out", action="store_true", help="also select from the class held_out, which is not for tuning")
    add("--draws", type=int, default=1, help="distinct parameter sets per query (default: 1)")
    add("--directory", type=Path, default=CACHE_DIRECTORY / "benchmark", help="for data, answers and reports")


def add_measurement_options(parser: ArgumentParser) -> None:
    add = parser.add_argument_group("measurement").add_argument
    add("--runs", type=int, default=3, help="runs of each query on each layout (default: 3)")
    add("--analysts", type=int, default=1, help="above 1, run the analysts' mix with that many queries in flight")
    add("--workers", type=int, help="workers of a scan or join; 0 lets the planner choose (default: one per core)")
    add(
        "--binaries",
        nargs="+",
        type=lambda text: Path(text).resolve(),
        default=[get_binary_path()],
        metavar="PATH",
        help="builds of coldq to time alternately, the baseline first (default: that of the stand-ins)",
    )
    add("--timeout", type=int, default=60, metavar="SECONDS", help="per query (default: 60)")
    add("--profile", default="standard", help="the cloud's profile, by name or path (default: standard)")


def create_workload(options: Namespace) -> Workload:
    """Also sets the options whose defaults depend on --real-size."""
    if options.real_size is None:
        defaults = {
            **PER_CORE_DEFAULTS,
            "quotes_per_day": options.cores * QUOTES_PER_DAY_PER_CORE,
            "workers": options.cores,
        }
    else:
        defaults = {**REAL_SIZE_DEFAULTS, "quotes_per_day": round(options.real_size * REAL_QUOTES_PER_DAY)}
    vars(options).update({name: value for name, value in defaults.items() if vars(options).get(name) is None})
    sizes = (options.quotes_per_day, options.days, options.symbols)
    return Workload(options.seed, *sizes, options.top_symbol_percent or None, options.earlier_day_fraction)


def select_queries(options: Namespace) -> list[Query]:
    """The default pattern `*` does not select the class analysis."""
    classes = QUERY_CLASSES if "*" in options.queries else (*QUERY_CLASSES, ANALYSIS_CLASS)
    return load_queries(options.queries, (*classes, HELD_OUT_CLASS) if options.held_out else classes)


def draw_queries(options: Namespace, workload: Workload, round_index: int, layout: str) -> list[Query]:
    return workload.bind_queries(select_queries(options), round_index % options.draws, layout)


def draw_analyst_queries(options: Namespace, workload: Workload, round_index: int, layout: str) -> list[Query]:
    """Analysts run more look-ups than anything else: each with three median symbols, and with a popular one."""
    queries = select_queries(options)
    lookups = [query for query in queries if query.query_class == "lookup"]
    others = [query for query in queries if query.name in ANALYST_QUERY_NAMES]
    return [
        *workload.bind_queries(others, round_index % options.draws, layout),
        *(query for draw_index in range(3) for query in workload.bind_queries(lookups, draw_index, layout)),
        *workload.bind_popular_lookups(lookups, layout),
    ]


def get_worker_count(options: Namespace) -> int | None:
    return int(options.workers) or None


def plan_jobs(options: Namespace, workload: Workload, cloud: Cloud) -> list[Job]:
    return [job for index in range(options.runs) for job in plan_round(options, workload, draw_queries, cloud, index)]


def plan_round(options: Namespace, workload: Workload, draw: DrawQueries, cloud: Cloud, round_index: int) -> list[Job]:
    """A round runs each query on each layout in a random order, so an interrupted benchmark is unbiased."""
    jobs = [
        Job(
            query,
            layout,
            workload.select_catalog(cloud, layout),
            None if query.query_class == "lookup" else get_worker_count(options),
        )
        for layout in options.layouts
        for query in draw(options, workload, round_index, layout)
    ]
    random.Random(options.seed + round_index).shuffle(jobs)
    return jobs


def publish_report(options: Namespace, runs: Sequence[Run], roofline: Roofline, path: Path) -> bool:
    """Prints and saves the report. Returns whether every run gave a checked, correct answer."""
    for run in runs:
        if (seconds := roofline.compute_seconds(run.query, run.layout, get_worker_count(options))) is not None:
            run.figures["roofline_s"] = seconds
    report = build_report(runs, options.cores)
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

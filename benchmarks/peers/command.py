"""Compares a report's CPU and elapsed times with those of DuckDB, Polars and ClickHouse on the same files."""

import json
import math
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Callable, Sequence
from pathlib import Path
from statistics import geometric_mean, median
from typing import Any

import pyarrow as pa

from benchmarks import local, suite
from benchmarks.answers import prepare_answers
from benchmarks.peers.engines import ENGINES
from benchmarks.peers.similarity import check_similarity
from benchmarks.report import Row, format_table, write_json
from benchmarks.workload import Workload

# Each measure, with its column in the report of `run`.
REPORT_COLUMNS = {"cpu": "cpu_s", "elapsed": "p50_s"}


def add_options(parser: ArgumentParser) -> None:
    suite.add_workload_options(parser)
    parser.add_argument("--report", type=Path, help="the JSON report of `run` with the same data options")
    parser.add_argument("--reuse", type=Path, help="take the peers' times from this earlier output of the command")
    parser.add_argument("--engines", nargs="+", choices=list(ENGINES), default=list(ENGINES))
    parser.add_argument("--runs", type=int, default=1, help="runs per query, whose median counts (default: 1)")
    parser.add_argument("--threads", type=int, default=4, help="more threads cost the peers more CPU (default: 4)")
    parser.add_argument("--output", type=Path, help="path of the JSON report (default: DIRECTORY/peers.json)")


def run_command(options: Namespace) -> bool:
    workload = suite.create_workload(options)
    query_rows = read_report(options.report, workload)["queries"] if options.report else []
    coldq_seconds = {
        (row["layout"], row["query"], measure): math.inf if row["misses"] else row[column]
        for row in query_rows
        for measure, column in REPORT_COLUMNS.items()
    }
    rows = read_report(options.reuse, workload)["seconds"] if options.reuse else measure_peers(options, workload)
    for row in rows:
        row["coldq"] = coldq_seconds.get((row["layout"], row["query"], row["measure"]))
        row["best"] = min(filter(None, map(row.get, options.engines)), default=None)

    ratio_rows = [
        {
            "measure": measure,
            **summarize_ratios(layout, query_class, engine, [row for row in rows if row["measure"] == measure]),
        }
        for measure in REPORT_COLUMNS
        for layout in options.layouts
        for engine in (*options.engines, "best")
        for query_class in (*dict.fromkeys(row["class"] for row in rows), "all")
    ]
    print(f"\nSeconds\n\n{format_table(rows)}\n\ncoldq's time over the peer's\n\n{format_table(ratio_rows)}")
    output = {"workload": workload.name, "threads": options.threads, "seconds": rows, "ratios": ratio_rows}
    write_json(options.output or options.directory / "peers.json", output)
    return True


def read_report(path: Path, workload: Workload) -> dict[str, Any]:
    report: dict[str, Any] = json.loads(path.read_text())
    if report["workload"] != workload.name:
        raise ValueError(f"{path} is for the data {report['workload']}, expected {workload.name}")
    return report


def measure_peers(options: Namespace, workload: Workload) -> list[Row]:
    rows = []
    for layout in options.layouts:
        directories = local.generate_local_copy(options.directory, workload, layout)
        queries = workload.bind_queries(suite.select_queries(options), 0, layout)
        answers = prepare_answers(options.directory, workload, queries)
        for query in queries:
            times: dict[str, dict[str, float]] = {engine: {} for engine in options.engines}
            for engine in options.engines:
                run_query = ENGINES[engine](query, directories, layout, options.threads)
                try:
                    if run_query is not None:
                        times[engine] = measure_seconds(run_query, answers.read_answer(query), options.runs)
                except Exception as error:  # Each engine has its own exception types.
                    print(f"{engine} failed {query.name} on the {layout} layout: {str(error)[:300]}", flush=True)
            for measure in REPORT_COLUMNS:
                keys: Row = {"measure": measure, "layout": layout, "class": query.query_class, "query": query.name}
                rows.append(keys | {engine: seconds.get(measure) for engine, seconds in times.items()})
    return rows


def measure_seconds(run_query: Callable[[], pa.Table], expected: pa.Table, run_count: int) -> dict[str, float]:
    """The peers run in this process, whose CPU clock covers all their threads."""
    cpu_times, elapsed_times = [], []
    for _ in range(run_count):
        start_cpu_seconds, start = time.process_time(), time.monotonic()
        result = run_query()
        cpu_times.append(time.process_time() - start_cpu_seconds)
        elapsed_times.append(time.monotonic() - start)
        check_similarity(result, expected)
    return {"cpu": median(cpu_times), "elapsed": median(elapsed_times)}


def summarize_ratios(layout: str, query_class: str, engine: str, rows: Sequence[Row]) -> Row:
    ratios = {
        row["query"]: row["coldq"] / row[engine]
        for row in rows
        if row["layout"] == layout and query_class in (row["class"], "all") and row["coldq"] and row.get(engine)
    }
    return {
        "layout": layout,
        "peer": engine,
        "class": query_class,
        "queries": len(ratios),
        "geometric_mean": geometric_mean(ratios.values()) if ratios else None,
        "worst": max(ratios.values(), default=None),
        "worst_query": max(ratios, key=ratios.__getitem__, default=""),
    }

"""Summarizes runs per query and per class, as tables and JSON."""

import json
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from statistics import fmean, geometric_mean, median
from string import ascii_uppercase
from typing import Any

from benchmarks.measurement import Run

Row = dict[str, Any]

TARGET_P95_SECONDS = {"lookup": 1.5, "scan": 5.0, "join": 10.0, "shuffle": 10.0, "study": 10.0}
# At 2,000 cores. A look-up's work does not grow with the cores.
TARGET_DOLLARS = {"lookup": 0.001, "scan": 0.5, "join": 1.0, "shuffle": 1.0, "study": 1.0}
FIGURE_NAMES = ["dollars", "cpu_s", "duckdb_cpu_s", "billed_s", "planning_s", "tail", "requests", "throttled"]
FIGURE_NAMES += ["workers", "scanned_mb", "exchanged_mb", "last_tenth_s", "roofline_s"]
# Below this, the ratio of CPU times compares the engines' start-up.
MIN_COMPARED_CPU_SECONDS = 2
MIN_SLOW_QUERY_SECONDS = 4
MIN_LARGE_SCAN_MB = 10_000


def compute_percentile(values: Sequence[float], percent: int) -> float:
    """Uses the nearest rank, so the result is one of `values`."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def compute_geometric_mean(values: Sequence[float]) -> float | None:
    return geometric_mean(values) if values else None


def summarize_runs(runs: Sequence[Run]) -> Row:
    """An error or a wrong answer is a miss, whose time is infinite. Each mean covers the runs that have the figure."""
    times = [math.inf if run.error else run.elapsed_seconds for run in runs]
    successes = [run for run in runs if not run.error]
    figures = {name: [run.figures[name] for run in runs if name in run.figures] for name in FIGURE_NAMES}
    return {
        "runs": len(runs),
        "misses": len(runs) - len(successes),
        "unchecked": sum(not run.is_checked for run in successes),
        "p50_s": compute_percentile(times, 50),
        "p95_s": compute_percentile(times, 95),
        "worst_s": max(times),
        **{name: fmean(values) if values else None for name, values in figures.items()},
    }


def group_runs(runs: Sequence[Run], *key_names: str) -> list[Row]:
    """Returns one summary for each value of the keys."""
    groups = defaultdict(list)
    for run in runs:
        keys = {"layout": run.layout, "class": run.query.query_class, "query": run.query.name, "binary": run.binary}
        groups[tuple((name, keys[name]) for name in key_names)].append(run)
    return [{**dict(key), **summarize_runs(group)} for key, group in sorted(groups.items())]


def select_rows(rows: Sequence[Row], pattern: Row, *key_names: str) -> list[Row]:
    return [row for row in rows if all(row[name] == pattern[name] for name in key_names)]


def summarize_totals(layout_row: Row, query_rows: Sequence[Row], baseline_rows: Sequence[Row]) -> Row:
    """Totals are for one run of each query. `speedup` covers the queries that both binaries answered."""

    def sum_figure(name: str) -> float:
        return float(sum(row[name] or 0 for row in query_rows))

    cpu_ratios = [
        row["cpu_s"] / row["duckdb_cpu_s"]
        for row in query_rows
        if (row["duckdb_cpu_s"] or 0) > MIN_COMPARED_CPU_SECONDS
    ]
    median_pairs = [
        (baseline["p50_s"], row["p50_s"])
        for row in query_rows
        for baseline in select_rows(baseline_rows, row, "layout", "query")
        if math.isfinite(baseline["p50_s"] + row["p50_s"])
    ]
    tails = [row["tail"] for row in query_rows if row["tail"] and row["scanned_mb"] > MIN_LARGE_SCAN_MB]
    answered_seconds = sum(row["p50_s"] for row in query_rows if math.isfinite(row["p50_s"]))
    throttled_percents = [100 * row["throttled"] / row["requests"] for row in query_rows if row["requests"]]
    return {
        **{name: value for name, value in layout_row.items() if name not in FIGURE_NAMES},
        "total_dollars": sum_figure("dollars"),
        "worst_dollars": max(row["dollars"] or 0 for row in query_rows),
        "worst_planning_s": max(row["planning_s"] or 0 for row in query_rows),
        "tail": median(tails) if tails else None,
        "worst_tail": max(tails, default=None),
        "last_tenth_percent": 100 * sum_figure("last_tenth_s") / (answered_seconds or 1),
        "billed_over_cpu": sum_figure("billed_s") / (sum_figure("cpu_s") or 1),
        "worst_throttled_percent": max(throttled_percents, default=None),
        "cpu_over_duckdb": compute_geometric_mean(cpu_ratios),
        "worst_cpu_over_duckdb": max(cpu_ratios, default=None),
        "speedup": compute_geometric_mean([old / new for old, new in median_pairs]),
        "slow_speedup": compute_geometric_mean(
            [old / new for old, new in median_pairs if old > MIN_SLOW_QUERY_SECONDS]
        ),
    }


def build_report(runs: Sequence[Run], core_count: int) -> dict[str, Any]:
    """Binaries get letters; the first to run is the baseline."""
    letters = dict(zip(dict.fromkeys(run.binary for run in runs), ascii_uppercase, strict=False))
    runs = [replace(run, binary=letters[run.binary]) for run in runs]
    query_rows = group_runs(runs, "layout", "class", "query", "binary")
    class_rows = group_runs(runs, "layout", "class", "binary")
    for row in class_rows:
        target_dollars = TARGET_DOLLARS.get(row["class"])
        if target_dollars is not None and row["class"] != "lookup":
            target_dollars *= core_count / 2000
        members = select_rows(query_rows, row, "layout", "class", "binary")
        ratios = [member["p50_s"] / member["roofline_s"] for member in members if member["roofline_s"]]
        row["target_p95_s"], row["target_dollars"] = TARGET_P95_SECONDS.get(row["class"]), target_dollars
        row["p50_over_roofline"] = compute_geometric_mean(ratios)
    baseline_rows = [row for row in query_rows if row["binary"] == "A"]
    return {
        "binaries": {letter: path for path, letter in letters.items()},
        "queries": query_rows,
        "classes": class_rows,
        "totals": [
            summarize_totals(row, select_rows(query_rows, row, "layout", "binary"), baseline_rows)
            for row in group_runs(runs, "layout", "binary")
        ],
        "errors": [
            {"layout": run.layout, "query": run.query.name, "binary": run.binary, "error": run.error}
            for run in runs
            if run.error
        ],
    }


def print_report(report: Mapping[str, Any]) -> None:
    for name in ("queries", "classes", "totals"):
        print(f"\n{format_table(report[name])}")
    print("\n" + "\n".join(f"{letter} is {path}" for letter, path in report["binaries"].items()))
    for error in report["errors"]:
        print(f"\n{error['query']} on the {error['layout']} layout with binary {error['binary']}: {error['error']}")


def write_json(path: Path, report: Mapping[str, Any]) -> None:
    """JSON has no infinity, so a miss's time becomes null."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(json.loads(json.dumps(report), parse_constant=lambda _: None), indent=2) + "\n")
    print(f"\nsaved {path}")


def format_table(rows: Sequence[Row]) -> str:
    """Returns a Markdown table with aligned columns."""
    lines = [list(rows[0]), *([format_value(value) for value in row.values()] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    lines.insert(1, ["-" * width for width in widths])
    aligners = [str.ljust if isinstance(value, str) else str.rjust for value in rows[0].values()]
    return "\n".join(
        "| " + " | ".join(align(cell, width) for cell, width, align in zip(line, widths, aligners, strict=True)) + " |"
        for line in lines
    )


def format_value(value: object) -> str:
    if not isinstance(value, float):
        return "-" if value is None else str(value)
    if math.isinf(value):
        return "miss"
    # Three significant digits, without an exponent.
    return f"{value:.{min(6, max(0, 2 - math.floor(math.log10(abs(value) or 100))))}f}"

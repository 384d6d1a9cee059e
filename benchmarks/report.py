"""Summarizes runs per query and per class, as tables and JSON."""

import json
import math
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from statistics import fmean, geometric_mean
from typing import Any

from benchmarks.measurement import Run

Row = dict[str, Any]

TARGET_P95_SECONDS = {"lookup": 1.5, "scan": 5.0, "join": 10.0, "shuffle": 10.0}
# At 2,000 cores. A look-up's work does not grow with the cores.
TARGET_DOLLARS = {"lookup": 0.001, "scan": 0.5, "join": 1.0, "shuffle": 1.0}


def compute_percentile(values: Sequence[float], percent: int) -> float:
    """Uses the nearest rank, so the result is one of `values`."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def summarize_runs(runs: Sequence[Run]) -> Row:
    """An error or a wrong answer is a miss, whose time is infinite. The means cover the other runs."""
    times = [math.inf if run.error else run.elapsed_seconds for run in runs]
    successes = [run for run in runs if not run.error]

    def compute_mean(get_value: Callable[[Run], float]) -> float | None:
        return fmean(map(get_value, successes)) if successes else None

    return {
        "runs": len(runs),
        "misses": len(runs) - len(successes),
        "unchecked": sum(not run.is_checked for run in successes),
        "p50_s": compute_percentile(times, 50),
        "p95_s": compute_percentile(times, 95),
        "worst_s": max(times),
        "dollars": compute_mean(lambda run: run.statistics["cost_dollars"]),
        "cpu_s": compute_mean(lambda run: run.worker_cpu_seconds),
        "workers": compute_mean(lambda run: run.statistics["worker_count"]),
        "scanned_mb": compute_mean(lambda run: run.statistics["bytes_scanned"] / 1e6),
        "exchanged_mb": compute_mean(lambda run: run.statistics["bytes_exchanged"] / 1e6),
    }


def build_report(runs: Sequence[Run], rooflines: Mapping[tuple[str, str], float], core_count: int) -> dict[str, Any]:
    """`rooflines` holds seconds by layout and query name."""
    runs_by_class: dict[tuple[str, str], dict[str, list[Run]]] = defaultdict(lambda: defaultdict(list))
    for run in runs:
        runs_by_class[run.layout, run.query.query_class][run.query.name].append(run)

    query_rows, class_rows = [], []
    for (layout, query_class), runs_by_query in sorted(runs_by_class.items()):
        ratios = []
        for name, query_runs in sorted(runs_by_query.items()):
            row: Row = {"layout": layout, "class": query_class, "query": name, **summarize_runs(query_runs)}
            query_rows.append({**row, "roofline_s": rooflines.get((layout, name))})
            if (layout, name) in rooflines:
                ratios.append(row["p50_s"] / rooflines[layout, name])
        target_dollars = TARGET_DOLLARS.get(query_class)
        if target_dollars is not None and query_class != "lookup":
            target_dollars *= core_count / 2000
        class_rows.append(
            {
                "layout": layout,
                "class": query_class,
                **summarize_runs([run for query_runs in runs_by_query.values() for run in query_runs]),
                "target_p95_s": TARGET_P95_SECONDS.get(query_class),
                "target_dollars": target_dollars,
                "p50_over_roofline": geometric_mean(ratios) if ratios else None,
            }
        )
    errors = [{"layout": run.layout, "query": run.query.name, "error": run.error} for run in runs if run.error]
    return {"queries": query_rows, "classes": class_rows, "errors": errors}


def print_report(report: Mapping[str, Any]) -> None:
    print(f"\n{format_table(report['queries'])}\n\n{format_table(report['classes'])}")
    for error in report["errors"]:
        print(f"\n{error['query']} on the {error['layout']} layout: {error['error']}")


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

"""Prints where the time goes in the saved runs of the phase `compare`, for each variant and layout."""

import json
import re
from argparse import ArgumentParser, Namespace
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path
from statistics import geometric_mean
from typing import Any

import numpy as np

from benchmarks.cluster.counters import COLUMNS
from benchmarks.measurement import Run, RunLog

# The machines' CPU time outside the workers, from journal/where-time-goes.md.
SECONDS_PER_SCANNED_BYTE, SECONDS_PER_EXCHANGED_BYTE = 15e-9, 45e-9
MIN_WIDE_TASK_COUNT = 20
Attempt = dict[str, Any]
Stage = list[Attempt]
"""The committed attempts and pieces, by their end."""


def add_options(parser: ArgumentParser) -> None:
    parser.add_argument("runs_directory", type=Path, help="has runs.jsonl, timelines and counters.json")
    parser.add_argument("--cores", type=int, required=True, help="cores of all worker machines")


def read_stages(log: RunLog, run: Run) -> list[Stage]:
    [text] = re.findall(r'type="application/json">(.*?)</script>', log.get_timeline_path(run).read_text())
    stages = defaultdict(list)
    for attempt in sorted(json.loads(text)["attempts"], key=lambda attempt: attempt["finish_ms"]):
        stages[attempt["stage_index"]].append(attempt)
    return list(stages.values())


def compute_limit_seconds(run: Run, core_count: int) -> float:
    """Returns the launch, plus the CPU time of the workers and of their bytes, spread over all cores."""
    statistics = run.statistics
    network_seconds: float = statistics["bytes_scanned"] * SECONDS_PER_SCANNED_BYTE
    network_seconds += statistics["bytes_exchanged"] * SECONDS_PER_EXCHANGED_BYTE
    launch_seconds: float = 1 if statistics["worker_count"] >= 10 else 0.5
    return launch_seconds + float(statistics["usage"]["cpu_seconds"] + network_seconds) / core_count


def get_finish_ms(stage: Stage, fraction: float) -> int:
    """Returns when `fraction` of the tasks had ended, each with all its pieces."""
    finish_times: list[int] = sorted({attempt["task_index"]: attempt["finish_ms"] for attempt in stage}.values())
    return finish_times[int(fraction * (len(finish_times) - 1))]


def compute_median(stage: Stage, field: str) -> int:
    return int(np.median([attempt[field] for attempt in stage]))


def classify_last_attempt(stage: Stage) -> str:
    last, threshold_ms = stage[-1], (get_finish_ms(stage, 1) - get_finish_ms(stage, 0.9)) / 2
    ready_ms = max(compute_median(stage, "inputs_committed_ms"), last["start_ms"])
    causes = {
        f"a {last['kind']} attempt": last["kind"] != "planned",
        "waited for producers": last["inputs_committed_ms"] - ready_ms > threshold_ms,
        "started late": last["start_ms"] - compute_median(stage, "start_ms") > max(threshold_ms, 400),
        "more CPU time": last["cpu_ms"] - compute_median(stage, "cpu_ms") > threshold_ms,
        "waited for a core": last["run_queue_ms"] > threshold_ms,
    }
    return next((cause for cause, applies in causes.items() if applies), "waited for the store")


def label_milliseconds(run: Run, stages: list[Stage], wide_stages: list[Stage]) -> list[str]:
    labels = np.full(int(run.elapsed_seconds * 1000), "narrow stages, boundaries and the result", dtype=object)
    for stage in wide_stages:
        labels[get_finish_ms(stage, 0.9) : get_finish_ms(stage, 1)] = "tails of wide stages"
    for stage in wide_stages:
        labels[compute_median(stage, "inputs_committed_ms") : get_finish_ms(stage, 0.9)] = "wide stages to their 90%"
    labels[: min(compute_median(stage, "start_ms") for stage in stages)] = "planning and launch"
    return list(labels)


def sum_counters(machines: Sequence[np.ndarray], start_seconds: float, end_seconds: float) -> dict[str, float]:
    return {
        name: sum(np.ptp(np.interp([start_seconds, end_seconds], rows[:, 0], rows[:, index])) for rows in machines)
        for index, name in enumerate(COLUMNS)
    }


def format_shares(counts: Counter[str], total: float | None = None) -> str:
    return ", ".join(f"{name} {count / (total or counts.total() or 1):.0%}" for name, count in counts.most_common())


def format_percentiles(values: Sequence[float]) -> str:
    return "; ".join(f"{np.percentile(values, rank, method='inverted_cdf'):.1f}" for rank in (50, 95, 100))


def print_wide_stages(log: RunLog, runs: Sequence[Run], machines: Sequence[np.ndarray]) -> None:
    phases, causes, task_ms, counters = (Counter[str]() for _ in range(4))
    largest_stage_times = []
    for run in runs:
        stages = read_stages(log, run)
        wide_stages = [stage for stage in stages if len({item["task_index"] for item in stage}) >= MIN_WIDE_TASK_COUNT]
        if not wide_stages:
            continue
        phases.update(label_milliseconds(run, stages, wide_stages))
        for stage in wide_stages:
            causes[classify_last_attempt(stage)] += get_finish_ms(stage, 1) - get_finish_ms(stage, 0.9)
        largest = max(wide_stages, key=lambda stage: sum(attempt["cpu_ms"] for attempt in stage))
        times = [compute_median(largest, "inputs_committed_ms"), *(get_finish_ms(largest, x) for x in (0.5, 0.9, 1))]
        largest_stage_times.append([*np.divide(times, 1000), run.elapsed_seconds])
        counters.update(sum_counters(machines, *(run.start_unix_seconds + times[index] / 1000 for index in (0, 2))))
        for attempt in (attempt for attempt in largest if attempt["finish_ms"] <= times[2]):
            task_ms["total"] += attempt["finish_ms"] - attempt["start_ms"]
            task_ms.update(CPU=attempt["cpu_ms"], run_queue=attempt["run_queue_ms"], producers=attempt["wait_ms"])
    if not largest_stage_times:
        return
    cores = Counter({name: counters[name] for name in ("busy", "steal", "idle")})
    cores.update(busy=-counters["store"], store=counters["store"])
    seconds, total_task_ms = counters["unix_seconds"] or 1, task_ms.pop("total")
    print(f"  largest stage, mean start, 50%, 90%, last, end: {np.mean(largest_stage_times, axis=0).round(1)} s")
    print(f"  time: {format_shares(phases)}")
    print(f"  cores to that 90%: {format_shares(cores)}; disks {counters['disk_ms'] / 1000 / seconds:.0%}", end="; ")
    print(f"{counters['sent_bytes'] / seconds / 1e6:.0f} MB/s sent by each machine")
    print(f"  those tasks: {format_shares(task_ms, total_task_ms)}")
    print(f"  tails by their last attempt: {format_shares(causes)}")


def compute_time_ratio(runs: Sequence[Run], baseline_runs: Sequence[Run]) -> float:
    """Returns the geometric mean, over the queries that both answered, of the ratio of their mean times."""
    means = [
        {query: np.mean([run.elapsed_seconds for run in group if run.query == query]) for query in queries}
        for group in (runs, baseline_runs)
        for queries in [{run.query for run in group if run.error is None}]
    ]
    return geometric_mean(float(means[0][query] / means[1][query]) for query in means[0].keys() & means[1].keys())


def run_command(options: Namespace) -> bool:
    log, groups = RunLog(options.runs_directory), defaultdict(list)
    machines = [np.array(rows) for rows in json.loads((log.directory / "counters.json").read_text()).values()]
    for run in log.read_runs():
        groups[run.layout, run.binary].append(run)
    for (layout, name), all_runs in sorted(groups.items()):
        runs = [run for run in all_runs if run.error is None]
        baseline_name = min(other_name for _, other_name in groups)
        limits = [compute_limit_seconds(run, options.cores) for run in runs]
        ratio = compute_time_ratio(runs, [run for run in groups[layout, baseline_name] if run.error is None])
        print(f"{layout}, {name}: {len(all_runs)} runs, {len(all_runs) - len(runs)} failed", end="; ")
        print(f"{ratio:.2f} times {baseline_name}; ${np.mean([run.statistics['cost_dollars'] for run in runs]):.4f}")
        times = [np.inf if run.error else run.elapsed_seconds for run in all_runs]
        print(f"  p50, p95, worst: {format_percentiles(times)} s; limits {format_percentiles(limits)} s", end="; ")
        print(f"ratios {format_percentiles(list(np.divide([run.elapsed_seconds for run in runs], limits)))}")
        print_wide_stages(log, runs, machines)
    return True

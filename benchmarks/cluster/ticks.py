"""The phases that load the benchmark's ticks, time its queries and compute their reference answers."""

import time
from argparse import Namespace
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import count, product

from benchmarks import suite
from benchmarks.answers import ShardedAnswers
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.measurement import Job, Run, RunLog, measure_jobs
from benchmarks.queries import load_queries
from benchmarks.report import write_json
from benchmarks.wide_join import measure_wide_query

CONCURRENT_ANALYST_COUNT = 8


def create_run_log(machine: ClusterMachine, name: str) -> RunLog:
    return RunLog(machine.options.directory / "runs" / f"{machine.options.label}-{name}")


def load_ticks(machine: ClusterMachine) -> None:
    if machine.worker_index is not None:
        shard = f"{machine.worker_index}/{machine.worker_machine_count}"
        for layout in machine.options.layouts:
            print(machine.workload.generate_objects(machine.cloud, layout, "--shard", shard), flush=True)


def index_ticks(machine: ClusterMachine) -> None:
    if machine.is_client:
        for layout in machine.options.layouts:
            start = time.monotonic()
            machine.workload.add_tables(machine.cloud, layout)
            print(f"indexed the {layout} layout in {time.monotonic() - start:.1f} s", flush=True)


def measure_queries(machine: ClusterMachine) -> None:
    options = machine.options
    if not machine.is_client:
        return
    if options.class_runs is None:
        jobs = suite.plan_jobs(options, machine.workload, machine.cloud)
    else:
        round_options = Namespace(**{**vars(options), "runs": options.class_runs})
        jobs = limit_class_runs(suite.plan_jobs(round_options, machine.workload, machine.cloud), options.class_runs)
    measure_jobs(jobs, create_run_log(machine, "benchmark"), options.analysts, options.timeout, options.phase_timeout)


def limit_class_runs(jobs: Sequence[Job], run_count: int) -> list[Job]:
    """Keeps the first `run_count` jobs of each class on each layout."""
    counters: dict[tuple[str, str], Iterator[int]] = defaultdict(count)
    return [job for job in jobs if next(counters[job.layout, job.query.query_class]) < run_count]


def measure_concurrent_analysts(machine: ClusterMachine) -> None:
    """Analysts run more look-ups than anything else, so each look-up appears three times in a round."""
    options = Namespace(**{**vars(machine.options), "runs": machine.options.draws})
    if machine.is_client:
        jobs = suite.plan_jobs(options, machine.workload, machine.cloud, lookup_repeat_count=3)
        log = create_run_log(machine, "analysts")
        measure_jobs(jobs, log, CONCURRENT_ANALYST_COUNT, options.timeout, options.phase_timeout)


def measure_launch(machine: ClusterMachine) -> None:
    """Reads the launch time, request counts and exit delays of some queries from the stand-ins, and saves timelines."""
    options, layout = machine.options, machine.options.layouts[0]
    if not machine.is_client:
        return
    cloud, log = machine.workload.select_catalog(machine.cloud, layout), create_run_log(machine, "launch")
    worker_count = suite.get_worker_count(options) or options.cores
    queries = machine.workload.bind_queries(load_queries(options.launch_queries), 0)
    log.directory.mkdir(parents=True, exist_ok=True)
    reports = []
    for round_index, query in product(range(options.launch_runs), queries):
        start_unix_seconds, timeline_path = time.time(), log.directory / f"{query.name}-{round_index}.html"
        result, figures = measure_wide_query(
            cloud, query.sql, worker_count, options.timeout, "--timeline", timeline_path, exit_timeout_seconds=0
        )
        print(query.name, figures, flush=True)
        cpu_seconds = figures["worker_cpu_seconds"]
        run = Run(query, layout, start_unix_seconds, result.elapsed_seconds, cpu_seconds, result.statistics)
        log.append_run(run, result.table)
        reports.append({"query": query.name, **figures})
        write_json(log.directory / "launch.json", {"runs": reports})


def count_hot_shards(machine: ClusterMachine) -> int:
    """Shard `i` holds the symbol of rank `i`, so the first shards are many times the mean size."""
    return min(32, machine.worker_machine_count // 4 + 1)


def open_answers(machine: ClusterMachine) -> ShardedAnswers:
    shard_count = count_hot_shards(machine) + machine.worker_machine_count
    return ShardedAnswers(machine.cloud, machine.workload.name, shard_count)


def compute_reference(machine: ClusterMachine) -> None:
    """Each worker machine takes one small shard. The larger machines, the client first, share the hot ones."""
    hot_shard_count = count_hot_shards(machine)
    if machine.worker_index is None:
        position = machine.other_hosts.index(machine.options.host)
        shard_indexes = list(range(position, hot_shard_count, len(machine.other_hosts)))
    else:
        shard_indexes = [hot_shard_count + machine.worker_index]
    answers = open_answers(machine)
    queries = dict.fromkeys(query for draw in suite.draw_queries(machine.options, machine.workload) for query in draw)
    for shard_index in shard_indexes:
        missing_queries = [query for query in queries if not answers.has_partial(query, shard_index)]
        if not missing_queries:
            continue
        with machine.workload.open_shard(machine.options.directory, shard_index, answers.shard_count) as reference:
            for query in missing_queries:
                start = time.monotonic()
                answers.write_partial(query, shard_index, reference.run_query(query.partial_sql))
                print(f"shard {shard_index}: {query.name} took {time.monotonic() - start:.1f} s", flush=True)

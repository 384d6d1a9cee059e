"""The phases that load the benchmark's ticks and time its queries."""

import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import count, product

from benchmarks import suite
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.measurement import Job, Run, RunLog, measure_jobs
from benchmarks.queries import Query, load_queries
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
    draws = suite.draw_queries(options, machine.workload)
    jobs = suite.plan_rounds(options, machine.workload, machine.cloud, draws, options.class_runs or options.runs)
    if options.class_runs:
        jobs = limit_class_runs(jobs, options.class_runs)
    measure_jobs(jobs, create_run_log(machine, "benchmark"), options.analysts, options.timeout, options.phase_timeout)


def limit_class_runs(jobs: Sequence[Job], run_count: int) -> list[Job]:
    """Keeps the first `run_count` jobs of each class on each layout."""
    counters: dict[tuple[str, str], Iterator[int]] = defaultdict(count)
    return [job for job in jobs if next(counters[job.layout, job.query.query_class]) < run_count]


def list_analyst_queries(machine: ClusterMachine) -> list[Query]:
    """Analysts run more look-ups than anything else: each with three median symbols, and with a popular one."""
    workload, queries = machine.workload, load_queries(machine.options.queries)
    lookups = [query for query in queries if query.query_class == "lookup"]
    return [
        *workload.bind_queries(queries, 0),
        *workload.bind_queries(lookups, 1),
        *workload.bind_queries(lookups, 2),
        *workload.bind_popular_lookups(lookups),
    ]


def measure_concurrent_analysts(machine: ClusterMachine) -> None:
    options = machine.options
    if machine.is_client:
        draws = [list_analyst_queries(machine)]
        jobs = suite.plan_rounds(options, machine.workload, machine.cloud, draws, options.runs)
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

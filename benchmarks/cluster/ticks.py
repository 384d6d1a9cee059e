"""The phases that load the benchmark's ticks and time its queries."""

import re
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import product

from benchmarks import suite
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.cluster.work_queue import WorkQueue
from benchmarks.loading import generate_objects
from benchmarks.measurement import Job, Run, RunLog, measure_jobs
from benchmarks.metering import read_reported_figures
from benchmarks.queries import load_queries
from benchmarks.report import write_json
from benchmarks.wide_join import measure_wide_query
from harness.cloud import Cloud


def create_run_log(machine: ClusterMachine, name: str) -> RunLog:
    return RunLog(machine.options.directory / "runs" / f"{machine.options.label}-{name}")


def load_ticks(machine: ClusterMachine) -> None:
    """Each layout has one shard of files for each machine. Another machine loads the shard of a slow one."""
    shard_count = machine.worker_machine_count
    items = [
        partial(generate_objects, machine.workload, machine.cloud, layout, (index, shard_count))
        for layout in machine.options.layouts
        for index in range(shard_count)
    ]
    queue = WorkQueue(machine, "load", items, machine.worker_hosts, min_overdue_seconds=30)
    queue.run_items()
    if machine.is_client and queue.wait_for_items(time.monotonic() + machine.options.phase_timeout) < len(items):
        raise TimeoutError(f"the files were not loaded in --phase-timeout {machine.options.phase_timeout}")


def index_ticks(machine: ClusterMachine) -> None:
    """Several binaries need every machine, because each one's own workers read the footers."""
    options = machine.options
    for binary_index, binary_path in enumerate(options.binaries):
        if len(options.binaries) > 1:
            machine.switch_workers(binary_path, f"index-{binary_index}")
        for layout in options.layouts if machine.is_client else []:
            start = time.monotonic()
            machine.workload.add_tables(replace(machine.cloud, binary_path=binary_path), layout)
            print(f"{binary_path} indexed the {layout} layout in {time.monotonic() - start:.1f} s", flush=True)


def alternate_binaries(
    machine: ClusterMachine, name: str, plan_round: Callable[[Cloud, int], list[Job]], analyst_count: int
) -> None:
    """Runs each round with each binary in turn. Several binaries need every machine, to replace its worker."""
    options, log = machine.options, create_run_log(machine, name)
    start_deadline = time.monotonic() + options.phase_timeout
    for turn_index, (round_index, binary_path) in enumerate(product(range(options.runs), options.binaries)):
        if len(options.binaries) > 1:
            machine.switch_workers(binary_path, f"{name}-{turn_index}")
        if machine.is_client:
            jobs = plan_round(replace(machine.cloud, binary_path=binary_path), round_index)
            measure_jobs(jobs, log, analyst_count, options.timeout, start_deadline - time.monotonic())


def measure_rounds(machine: ClusterMachine, name: str, draw: suite.DrawQueries, analyst_count: int) -> None:
    alternate_binaries(machine, name, partial(suite.plan_round, machine.options, machine.workload, draw), analyst_count)


def measure_queries(machine: ClusterMachine) -> None:
    measure_rounds(machine, "benchmark", suite.draw_queries, 1)


def measure_concurrent_analysts(machine: ClusterMachine) -> None:
    measure_rounds(machine, "analysts", suite.draw_analyst_queries, machine.options.analysts)


def measure_large_scan(machine: ClusterMachine) -> None:
    """Reads all columns of all layouts' quotes in one query. The layouts hold equal rows, so it divides each count."""
    workload, layouts = machine.workload, machine.options.layouts
    [query] = workload.bind_queries(load_queries(["quote_quality"]), 0, layouts[0])
    bucket = machine.cloud.bucket
    urls = {f"quotes_{index}": f"{workload.get_url(bucket, layout)}/quotes/" for index, layout in enumerate(layouts)}
    union = " UNION ALL ".join(f"SELECT * FROM {name}" for name in urls)
    sql = re.sub(r" AS \w+_count", rf" // {len(urls)}\g<0>", query.sql).replace("FROM quotes", f"FROM ({union})")

    def plan_round(cloud: Cloud, _round_index: int) -> list[Job]:
        catalog = workload.select_catalog(cloud, "union")
        catalog.add_tables(urls)
        return [Job(replace(query, query_class="large_scan"), "+".join(layouts), catalog, None, sql)]

    alternate_binaries(machine, "large-scan", plan_round, 1)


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
        usage = read_reported_figures(result.statistics) | {"cpu_s": figures["worker_cpu_seconds"]}
        run = Run(query, layout, start_unix_seconds, result.elapsed_seconds, usage, result.statistics)
        log.append_run(run, result.table)
        reports.append({"query": query.name, **figures})
        write_json(log.directory / "launch.json", {"runs": reports})

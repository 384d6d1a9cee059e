"""The phases that time a warm Trino cluster on the same machines and files, and compare it with coldq."""

import math
import os
import socket
import time
import tomllib
from argparse import ArgumentParser
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import groupby, product
from operator import itemgetter
from pathlib import Path
from statistics import fmean, geometric_mean
from string import Template

from pyarrow import parquet

from benchmarks import suite
from benchmarks.answers import check_runs
from benchmarks.cluster import reference, ticks
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.measurement import Run, RunLog
from benchmarks.peers import trino_server
from benchmarks.peers.similarity import check_similarity
from benchmarks.peers.trino_client import TrinoClient, TrinoError
from benchmarks.queries import BENCHMARKS_DIRECTORY, Query
from benchmarks.report import Row, compute_percentile, format_table, write_json
from harness.process import CACHE_DIRECTORY, wait_until

DEFINITIONS = tomllib.loads((BENCHMARKS_DIRECTORY / "peers/trino.toml").read_text())
TRANSLATED_CLASSES = ("scan", "join", "shuffle")
TIMEOUT_ERROR = "timed out"
WARM_UP_TIMEOUT_SECONDS = 5


def add_options(parser: ArgumentParser) -> None:
    add = parser.add_argument_group("Trino").add_argument
    add("--trino-directory", type=Path, default=CACHE_DIRECTORY / "trino", help="default: .cache/trino")
    add("--trino-heap-mib", type=int, help="default: 70%% of the machine's memory")
    add("--trino-session", nargs="+", default=[], metavar="NAME=VALUE", help="session properties of every query")


def create_client(machine: ClusterMachine) -> TrinoClient:
    options = machine.options
    url = f"http://{resolve_coordinator_address(machine)}:{options.base_port + 5}"
    return TrinoClient(url, dict(text.split("=", 1) for text in options.trino_session))


def resolve_coordinator_address(machine: ClusterMachine) -> str:
    if machine.options.client_host is None:
        raise ValueError("the Trino phases need --client-host")
    return socket.gethostbyname(machine.options.client_host)


def get_node_directory(machine: ClusterMachine) -> Path:
    return Path(machine.options.directory, "trino-node")


def open_run_log(machine: ClusterMachine) -> RunLog:
    return RunLog(machine.options.directory / "trino-runs" / machine.options.label)


def translate_query(query: Query) -> str:
    text = DEFINITIONS["queries"].get(query.name)
    return query.sql if text is None else Template(text).substitute(query.parameters)


def is_asof_query(query: Query) -> bool:
    return "ASOF" in query.sql


def start_trino(machine: ClusterMachine) -> None:
    """Starts the coordinator on the client and a worker on each worker machine. The client waits for all of them."""
    options = machine.options
    if not machine.is_client and machine.worker_index is None:
        return
    memory_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 2**20
    settings = trino_server.NodeSettings(
        address=socket.gethostbyname(options.host) if options.host else resolve_coordinator_address(machine),
        port=options.base_port + 5,
        coordinator_address=resolve_coordinator_address(machine),
        heap_mib=options.trino_heap_mib or memory_mib * 70 // 100,
        metastore_url=f"s3://{machine.cloud.bucket}/trino/{machine.workload.name}",
        store_variables=machine.cloud.loader_variables,
    )
    trino_server.start_node(options.trino_directory, get_node_directory(machine), settings)

    def are_workers_active() -> bool:
        with suppress(OSError, TrinoError):
            sql = "SELECT node_id FROM system.runtime.nodes WHERE state = 'active' AND NOT coordinator"
            return len(create_client(machine).run_statement(sql, "default", 30).table) == machine.worker_machine_count
        return False

    if machine.is_client:
        description = f"Trino's workers are active; see the logs under {get_node_directory(machine)}/var/log"
        wait_until(are_workers_active, description, min(options.phase_timeout, 180), 1)


def stop_trino(machine: ClusterMachine) -> None:
    trino_server.stop_node(machine.options.trino_directory, get_node_directory(machine))


def prepare_trino(machine: ClusterMachine) -> None:
    """Registers and analyzes the tables, then starts every query once, so that caches and compiled code are warm."""
    options = machine.options
    if not machine.is_client:
        return
    client = create_client(machine)
    for layout, template in product(options.layouts, DEFINITIONS["setup"]):
        url = machine.workload.get_url(machine.cloud.bucket, layout)
        sql = Template(template).substitute(layout=layout, url=url)
        result = client.run_statement(sql, layout, options.phase_timeout)
        print(f"{layout:8} {sql.splitlines()[0][:60]:60} {result.elapsed_seconds:.2f} s", flush=True)
    queries = [
        query
        for query in machine.workload.bind_queries(suite.select_queries(options), 0)
        if query.query_class in TRANSLATED_CLASSES
    ]
    for index, query in enumerate(queries):
        layout = options.layouts[index % len(options.layouts)]
        run_query(client, query, layout, min(options.timeout, WARM_UP_TIMEOUT_SECONDS), None)


def measure_trino(machine: ClusterMachine) -> None:
    """Runs the scans and joins in coldq's order. Resumable. A query that has failed on a layout is not run again."""
    options = machine.options
    if not machine.is_client:
        return
    client, log = create_client(machine), open_run_log(machine)
    earlier_runs = log.read_runs() if log.directory.exists() else []
    failures = {(run.query.name, run.layout) for run in earlier_runs if run.error}
    completed_jobs = [(run.query, run.layout) for run in earlier_runs]
    start_deadline = time.monotonic() + options.phase_timeout
    for job in suite.plan_jobs(options, machine.workload, machine.cloud):
        if (job.query, job.layout) in completed_jobs:
            completed_jobs.remove((job.query, job.layout))
        elif job.query.query_class in TRANSLATED_CLASSES and (job.query.name, job.layout) not in failures:
            if time.monotonic() > start_deadline:
                raise TimeoutError("--phase-timeout has passed; repeat the phase with the same --label to continue")
            if run_query(client, job.query, job.layout, options.timeout, log).error:
                failures.add((job.query.name, job.layout))


def run_query(client: TrinoClient, query: Query, layout: str, timeout_seconds: int, log: RunLog | None) -> Run:
    run, table = Run(query, layout, time.time()), None
    try:
        result = client.run_statement(translate_query(query), layout, timeout_seconds)
    except TrinoError as error:
        run.error = TIMEOUT_ERROR if error.is_timeout else str(error)
        run.elapsed_seconds = timeout_seconds if error.is_timeout else 0
    else:
        table, run.statistics = result.table, {"query_id": result.query_id}
        run.elapsed_seconds, run.figures = result.elapsed_seconds, {"cpu_s": result.cpu_seconds}
    if log is not None:
        log.append_run(run, table)
    print(f"{layout:8} {query.name:28} {run.error or f'{run.elapsed_seconds:.2f} s'}", flush=True)
    return run


def compare_trino(machine: ClusterMachine) -> None:
    """Checks both engines' answers of this label, and reports their times side by side."""
    if not machine.is_client:
        return
    get_answer, log = partial(reference.read_answer, machine), open_run_log(machine)
    coldq_runs = check_runs(ticks.create_run_log(machine, "benchmark"), get_answer)
    # Trino cannot see a row's position in its file, which decides among quotes of equal time.
    trino_runs = check_runs(log, lambda query: None if is_asof_query(query) else get_answer(query))
    for run in trino_runs:
        if run.error is None and not run.is_checked and (expected := get_answer(run.query)) is not None:
            run.is_checked = True
            try:
                check_similarity(parquet.read_table(log.get_result_path(run)), expected)
            except ValueError as error:
                run.error = f"wrong answer: {error}"
    report = build_comparison(coldq_runs, trino_runs)
    print(f"\n{format_table(report['queries'])}\n\n{format_table(report['classes'])}")
    for row in report["errors"]:
        print(f"\n{row['engine']}: {row['query']} on the {row['layout']} layout: {row['error']}")
    write_json(log.directory / "report.json", {"workload": machine.workload.name, **report})


def build_comparison(coldq_runs: Sequence[Run], trino_runs: Sequence[Run]) -> dict[str, list[Row]]:
    """A timeout of Trino counts with the timeout's length, which understates its time. Other errors are misses."""
    trino_times = [replace(run, error=None) if run.error == TIMEOUT_ERROR else run for run in trino_runs]
    keys = {
        (run.layout, "asof" if is_asof_query(run.query) else run.query.query_class, run.query.name)
        for run in trino_runs
    }
    query_rows = []
    for layout, query_class, name in sorted(keys):
        row: Row = {"layout": layout, "class": query_class, "query": name}
        coldq, trino, trino_outcomes = (
            [run for run in runs if (run.layout, run.query.name) == (layout, name)]
            for runs in (coldq_runs, trino_times, trino_runs)
        )
        row |= {"coldq_s": compute_median_seconds(coldq), "trino_s": compute_median_seconds(trino)}
        is_comparable = math.isfinite(row["coldq_s"] + row["trino_s"])
        row["speedup"] = row["trino_s"] / row["coldq_s"] if is_comparable else None
        row |= {"coldq_cpu_s": compute_mean_cpu_seconds(coldq), "trino_cpu_s": compute_mean_cpu_seconds(trino_outcomes)}
        row["trino_runs"] = len(trino)
        row["trino_timeouts"] = sum(run.error == TIMEOUT_ERROR for run in trino_outcomes)
        row["unchecked"] = sum(not (run.is_checked or run.error) for run in (*coldq, *trino_outcomes))
        query_rows.append(row)
    errors = [
        {"engine": engine, "layout": run.layout, "query": run.query.name, "error": run.error}
        for engine, runs in (("coldq", coldq_runs), ("Trino", trino_times))
        for run in runs
        if run.error
    ]
    class_rows = [summarize_class(list(rows)) for _, rows in groupby(query_rows, itemgetter("layout", "class"))]
    return {"queries": query_rows, "classes": class_rows, "errors": errors}


def compute_median_seconds(runs: Sequence[Run]) -> float:
    return compute_percentile([math.inf if run.error else run.elapsed_seconds for run in runs] or [math.inf], 50)


def compute_mean_cpu_seconds(runs: Sequence[Run]) -> float | None:
    durations = [run.figures.get("cpu_s", 0) for run in runs if not run.error]
    return fmean(durations) if durations else None


def summarize_class(query_rows: Sequence[Row]) -> Row:
    """The means are geometric, over the queries that have a time on both engines."""
    rows = [row for row in query_rows if row["speedup"] is not None]
    return {
        "layout": query_rows[0]["layout"],
        "class": query_rows[0]["class"],
        "compared": f"{len(rows)} of {len(query_rows)}",
        **{
            name: geometric_mean(row[name] for row in rows) if rows else None
            for name in ("coldq_s", "trino_s", "speedup")
        },
        "min_speedup": min((row["speedup"] for row in rows), default=None),
        "max_coldq_minus_trino_s": max((row["coldq_s"] - row["trino_s"] for row in rows), default=None),
    }

"""Times queries on a cloud. Every run and its result are saved at once, and checked later."""

import json
import math
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, dataclass, field
from pathlib import Path
from subprocess import TimeoutExpired
from typing import Any

import pyarrow as pa
from pyarrow import parquet

from benchmarks.queries import Query
from harness.cloud import Cloud
from harness.process import CommandError, wait_until


@dataclass(frozen=True)
class Job:
    query: Query
    layout: str
    cloud: Cloud
    worker_count: int | None
    """`None` leaves the choice to the planner."""


@dataclass
class Run:
    query: Query
    layout: str
    start_unix_seconds: float
    elapsed_seconds: float = 0
    worker_cpu_seconds: float = 0
    statistics: dict[str, Any] = field(default_factory=dict)
    error: str | None = None
    """Set if the query failed or its answer was wrong."""
    is_checked: bool = False


class RunLog:
    """A directory with one line per run in `runs.jsonl`, and one Parquet file per result."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._path = directory / "runs.jsonl"
        self._lock = threading.Lock()

    def append_run(self, run: Run, result: pa.Table | None) -> None:
        self.get_result_path(run).parent.mkdir(parents=True, exist_ok=True)
        if result is not None:
            parquet.write_table(result, self.get_result_path(run), compression="zstd")
        with self._lock, self._path.open("a") as file:
            file.write(json.dumps(asdict(run)) + "\n")

    def read_runs(self) -> list[Run]:
        records = map(json.loads, self._path.read_text().splitlines())
        return [Run(**{**record, "query": Query(**record["query"])}) for record in records]

    def get_result_path(self, run: Run) -> Path:
        return self.directory / "results" / f"{run.statistics.get('query_id')}.parquet"


def measure_jobs(
    jobs: Sequence[Job],
    log: RunLog,
    analyst_count: int,
    timeout_seconds: int,
    start_timeout_seconds: float = math.inf,
    reads_launcher_records: bool = False,
) -> None:
    """Runs the jobs in order, `analyst_count` at a time. No job starts after `start_timeout_seconds`.

    CPU time is the engine's own figure, unless `reads_launcher_records` is set. The launcher also sees duplicates and
    crashed workers, but cannot tell concurrent queries apart, and its records are complete only 1 to 3 s later.
    """
    start_deadline = time.monotonic() + start_timeout_seconds

    def measure_job(job: Job) -> None:
        if time.monotonic() > start_deadline:
            return
        run, result = Run(job.query, job.layout, time.time()), None
        try:
            outcome = job.cloud.run_query(job.query.sql, worker_count=job.worker_count, timeout_seconds=timeout_seconds)
        except (CommandError, TimeoutExpired) as error:
            run.error = str(error)
        else:
            result, run.statistics, run.elapsed_seconds = outcome.table, outcome.statistics, outcome.elapsed_seconds
            cpu_seconds = read_worker_cpu_seconds(job.cloud, run.start_unix_seconds) if reads_launcher_records else None
            run.worker_cpu_seconds = cpu_seconds or run.statistics["usage"]["cpu_seconds"]
        log.append_run(run, result)
        print(f"{job.layout:8} {job.query.name:28} {run.error or f'{run.elapsed_seconds:.2f} s'}", flush=True)

    with ThreadPoolExecutor(analyst_count) as executor:
        list(executor.map(measure_job, jobs))


def read_worker_cpu_seconds(cloud: Cloud, start_unix_seconds: float) -> float | None:
    """Waits for the workers spawned since the start to exit, and sums their CPU time. `None` if a node is down."""
    status: dict[str, Any] = {}

    def have_workers_exited() -> bool:
        status.update(cloud.get_status("--invocations", "--since-unix-ms", int(start_unix_seconds * 1000)))
        return all(record["exit_unix_ms"] or record["is_paused"] for record in status["invocations"])

    try:
        with suppress(TimeoutError):
            wait_until(have_workers_exited, "the query's workers have exited", timeout_seconds=3, interval_seconds=0.2)
    except CommandError:
        return None
    if status["unreachable_launcher_nodes"]:
        return None
    return float(sum(record["cpu_seconds"] for record in status["invocations"]))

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

from benchmarks.metering import Figures, Meter, read_reported_figures
from benchmarks.queries import Query
from harness.cloud import Cloud
from harness.process import Argument, CommandError


@dataclass(frozen=True)
class Job:
    query: Query
    layout: str
    cloud: Cloud
    worker_count: int | None
    """`None` leaves the choice to the planner."""
    replacement_sql: str | None = None
    """Runs instead of `query.sql`, and has the same answer."""
    arguments: Sequence[Argument] = ()
    is_metered: bool = True
    """Among 1,000 machines, reading the stand-ins' counters takes seconds, and some node never answers."""
    name: str = ""
    """Stands for the client's binary in the run, where builds or settings are compared."""


@dataclass
class Run:
    query: Query
    layout: str
    start_unix_seconds: float
    elapsed_seconds: float = 0
    figures: Figures = field(default_factory=dict)
    """By the name of the report's column."""
    statistics: dict[str, Any] = field(default_factory=dict)
    error: str | None = None
    """Set if the query failed or its answer was wrong."""
    is_checked: bool = False
    binary: str = ""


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

    def get_timeline_path(self, run: Run) -> Path:
        return self.directory / "timelines" / f"{run.query.name}-{run.layout}-{run.start_unix_seconds:.3f}.html"

    def get_result_path(self, run: Run) -> Path:
        return self.directory / "results" / f"{run.statistics.get('query_id')}.parquet"


def measure_jobs(
    jobs: Sequence[Job],
    log: RunLog,
    analyst_count: int,
    timeout_seconds: int,
    start_timeout_seconds: float = math.inf,
) -> None:
    """Runs the jobs in order, `analyst_count` at a time. No job starts after `start_timeout_seconds`."""
    start_deadline = time.monotonic() + start_timeout_seconds

    def measure_pending_job(job: Job) -> None:
        if time.monotonic() < start_deadline:
            run = measure_job(job, log, timeout_seconds, is_alone=analyst_count == 1)
            print(f"{job.layout:15} {job.query.name:28} {run.error or f'{run.elapsed_seconds:.2f} s'}", flush=True)

    with ThreadPoolExecutor(analyst_count) as executor:
        list(executor.map(measure_pending_job, jobs))


def measure_job(job: Job, log: RunLog, timeout_seconds: int, is_alone: bool) -> Run:
    """The stand-ins cannot tell concurrent queries apart, so only a query that `is_alone` is metered by them."""
    run, result = Run(job.query, job.layout, time.time(), binary=job.name or str(job.cloud.binary_path)), None
    arguments = list(job.arguments)
    if job.worker_count is not None:
        arguments += ["--workers", job.worker_count]
    timeline_path = log.get_timeline_path(run)
    timeline_path.parent.mkdir(parents=True, exist_ok=True)
    sql, meter = job.replacement_sql or job.query.sql, Meter(job.cloud) if is_alone and job.is_metered else None
    try:
        outcome = job.cloud.run_query(sql, *arguments, "--timeline", timeline_path, timeout_seconds=timeout_seconds)
    except (CommandError, TimeoutExpired) as error:
        run.error = str(error)
    else:
        result, run.elapsed_seconds = outcome.table, outcome.elapsed_seconds
        run.figures = read_reported_figures(outcome.statistics)
        # The timeline keeps the attempts.
        run.statistics = {**outcome.statistics, "attempts": []}
    if meter is not None:
        run.figures |= meter.read_figures()
    if is_alone and not job.name:
        start = time.monotonic()
        with suppress(CommandError, TimeoutExpired):
            job.cloud.estimate_query(sql, *arguments, "--timeout", f"{timeout_seconds}s")
            run.figures["planning_s"] = time.monotonic() - start
    log.append_run(run, result)
    return run

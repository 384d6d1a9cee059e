"""The phases of the run at the largest scale: weeks of full-size days, then an archive that fills the disks.

Every query here can be answered one day and one shard of the symbols at a time, so all machines share the reference.
"""

import io
import math
import time
import tomllib
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import date
from pathlib import Path

import pyarrow as pa
from pyarrow import parquet

from benchmarks import suite
from benchmarks.answers import DAILY_QUOTES_PER_SHARD, ShardedAnswers, compute_partials
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.cluster.ticks import create_run_log, measure_rounds
from benchmarks.loading import run_generator
from benchmarks.measurement import Job, measure_jobs
from benchmarks.queries import Query, create_query
from benchmarks.report import write_json
from benchmarks.workload import Workload
from harness.cloud import Cloud

LAYOUT = "sorted"
DEFINITIONS = tomllib.loads(Path(__file__).with_name("scale.toml").read_text())
# A machine computes at most this many reference answers on one shard, so that others help with the largest shards.
QUERIES_PER_GROUP = 8


def get_history_symbol_index(workload: Workload) -> int:
    return workload.symbol_count // 10


def list_queries(machine: ClusterMachine, query_class: str) -> list[Query]:
    workload, queries = machine.workload, []
    symbol = workload.tickers[get_history_symbol_index(workload)]
    for name, definition in DEFINITIONS[query_class].items():
        query = create_query(name, query_class, definition["sql"], definition)
        if "day_counts" not in definition:
            queries.append(query.bind({"symbol": symbol}))
        for day_count in definition.get("day_counts", []):
            days = workload.list_days()[-day_count:]
            parameters = {"first_day": str(days[0]), "last_day": str(days[-1])}
            queries.append(replace(query.bind(parameters), name=f"{name}-{day_count}_days"))
    return queries


def draw_analyst_queries(options: Namespace, workload: Workload, _round_index: int, layout: str) -> list[Query]:
    """Returns those of the analysts' queries that read one day, all on the last day."""
    queries = suite.draw_analyst_queries(options, workload.select_day(workload.list_days()[-1]), 0, layout)
    single_day_names = {query.name for query in suite.select_queries(options) if "day" in query.list_parameter_names()}
    return [query for query in queries if query.query_class == "lookup" or query.name in single_day_names]


def list_daily_queries(machine: ClusterMachine) -> list[Query]:
    analyst_queries = draw_analyst_queries(machine.options, machine.workload, 0, LAYOUT)
    return list(dict.fromkeys([*list_queries(machine, "scale"), *analyst_queries]))


def count_daily_shards(workload: Workload) -> int:
    return math.ceil(workload.quotes_per_day / DAILY_QUOTES_PER_SHARD) + 1


def list_parts(workload: Workload, query: Query) -> list[tuple[int, date]]:
    """Returns the shard index and the day of each partial answer. Every query ends with the last day."""
    first_day = date.fromisoformat(query.parameters.get("day") or query.parameters["first_day"])
    days = [day for day in workload.list_days() if day >= first_day]
    return [(shard_index, day) for shard_index in range(count_daily_shards(workload)) for day in days]


def open_answers(machine: ClusterMachine, query: Query) -> ShardedAnswers:
    workload = machine.workload
    if query.query_class != "archive":
        return machine.open_partials(f"daily-{workload.name}", len(list_parts(workload, query)))
    return machine.open_partials(f"archive-{workload.name}", machine.options.archive_days)


def store_partials(machine: ClusterMachine) -> None:
    if machine.worker_index is None:
        return
    workload = machine.workload
    parts = {query: list_parts(workload, query) for query in list_daily_queries(machine)}
    groups = []
    for part in sorted({part for query_parts in parts.values() for part in query_parts}):
        queries = [query for query in parts if part in parts[query]]
        group_count = math.ceil(len(queries) / QUERIES_PER_GROUP)
        groups += [(part, queries[index::group_count]) for index in range(group_count)]
    for part, queries in machine.select_share(groups):
        missing = [
            query for query in queries if not open_answers(machine, query).has_partial(query, parts[query].index(part))
        ]
        shard_index, day = part
        shard = (shard_index, count_daily_shards(workload))
        for query, partial in compute_partials(machine.options.directory, workload.select_day(day), shard, missing):
            open_answers(machine, query).write_partial(query, parts[query].index(part), partial)


def measure_queries(machine: ClusterMachine, query_class: str, cloud: Cloud) -> None:
    options = machine.options
    wide_names = {name for name, definition in DEFINITIONS[query_class].items() if definition.get("is_wide")}
    jobs = [
        Job(query, LAYOUT, cloud, options.wide_workers if query.name.partition("-")[0] in wide_names else None)
        for query in list_queries(machine, query_class)
    ]
    measure_jobs(jobs * options.runs, create_run_log(machine, query_class), 1, options.timeout, options.phase_timeout)


def measure_scale(machine: ClusterMachine) -> None:
    if machine.is_client:
        measure_queries(machine, "scale", machine.workload.select_catalog(machine.cloud, LAYOUT))


def measure_analysts(machine: ClusterMachine) -> None:
    measure_rounds(machine, "scale-analysts", draw_analyst_queries, machine.options.analysts)


def create_archive_workload(machine: ClusterMachine) -> Workload:
    if machine.options.archive_days < machine.workload.day_count or machine.workload.earlier_day_fraction != 1:
        raise ValueError("the archive needs --archive-days of at least --days, and --earlier-day-fraction 1")
    return replace(machine.workload, day_count=machine.options.archive_days)


def load_archive(machine: ClusterMachine) -> None:
    """Adds later days to the loaded files. The catalog of the other phases keeps its version, without them."""
    [arguments] = create_archive_workload(machine).list_generate_arguments(LAYOUT)
    if machine.worker_index is not None:
        url = machine.workload.get_url(machine.cloud.bucket, LAYOUT)
        run_generator(
            machine.cloud, url, *arguments, "--shard", f"{machine.worker_index}/{machine.worker_machine_count}"
        )


def measure_archive(machine: ClusterMachine) -> None:
    options, workload = machine.options, machine.workload
    if machine.is_client:
        cloud = machine.cloud.with_catalog(f"catalogs/archive-{options.label}-{workload.name}")
        start = time.monotonic()
        cloud.add_tables(
            {table: f"{workload.get_url(cloud.bucket, LAYOUT)}/{table}/" for table in ("quotes", "trades")}
        )
        write_json(options.directory / f"{options.label}-archive.json", {"index_seconds": time.monotonic() - start})
        measure_queries(machine, "archive", cloud)


def count_quotes(machine: ClusterMachine, day: date) -> int:
    """Sums the row counts in the footers of a day's files."""
    bucket = machine.cloud.bucket
    key_prefix = machine.workload.get_url(bucket, LAYOUT).removeprefix(f"s3://{bucket}/")

    def read_row_count(key: str) -> int:
        def read_suffix(byte_count: int) -> bytes:
            return bytes(
                machine.s3_client.get_object(Bucket=bucket, Key=key, Range=f"bytes=-{byte_count}")["Body"].read()
            )

        footer_size = int.from_bytes(read_suffix(8)[:4], "little")
        return int(parquet.read_metadata(io.BytesIO(b"PAR1" + read_suffix(footer_size + 8))).num_rows)

    keys = [item["Key"] for item in machine.list_objects(f"{key_prefix}/quotes/date={day}/")]
    with ThreadPoolExecutor(8) as executor:
        return sum(executor.map(read_row_count, keys))


def store_archive_partials(machine: ClusterMachine) -> None:
    """Each day is one part: DuckDB reads the one symbol, and the footers give the count."""
    workload = create_archive_workload(machine)
    history_query, count_query = list_queries(machine, "archive")
    symbol_shard = (get_history_symbol_index(workload), workload.symbol_count)
    answers = open_answers(machine, count_query)
    for day_index, day in machine.select_share(list(enumerate(workload.list_days()))):
        if answers.has_partial(count_query, day_index):
            continue
        for _, partial in compute_partials(
            machine.options.directory, workload.select_day(day), symbol_shard, [history_query]
        ):
            answers.write_partial(history_query, day_index, partial)
        answers.write_partial(
            count_query, day_index, pa.table({"date": [day], "quote_count": [count_quotes(machine, day)]})
        )

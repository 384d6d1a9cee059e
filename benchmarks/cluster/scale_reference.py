"""The expected answers of the run at the largest scale. All machines share the work, and the engine has no part."""

import io
import math
import tempfile
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from functools import partial
from pathlib import Path

import pyarrow as pa
from pyarrow import parquet

from benchmarks.answers import OUT_OF_SPACE_ERRORS, CachedAnswers, ShardedAnswers, compute_partial, merge_partials
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.cluster.scale_queries import (
    LAYOUT,
    bind_definition,
    draw_analyst_queries,
    get_history_symbol_index,
    list_queries,
    split_by_day,
)
from benchmarks.cluster.work_queue import WorkQueue
from benchmarks.loading import generate_files
from benchmarks.queries import Query
from benchmarks.workload import Workload

# DuckDB answers such a shard on a machine of 4 GiB.
QUOTES_PER_SHARD = 25_000_000
# The last day has over 30 queries, which several machines share.
QUERIES_PER_ITEM = 8


def count_daily_shards(workload: Workload) -> int:
    return math.ceil(workload.quotes_per_day / QUOTES_PER_SHARD) + 1


def open_answers(machine: ClusterMachine, query: Query) -> ShardedAnswers:
    shard_count = 1 if query.query_class == "archive" else count_daily_shards(machine.workload)
    return machine.open_partials(f"daily-{machine.workload.name}", shard_count)


def read_answer(machine: ClusterMachine, query: Query) -> pa.Table | None:
    """Returns `None` while a part is missing. The client keeps each day's answer."""
    cached_answers = CachedAnswers(machine.options.directory / "answers" / f"daily-{machine.workload.name}")

    def read_daily_answer(daily_query: Query) -> pa.Table | None:
        answer = cached_answers.read_answer(daily_query)
        if answer is None and (answer := open_answers(machine, query).read_answer(daily_query)) is not None:
            cached_answers.write_answer(daily_query, answer)
        return answer

    daily_queries = split_by_day(machine.workload, query).values()
    with ThreadPoolExecutor(16 if query.query_class == "archive" else 1) as executor:
        answers = [answer for answer in executor.map(read_daily_answer, daily_queries) if answer is not None]
    if len(answers) < len(daily_queries):
        return None
    return answers[0] if len(answers) == 1 else merge_partials(query, answers)


def store_partials(
    machine: ClusterMachine,
    workload: Workload,
    symbol_shard: tuple[int, int],
    queries: Sequence[Query],
    part_index: int,
) -> None:
    with tempfile.TemporaryDirectory(dir=machine.options.directory) as directory:
        tables = generate_files(workload, Path(directory), LAYOUT, symbol_shard)
        for query in queries:
            try:
                open_answers(machine, query).write_partial(query, part_index, compute_partial(tables, query, False))
            except OUT_OF_SPACE_ERRORS as error:
                print(f"no reference answer of {query.name} on shard {symbol_shard}: {error}", flush=True)


def create_daily_queues(machine: ClusterMachine) -> list[WorkQueue]:
    """The shard of the most active symbol goes to the index machines, which have more memory."""
    options, workload = machine.options, machine.workload
    daily_queries: dict[date, dict[Query, None]] = defaultdict(dict)
    for query in [*list_queries(workload, "scale"), *draw_analyst_queries(options, workload, 0, LAYOUT)]:
        for day, daily_query in split_by_day(workload, query).items():
            daily_queries[day][daily_query] = None
    shard_count = count_daily_shards(workload)

    def list_items(shard_indexes: range) -> list[Callable[[], None]]:
        items: list[Callable[[], None]] = []
        # Later days have more queries, and the longest items must start first.
        for day in sorted(daily_queries, reverse=True):
            day_workload, queries = workload.select_day(day), list(daily_queries[day])
            item_count = math.ceil(len(queries) / QUERIES_PER_ITEM)
            items += [
                partial(store_partials, machine, day_workload, (index, shard_count), queries[offset::item_count], index)
                for index in shard_indexes
                for offset in range(item_count)
            ]
        return items

    index_hosts = [host for host in options.index_hosts if host not in options.lost_hosts] or machine.worker_hosts
    return [
        WorkQueue(machine, "top-symbol-reference", list_items(range(1)), index_hosts, min_overdue_seconds=200),
        WorkQueue(
            machine, "reference", list_items(range(1, shard_count)), machine.worker_hosts, min_overdue_seconds=200
        ),
    ]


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
    with ThreadPoolExecutor(16) as executor:
        return sum(executor.map(read_row_count, keys))


def create_archive_queue(machine: ClusterMachine, workload: Workload) -> WorkQueue:
    """Each day is one item: DuckDB reads the one symbol, and the footers give the count."""

    def store_day(day: date) -> None:
        history_query = bind_definition(workload, "archive", "symbol_history", [day])
        symbol_shard = (get_history_symbol_index(workload), workload.symbol_count)
        store_partials(machine, workload.select_day(day), symbol_shard, [history_query], 0)
        count_query = bind_definition(workload, "archive", "count_by_condition", [day])
        counts = pa.table({"date": [day], "quote_count": [count_quotes(machine, day)]})
        open_answers(machine, count_query).write_partial(count_query, 0, counts)

    items = [partial(store_day, day) for day in workload.list_days()]
    return WorkQueue(machine, "archive-reference", items, machine.worker_hosts, min_overdue_seconds=15)

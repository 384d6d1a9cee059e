"""Expected answers from DuckDB, computed over whole tables or merged from shards. The engine has no part in them."""

import hashlib
import io
import math
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
from pyarrow import parquet

from benchmarks.loading import generate_files
from benchmarks.measurement import Run, RunLog
from benchmarks.queries import Query
from benchmarks.quote_pruning import prune_quotes
from benchmarks.workload import Workload
from harness.comparison import assert_tables_equal
from harness.reference import TIE_RULE_PATTERN, Reference, find_ordered_columns

# DuckDB holds one day of a shard in memory.
DAILY_QUOTES_PER_SHARD = 50_000_000
# In an answer's schema metadata: the CPU time that DuckDB needs for the query.
CPU_SECONDS_KEY = b"duckdb_cpu_seconds"
OUT_OF_SPACE_ERRORS = (duckdb.OutOfMemoryException, duckdb.IOException)


def compute_query_digest(query: Query) -> str:
    text = query.sql + query.partial_sql + query.merge_sql + query.reference_layout
    return f"{query.name}-{hashlib.sha256(text.encode()).hexdigest()[:16]}"


def get_cpu_seconds(answer: pa.Table) -> float:
    """Returns NaN if DuckDB was not timed."""
    return float((answer.schema.metadata or {}).get(CPU_SECONDS_KEY, math.nan))


class CachedAnswers:
    """Whole answers in `directory`, which must be specific to the tables' rows."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def list_missing_queries(self, queries: Iterable[Query]) -> list[Query]:
        return [query for query in dict.fromkeys(queries) if not self._get_path(query).exists()]

    def read_answer(self, query: Query) -> pa.Table | None:
        path = self._get_path(query)
        return parquet.ParquetFile(path).read() if path.exists() else None

    def write_answer(self, query: Query, answer: pa.Table) -> None:
        path = self._get_path(query)
        self._directory.mkdir(parents=True, exist_ok=True)
        parquet.write_table(answer, path.with_suffix(".tmp"), compression="zstd")
        path.with_suffix(".tmp").rename(path)

    def _get_path(self, query: Query) -> Path:
        return self._directory / f"{compute_query_digest(query)}.parquet"


class ShardedAnswers:
    """Partial answers that many machines write to the store."""

    def __init__(self, s3_client: Any, bucket: str, dataset_name: str, shard_count: int) -> None:
        self._client = s3_client
        self._bucket = bucket
        self._key_prefix = f"answers/{dataset_name}/{shard_count}-shards"
        self.shard_count = shard_count

    def has_partial(self, query: Query, shard_index: int) -> bool:
        response = self._client.list_objects_v2(Bucket=self._bucket, Prefix=self._get_key(query, shard_index))
        return "Contents" in response

    def list_missing_shards(self, query: Query) -> list[int]:
        prefix = self._get_key(query, 0).rpartition("/")[0]
        pages = self._client.get_paginator("list_objects_v2").paginate(Bucket=self._bucket, Prefix=f"{prefix}/")
        keys = {item["Key"] for page in pages for item in page.get("Contents", [])}
        return [index for index in range(self.shard_count) if self._get_key(query, index) not in keys]

    def write_partial(self, query: Query, shard_index: int, partial: pa.Table) -> None:
        body = io.BytesIO()
        parquet.write_table(partial, body, compression="zstd")
        self._client.put_object(Bucket=self._bucket, Key=self._get_key(query, shard_index), Body=body.getvalue())

    def read_answer(self, query: Query) -> pa.Table | None:
        """Returns `None` while a shard's partial answer is missing."""

        def read_partial(shard_index: int) -> pa.Table:
            response = self._client.get_object(Bucket=self._bucket, Key=self._get_key(query, shard_index))
            return parquet.ParquetFile(io.BytesIO(response["Body"].read())).read()

        try:
            with ThreadPoolExecutor(64) as executor:
                return merge_partials(query, list(executor.map(read_partial, range(self.shard_count))))
        except self._client.exceptions.NoSuchKey:
            return None

    def _get_key(self, query: Query, shard_index: int) -> str:
        return f"{self._key_prefix}/{compute_query_digest(query)}/{shard_index:05}.parquet"


def compute_partials(
    directory: Path, workload: Workload, symbol_shard: tuple[int, int], queries: Sequence[Query]
) -> Iterator[tuple[Query, pa.Table]]:
    """Generates a shard under `directory`, and deletes it afterwards. Skips a query that exhausts DuckDB's space."""
    directory.mkdir(parents=True, exist_ok=True)
    for layout in dict.fromkeys(query.reference_layout for query in queries):
        with tempfile.TemporaryDirectory(dir=directory) as name:
            tables = generate_files(workload, Path(name), layout, symbol_shard)
            for query in (query for query in queries if query.reference_layout == layout):
                try:
                    yield query, compute_partial(tables, query, can_time_duckdb(workload, query))
                except OUT_OF_SPACE_ERRORS as error:
                    print(f"no reference answer of {query.name} on shard {symbol_shard}: {error}", flush=True)


def can_time_duckdb(workload: Workload, query: Query) -> bool:
    top_symbol_quote_count = workload.quotes_per_day * (workload.top_symbol_percent or 0) / 100
    return not query.probe_offsets_ms or top_symbol_quote_count <= DAILY_QUOTES_PER_SHARD


def compute_partial(tables: dict[str, Path], query: Query, is_timed: bool) -> pa.Table:
    """Uses temporary space beside the tables' directories."""
    with tempfile.TemporaryDirectory(dir=tables["quotes"].parent) as name:
        pruned_tables = tables
        if query.probe_offsets_ms:
            pruned_tables = {**tables, "quotes": Path(name, "quotes")}
            [(_, _, columns, _)] = TIE_RULE_PATTERN.findall(query.partial_sql)
            key_names = [key_name for key_name in ("symbol", "venue") if key_name in columns]
            prune_quotes(tables, pruned_tables["quotes"], key_names, query.probe_offsets_ms)
        partial = run_timed_query(pruned_tables, Path(name), lambda reference: reference.run_query(query.partial_sql))
        timed_sql = query.partial_sql if query.is_partial_timed else query.sql
        if timed_sql == query.partial_sql and not TIE_RULE_PATTERN.search(timed_sql):
            return partial
        if is_timed:
            with suppress(*OUT_OF_SPACE_ERRORS):
                timed = run_timed_query(tables, Path(name), lambda reference: reference.run_unchanged_query(timed_sql))
                return partial.replace_schema_metadata(timed.schema.metadata)
        return partial.replace_schema_metadata()


def run_timed_query(tables: dict[str, Path], directory: Path, run_query: Callable[[Reference], pa.Table]) -> pa.Table:
    """Spills to `directory`. The stand-ins' nodes may run on the same machine, so DuckDB leaves them some space."""
    settings: dict[str, str | int] = {
        "memory_limit": f"{os.sysconf('SC_PHYS_PAGES') * os.sysconf('SC_PAGE_SIZE') // 2}B",
        "temp_directory": str(directory / "spill"),
        "max_temp_directory_size": f"{shutil.disk_usage(directory).free * 9 // 10}B",
        # More threads cost DuckDB more CPU time.
        "threads": min(4, len(os.sched_getaffinity(0))),
    }
    reference = Reference(tables, settings)
    with reference.connection:
        start = time.process_time()
        table = run_query(reference)
        return table.replace_schema_metadata({CPU_SECONDS_KEY: str(time.process_time() - start)})


def merge_partials(query: Query, partials: Sequence[pa.Table]) -> pa.Table:
    reference = Reference({}, {"threads": 4})
    reference.connection.register("partials", pa.concat_tables(partials))
    start = time.process_time()
    answer = reference.run_query(query.merge_sql)
    cpu_seconds = sum(map(get_cpu_seconds, partials)) + (time.process_time() - start if query.is_partial_timed else 0)
    return answer.replace_schema_metadata({CPU_SECONDS_KEY: str(cpu_seconds)})


def prepare_answers(directory: Path, workload: Workload, queries: Iterable[Query]) -> CachedAnswers:
    """Computes the answers that `directory` lacks on this machine, one shard of the symbols at a time."""
    answers = CachedAnswers(directory / "answers" / workload.name)
    partials: dict[Query, list[pa.Table]] = {query: [] for query in answers.list_missing_queries(queries)}
    shard_count = math.ceil(workload.quotes_per_day / DAILY_QUOTES_PER_SHARD)
    for shard_index in range(shard_count if partials else 0):
        print(f"computing {len(partials)} reference answers on shard {shard_index}/{shard_count}", flush=True)
        for query, partial in compute_partials(directory, workload, (shard_index, shard_count), list(partials)):
            partials[query].append(partial)
            if len(partials[query]) == shard_count:
                answers.write_answer(query, merge_partials(query, partials[query]))
    return answers


def check_runs(log: RunLog, get_answer: Callable[[Query], pa.Table | None]) -> list[Run]:
    """Returns the log's runs, with a wrong answer recorded as an error."""
    runs = log.read_runs()
    for query in dict.fromkeys(run.query for run in runs if run.error is None):
        expected = get_answer(query)
        if expected is None:
            continue
        ordered_columns = find_ordered_columns(query.sql, expected.column_names)
        for run in runs:
            if run.query == query and run.error is None:
                run.is_checked = True
                if get_cpu_seconds(expected) > 0:
                    run.figures["duckdb_cpu_s"] = get_cpu_seconds(expected)
                try:
                    assert_tables_equal(parquet.ParquetFile(log.get_result_path(run)).read(), expected, ordered_columns)
                except AssertionError as error:
                    run.error = f"wrong answer: {error}"
    return runs

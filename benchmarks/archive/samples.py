"""Checks a result that is too costly to recompute, on a seeded sample of its days and symbols."""

import re
import shutil
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import date
from pathlib import Path
from random import Random

import pyarrow as pa
from pyarrow import compute

from benchmarks.queries import Query
from benchmarks.workload import Workload
from harness.comparison import assert_tables_equal
from harness.dataset import TICK_TABLE_NAMES, generate_ticks
from harness.reference import Reference, find_ordered_columns

SAMPLE_COLUMNS_PATTERN = re.compile(r"^-- sample by: (date|symbol|date, symbol)$", re.MULTILINE)
SAMPLED_DAY_COUNT = 3
# Bounds the mean size of a sample of all days.
MAX_DAILY_QUOTE_COUNT = 200_000


@dataclass(frozen=True)
class Sample:
    days: list[date]
    shard_index: int
    shard_count: int
    """Of the symbols, as in `coldq generate --symbol-shard`."""


def list_sample_columns(query: Query) -> list[str]:
    match = SAMPLE_COLUMNS_PATTERN.search(query.sql)
    if match is None:
        raise ValueError(f"query {query.name} has no line that matches `{SAMPLE_COLUMNS_PATTERN.pattern}`")
    return match[1].split(", ")


def draw_sample(query: Query, result: pa.Table, workload: Workload, shard_count: int) -> Sample:
    """The sample includes a random row of `result`, since most samples of a selective query would be empty."""
    if result.num_rows == 0:
        raise AssertionError(f"the result of query {query.name} has row_count=0")
    generator, columns = Random(f"{workload.seed}/{query.name}/sample"), list_sample_columns(query)
    [row] = result.select(columns).slice(generator.randrange(result.num_rows), 1).to_pylist()
    days = workload.list_days()
    # All ticks of one real day take 10 minutes of CPU time to generate.
    if "symbol" not in columns:
        return Sample([compute.max(result["date"]).as_py()], 0, 1)
    shard_index = workload.tickers.index(row["symbol"])
    if "date" not in columns:
        shard_count = max(shard_count, workload.quotes_per_day // MAX_DAILY_QUOTE_COUNT)
        first_day = min(map(date.fromisoformat, re.findall(r"DATE '([\d-]+)'", query.sql)), default=days[0])
        return Sample([day for day in days if day >= first_day], shard_index % shard_count, shard_count)
    days = days[days.index(compute.min(result["date"]).as_py()) :]
    sampled_days = {row["date"], *generator.choices(days, k=SAMPLED_DAY_COUNT - 1)}
    return Sample(sorted(sampled_days), shard_index % shard_count, shard_count)


def generate_sample(sample: Sample, workload: Workload, directory: Path, sql: str) -> Mapping[str, Path]:
    """Keeps the quotes only if `sql` may read them: those of an active symbol's quarter have 15 GB."""
    table_names = [name for name in TICK_TABLE_NAMES if name != "quotes" or name in sql]

    for day in sample.days:
        [arguments] = workload.select_day(day).list_generate_arguments("sorted")
        generate_ticks(directory, *arguments, "--symbol-shard", f"{sample.shard_index}/{sample.shard_count}")
        if "quotes" not in table_names and sample.shard_count > 1:
            shutil.rmtree(directory / "quotes", ignore_errors=True)
    return {name: directory / name for name in table_names}


def check_sample(query: Query, result: pa.Table, workload: Workload, shard_count: int, directory: Path) -> None:
    """Raises `AssertionError` unless DuckDB agrees on a sample's ticks. Whole days stay under `directory`."""
    sample = draw_sample(query, result, workload, shard_count)
    directory /= f"{workload.name}_{sample.shard_index}_{sample.shard_count}_{sample.days[0]}"
    tables = generate_sample(sample, workload, directory, query.sql)
    settings = {"memory_limit": "5GB", "threads": "4", "temp_directory": str(directory / f"spill-{query.name}")}
    expected = Reference(tables, settings).run_query(query.sql)
    if sample.shard_count > 1:
        shutil.rmtree(directory)
    values = {"date": sample.days, "symbol": workload.tickers[sample.shard_index :: sample.shard_count]}
    for column in list_sample_columns(query):
        result, expected = (
            table.filter(compute.is_in(table[column], pa.array(values[column]))) for table in (result, expected)
        )
    assert_tables_equal(result, expected, find_ordered_columns(query.sql, expected.column_names))

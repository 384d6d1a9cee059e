"""Each engine turns a query into a function that runs it, or `None` if it has no version of that query."""

import os
import re
import tomllib
from collections.abc import Callable, Mapping
from pathlib import Path

import pyarrow as pa

from benchmarks.queries import Query
from benchmarks.writers import get_row_order
from harness.reference import Reference, quote_literal

PreparedQuery = Callable[[], pa.Table] | None


def prepare_duckdb(query: Query, directories: Mapping[str, Path], layout: str, thread_count: int) -> PreparedQuery:
    reference = Reference(directories, {"threads": thread_count})
    return lambda: reference.run_unchanged_query(query.sql)


def prepare_polars(query: Query, directories: Mapping[str, Path], layout: str, thread_count: int) -> PreparedQuery:
    # Polars reads this variable when it is first imported.
    os.environ["POLARS_MAX_THREADS"] = str(thread_count)
    from benchmarks.peers.polars_queries import PolarsQueries

    if not hasattr(PolarsQueries, f"build_{query.name}"):
        return None
    return lambda: (
        PolarsQueries(directories, get_row_order(layout) == "sorted", query).build_query().collect().to_arrow()
    )


def prepare_clickhouse(query: Query, directories: Mapping[str, Path], layout: str, thread_count: int) -> PreparedQuery:
    import chdb

    sql = re.sub(r"--.*|/\*.*?\*/", "", query.sql).strip().removesuffix(";")
    for pattern, replacement in tomllib.loads(Path(__file__).with_name("clickhouse.toml").read_text())["replacements"]:
        sql = re.sub(pattern, replacement, sql)
    for name, directory in directories.items():
        pattern = quote_literal(f"{directory}/{'' if any(directory.glob('*.parquet')) else '*/'}*.parquet")
        sql = f"file({pattern})".join(re.split(rf"(?<=FROM |JOIN ){name}\b", sql))
    sql += f" SETTINGS max_threads = {thread_count}, join_use_nulls = 1, session_timezone = 'UTC'"
    return lambda: chdb.query(sql, "ArrowTable")


ENGINES = {"duckdb": prepare_duckdb, "polars": prepare_polars, "clickhouse": prepare_clickhouse}

"""Rewrites the generator's files as other programs write them. A layout is a row order and, optionally, a writer.

Both writers keep the row order, store `date` as a column, and name the files so that rows of equal symbol and time
keep their dataset order, on which ASOF ties depend.
"""

from collections.abc import Callable
from datetime import date
from pathlib import Path

import duckdb
import pyarrow as pa
from pyarrow import parquet, types

from harness.dataset import LAYOUTS as ROW_ORDERS
from harness.reference import quote_literal


def get_row_order(layout: str) -> str:
    return layout.partition("-")[0]


def has_instrument_ids(layout: str) -> bool:
    """Such a layout also has DOUBLE prices, so its answers differ from the other layouts'."""
    return layout.endswith("-duckdb")


def get_reference_layout(layout: str) -> str:
    """Returns the layout from which the answers of `layout` are computed."""
    return "sorted-duckdb" if has_instrument_ids(layout) else "sorted"


def write_with_pyarrow(source: Path, target: Path, day: date | None, _symbols_path: Path) -> None:
    """Writes each batch as it comes, like a feed recorder: row groups of 65,536 rows. Prices are DECIMAL(18, 4)."""
    file = parquet.ParquetFile(source)
    source_schema = pa.schema(
        (field.name, pa.decimal128(18, 4) if types.is_decimal(field.type) else field.type)
        for field in file.schema_arrow
    )
    schema = source_schema.append(pa.field("date", pa.date32())) if day else source_schema
    with parquet.ParquetWriter(target, schema, write_page_index=False) as writer:
        for batch in file.iter_batches(use_threads=False):
            batch = batch.cast(source_schema)
            writer.write_batch(batch.append_column("date", pa.repeat(day, len(batch))) if day else batch)


def write_with_duckdb(source: Path, target: Path, day: date | None, symbols_path: Path) -> None:
    """Uses the defaults of COPY. Prices are DOUBLE, and `symbol` is the ticker's alphabetical rank, from 1."""
    prices = [field.name for field in parquet.read_schema(source) if types.is_decimal(field.type)]
    replacements = [
        "enum_code(symbol::ticker)::INTEGER + 1 AS symbol",
        *(f"{name}::DOUBLE AS {name}" for name in prices),
    ]
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute(f"""
            SET enable_progress_bar = false;
            CREATE TYPE ticker AS ENUM (SELECT symbol FROM {quote_literal(str(symbols_path))} ORDER BY symbol);
            COPY (
                SELECT * REPLACE ({", ".join(replacements)}) {f", DATE '{day}' AS date" if day else ""}
                FROM read_parquet({quote_literal(str(source))}, hive_partitioning = false)
            ) TO {quote_literal(str(target))} (FORMAT parquet)""")


WRITERS: dict[str, Callable[[Path, Path, date | None, Path], None]] = {
    "pyarrow": write_with_pyarrow,
    "duckdb": write_with_duckdb,
}
LAYOUTS = (*ROW_ORDERS, *(f"{row_order}-{writer}" for writer in WRITERS for row_order in ROW_ORDERS))


def rewrite_file(layout: str, directory: Path, path: Path, symbols_path: Path) -> str:
    """Converts the generated file at `path` in place. Returns its name in `layout`, relative to `directory`."""
    row_order, _, writer = layout.partition("-")
    name = str(path.relative_to(directory))
    if not writer:
        return name
    day = None
    if path.parent.name.startswith("date="):
        day, table = date.fromisoformat(path.parent.name.removeprefix("date=")), path.parent.parent.name
        venue, _, suffix = path.name.partition("-")
        name = f"{table}/{venue}/{day}-{suffix}" if row_order == "arrival" else f"{table}/{day}-{suffix}"
    WRITERS[writer](path, path.with_suffix(".tmp"), day, symbols_path)
    path.with_suffix(".tmp").replace(path)
    return name

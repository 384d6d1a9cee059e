"""The single-machine reference: DuckDB over local copies of the tables.

DuckDB breaks ASOF ties arbitrarily, while coldq takes the last tied row in dataset order (the first in a forward
join). A comment after the right table's name makes the reference keep only that row. coldq ignores the comment.

    FROM trades t ASOF JOIN quotes /* keep last per symbol, ts */ q ON t.symbol = q.symbol AND t.ts >= q.ts

The columns are the join's keys, then its time. Further keys with one value per tie, such as `date`, let DuckDB
filter before it deduplicates. A filter on other columns must be repeated: `/* keep first per ts where bid > 0 */`.
"""

import json
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa

TIE_RULE_PATTERN = re.compile(r"(\w+)\s*/\* keep (first|last) per (.+?)(?: where (.+?))? \*/", re.DOTALL)
# In DuckDB 2.0.1 this rewrite can drop rows from a windowed aggregate under a filter on a Hive partition column.
DISABLE_UNSOUND_OPTIMIZERS = "SET disabled_optimizers = 'window_self_join'"


class Reference:
    def __init__(self, table_directories: Mapping[str, Path], settings: Mapping[str, str | int] | None = None) -> None:
        """Defines a view over the Parquet files under each directory. `settings` configure DuckDB."""
        self.connection = duckdb.connect(config={"autoinstall_known_extensions": False, **(settings or {})})
        self.connection.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
        self.connection.execute(DISABLE_UNSOUND_OPTIMIZERS)
        self._table_directories = table_directories
        for name, directory in table_directories.items():
            pattern = quote_literal(f"{directory}/**/*.parquet")
            self.connection.execute(f'CREATE VIEW "{name}" AS FROM read_parquet({pattern}, union_by_name = true)')

    def run_query(self, sql: str) -> pa.Table:
        return self.connection.sql(TIE_RULE_PATTERN.sub(self._expand_tie_rule, sql)).to_arrow_table()

    def run_unchanged_query(self, sql: str) -> pa.Table:
        """Runs `sql` as DuckDB's users would, for timing: without the tie rule, and with all optimizers."""
        self.connection.execute("RESET disabled_optimizers")
        try:
            return self.connection.sql(sql).to_arrow_table()
        finally:
            self.connection.execute(DISABLE_UNSOUND_OPTIMIZERS)

    def _expand_tie_rule(self, match: re.Match[str]) -> str:
        table_name, kept_row, columns, condition = match.groups()
        keys, _, time = columns.rpartition(",")
        paths = sorted(map(str, self._table_directories[table_name].rglob("*.parquet")))
        neighbor = "lead" if kept_row == "last" else "lag"
        return f"""(
            SELECT * FROM read_parquet([{", ".join(map(quote_literal, paths))}], union_by_name = true)
            WHERE {condition or "true"}
            QUALIFY {time} IS DISTINCT FROM {neighbor}({time}) OVER (
                {keys and f"PARTITION BY {keys}"} ORDER BY {time}, file_index, file_row_number
            )
        )"""


def quote_literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def find_ordered_columns(sql: str, column_names: list[str]) -> list[int]:
    """Returns the indexes of the result columns whose sequence of values the outermost ORDER BY fixes.

    If a sort key is not a result column, that is all columns, and the query must leave no ties. The same holds for a
    PIVOT without an IN list, which DuckDB expands to several statements and cannot serialize.
    """
    with duckdb.cursor() as connection:
        [(text,)] = connection.execute("SELECT json_serialize_sql(?)", [sql]).fetchall()
    parsed = json.loads(text)
    if parsed["error"] and re.search(r"\bPIVOT\b.*\bORDER BY\b", sql, re.DOTALL | re.IGNORECASE):
        return list(range(len(column_names)))
    if parsed["error"]:
        raise ValueError(f"cannot find the ORDER BY of the query: {parsed['error_message']}")
    modifiers = parsed["statements"][-1]["node"]["modifiers"]
    keys = [order["expression"] for modifier in modifiers for order in modifier.get("orders", [])]
    indexes = [index for key in keys if (index := _find_column_index(key, column_names)) is not None]
    return indexes if len(indexes) == len(keys) else list(range(len(column_names)))


def _find_column_index(expression: dict[str, Any], column_names: list[str]) -> int | None:
    if expression["class"] == "CONSTANT" and expression["literal"]["kind"] == "INTEGER":
        return int(expression["literal"]["text"]) - 1
    if expression["class"] == "COLUMN_REF":
        name = expression["column_names"][-1].lower()
        indexes = [index for index, column_name in enumerate(column_names) if column_name.lower() == name]
        return indexes[0] if len(indexes) == 1 else None
    return None

"""What the generators know about the SQL that they have written."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, replace

# `float` values are exact, and so are their sums. `approximate` values depend on the order of operations, so they
# are only passed on to the result: never compared, grouped or sorted. The same holds for a `list`.
EXACT_KINDS = ("integer", "decimal", "float", "string", "timestamp", "date", "boolean", "wide", "array", "struct")
NUMBER_KINDS = ("integer", "decimal", "float")
# Starts the name of a column that only the reference has, and that numbers the rows of a subquery.
POSITION_PREFIX = "position"
COLUMN_KINDS = {
    "id": "integer",
    "ts": "timestamp",
    "symbol": "string",
    "venue": "string",
    "account": "integer",
    "price": "decimal",
    "size": "integer",
    "ratio": "float",
    "is_buy": "boolean",
    "note": "string",
    "token": "wide",
    "levels": "array",
    "origin": "struct",
    "date": "date",
    "rowid": "integer",
}


@dataclass(frozen=True)
class Value:
    sql: str
    kind: str
    origin: str | None = None
    """The table column whose values this holds, if any."""


@dataclass(frozen=True)
class Relation:
    """A query, or an item of a FROM clause."""

    sql: str
    columns: Sequence[Value]
    row_count: float
    """An estimate, which keeps joins small."""
    unique_key: Sequence[Value] | None = None
    """Columns in which no two rows agree. Functions that depend on row order need it to break ties."""
    table_name: str | None = None
    """Set if the relation is an unfiltered table."""
    row_order: Sequence[str] | None = None
    """The sort keys that give the reference coldq's row order. Each starts with a column's name."""

    def list_exact_columns(self) -> list[Value]:
        return [column for column in self.columns if column.kind in EXACT_KINDS]

    def find_column(self, origin: str) -> Value | None:
        return next((column for column in self.columns if column.origin == origin), None)

    def with_alias(self, source_sql: str, alias: str) -> "Relation":
        """Returns the FROM item `source_sql alias`, which has the rows of this query."""

        def qualify_columns(columns: Sequence[Value]) -> list[Value]:
            return [replace(column, sql=f"{alias}.{column.sql}") for column in columns]

        unique_key = None if self.unique_key is None else qualify_columns(self.unique_key)
        row_order = None if self.row_order is None else [f"{alias}.{key}" for key in self.row_order]
        columns = qualify_columns(self.columns)
        return replace(self, sql=f"{source_sql} {alias}", columns=columns, unique_key=unique_key, row_order=row_order)

    def format_order_clause(self, ordering: str = "") -> str:
        """Returns `ORDER BY ordering`, to which only the reference appends the keys of the row order."""
        keys = ", ".join(self.row_order or ())
        if ordering:
            return f"ORDER BY {ordering}{mark_reference_sql(f', {keys}')}"
        return mark_reference_sql(f"ORDER BY {keys}")


def mark_reference_sql(sql: str) -> str:
    """Returns a comment that the reference replaces by `sql`."""
    return f" /* reference: {sql} */ "


def mark_alternatives(sql: str, reference_sql: str) -> str:
    """Returns `sql`, which the reference replaces by `reference_sql`."""
    return f"/* coldq */ {sql} /* end */{mark_reference_sql(reference_sql)}"


def expand_reference_sql(sql: str) -> str:
    sql = re.sub(r"/\* coldq \*/.*?/\* end \*/", "", sql, flags=re.DOTALL)
    return re.sub(r"/\* reference: (.*?) \*/", r"\1", sql, flags=re.DOTALL)


def join_sql(values: Sequence[Value]) -> str:
    return ", ".join(value.sql for value in values)

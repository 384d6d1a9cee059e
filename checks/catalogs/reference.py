"""Runs statements in DuckDB, on given contents of the shared catalog `memory` and the attached catalog `mine`."""

import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

import duckdb

from harness.reference import DISABLE_UNSOUND_OPTIMIZERS

CATALOG_NAMES = ["memory", "mine"]
COLUMNS = "(day DATE, id BIGINT)"
"""Of every table and view."""

Rows = list[tuple[str, int]]


@dataclass(frozen=True)
class Contents:
    """One version of a catalog."""

    tables: Mapping[str, Rows] = field(default_factory=dict)
    views: Mapping[str, str] = field(default_factory=dict)
    """The query of each. No view reads one whose name sorts after its own."""


def format_values(rows: Rows) -> str:
    return "VALUES " + ", ".join(f"(DATE '{day}', {row_id})" for day, row_id in rows)


def open_database(catalogs: Mapping[str, Contents]) -> duckdb.DuckDBPyConnection:
    connection = duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False})
    connection.execute(f"{DISABLE_UNSOUND_OPTIMIZERS}; ATTACH ':memory:' AS mine")
    for catalog, contents in catalogs.items():
        for name, rows in contents.tables.items():
            connection.execute(f"CREATE TABLE {catalog}.{name} {COLUMNS}")
            if rows:
                connection.execute(f"INSERT INTO {catalog}.{name} {format_values(rows)}")
    views = [(name, catalog, query) for catalog, contents in catalogs.items() for name, query in contents.views.items()]
    for name, catalog, query in sorted(views):
        connection.execute(f"CREATE VIEW {catalog}.{name} AS {query}")
    return connection


def read_rows(connection: duckdb.DuckDBPyConnection, relation: str) -> Rows:
    return sorted(connection.execute(f"SELECT day::VARCHAR, id FROM {relation}").fetchall())


def read_relations(catalogs: Mapping[str, Contents]) -> dict[str, Rows]:
    """Returns the rows of each table and view by its qualified name."""
    names = [f"{catalog}.{name}" for catalog, value in catalogs.items() for name in [*value.tables, *value.views]]
    with open_database(catalogs) as connection:
        return {name: read_rows(connection, name) for name in names}


def run_statements(catalogs: Mapping[str, Contents], catalog: str, statements: Iterable[str]) -> Contents | None:
    """Returns the new contents of `catalog`, or `None` if a statement fails. A materialized view is a plain one."""
    views = dict(catalogs[catalog].views)
    with open_database(catalogs) as connection:
        for statement in statements:
            sql = statement.replace("MATERIALIZED ", "").replace("PARTITION BY day ", "")
            try:
                connection.execute(sql)
            except duckdb.Error:
                return None
            if sql == "ROLLBACK":
                return catalogs[catalog]
            if definition := re.fullmatch(r"CREATE OR REPLACE VIEW (?:\w+\.)*(\w+) AS (.*)", sql):
                views[definition[1]] = definition[2]
        names = connection.execute("SELECT table_name FROM duckdb_tables() WHERE database_name = ?", [catalog])
        return Contents({name: read_rows(connection, f"{catalog}.{name}") for (name,) in names.fetchall()}, views)

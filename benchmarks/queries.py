"""The benchmark's queries: one SQL file each, in the directory of its class."""

import re
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from fnmatch import fnmatch
from pathlib import Path
from string import Template
from typing import Any

from benchmarks.writers import get_reference_layout

QUERY_CLASSES = ("lookup", "scan", "join", "shuffle", "study")
ANALYSIS_CLASS = "analysis"
HELD_OUT_CLASS = "held_out"
CONCATENATION_SQL = "FROM partials ORDER BY ALL"
BENCHMARKS_DIRECTORY = Path(__file__).parent


@dataclass(frozen=True)
class Query:
    name: str
    query_class: str
    sql: str
    partial_sql: str
    """Runs on each shard of the data when the reference is computed in parts."""
    merge_sql: str
    """Turns the table `partials` into the answer."""
    parameters: Mapping[str, str] = field(default_factory=dict, compare=False)
    is_partial_timed: bool = False
    """Whether DuckDB's CPU time is that of `partial_sql` and `merge_sql`, because `sql` does other work on a shard."""
    probe_offsets_ms: Sequence[int] = field(default=(), compare=False)
    """If set, the query reads quotes only through ASOF joins, at these offsets from trades or at whole seconds."""
    reference_layout: str = "sorted"
    """The files from which the answer is computed."""

    def bind(self, parameters: Mapping[str, str], layout: str = "sorted") -> "Query":
        """Replaces each `$name` in the texts."""
        sql, partial_sql = (Template(text).substitute(parameters) for text in (self.sql, self.partial_sql))
        return replace(
            self, sql=sql, partial_sql=partial_sql, parameters=parameters, reference_layout=get_reference_layout(layout)
        )

    def list_parameter_names(self) -> list[str]:
        return Template(self.sql).get_identifiers()


def create_query(name: str, query_class: str, sql: str, rule: Mapping[str, Any]) -> Query:
    """`rule` is the query's entry in shard_merges.toml."""
    partial_sql, merge_sql = rule.get("partial", sql), rule.get("merge", CONCATENATION_SQL)
    if keys := rule.get("sum_by"):
        merge_sql = f"SELECT {keys}, sum(COLUMNS(* EXCLUDE ({keys}))) FROM partials GROUP BY {keys} ORDER BY {keys}"
    if table := rule.get("split_after"):
        match = re.search(rf"\b{table} AS \($.*?^\)", sql, re.DOTALL | re.MULTILINE)
        if match is None:
            raise ValueError(f"query {name} has no multi-line WITH table that matches split_after={table}")
        partial_sql = f"{sql[: match.end()]} FROM {table}"
        merge_sql = f"WITH {table} AS (FROM partials){sql[match.end() :]}"
    is_partial_timed = rule.get("is_partial_timed", bool(table))
    return Query(name, query_class, sql, partial_sql, merge_sql, {}, is_partial_timed, rule.get("probe_offsets_ms", ()))


def load_queries(patterns: Sequence[str] = ("*",), classes: Sequence[str] = QUERY_CLASSES) -> list[Query]:
    """Returns the queries of `classes` whose name or class matches one of the shell-style `patterns`."""
    rules: dict[str, Any] = {}
    for path in BENCHMARKS_DIRECTORY.rglob("shard_merges.toml"):
        rules |= tomllib.loads(path.read_text())
    queries = [
        create_query(path.stem, query_class, path.read_text(), rules.get(path.stem, {}))
        for query_class in classes
        for path in sorted((BENCHMARKS_DIRECTORY / "queries" / query_class).glob("*.sql"))
    ]

    def is_match(query: Query, pattern: str) -> bool:
        return fnmatch(query.name, pattern) or query.query_class == pattern

    for pattern in patterns:
        if not any(is_match(query, pattern) for query in queries):
            raise ValueError(f"no query or class matches `{pattern}`")
    return [query for query in queries if any(is_match(query, pattern) for pattern in patterns)]

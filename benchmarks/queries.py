"""The benchmark's queries: one SQL file each, in the directory of its class."""

import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from fnmatch import fnmatch
from pathlib import Path
from string import Template

QUERY_CLASSES = ("lookup", "scan", "join", "shuffle")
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

    def bind(self, parameters: Mapping[str, str]) -> "Query":
        """Replaces each `$name` in the texts."""
        sql, partial_sql = (Template(text).substitute(parameters) for text in (self.sql, self.partial_sql))
        return replace(self, sql=sql, partial_sql=partial_sql, parameters=parameters)

    def list_parameter_names(self) -> list[str]:
        return Template(self.sql).get_identifiers()


def load_queries(patterns: Sequence[str] = ("*",)) -> list[Query]:
    """Returns the queries whose name or class matches one of the shell-style `patterns`."""
    merges = tomllib.loads((BENCHMARKS_DIRECTORY / "shard_merges.toml").read_text())
    queries = []
    for query_class in QUERY_CLASSES:
        for path in sorted((BENCHMARKS_DIRECTORY / "queries" / query_class).glob("*.sql")):
            sql, merge = path.read_text(), merges.get(path.stem, {})
            merge_sql = merge.get("merge", "FROM partials ORDER BY ALL")
            queries.append(Query(path.stem, query_class, sql, merge.get("partial", sql), merge_sql))

    def is_match(query: Query, pattern: str) -> bool:
        return fnmatch(query.name, pattern) or query.query_class == pattern

    for pattern in patterns:
        if not any(is_match(query, pattern) for query in queries):
            raise ValueError(f"no query or class matches `{pattern}`")
    return [query for query in queries if any(is_match(query, pattern) for pattern in patterns)]

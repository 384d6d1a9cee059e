"""The queries of the run at the largest scale. Each can be answered one day and one shard of the symbols at a time."""

import tomllib
from argparse import Namespace
from collections.abc import Sequence
from dataclasses import replace
from datetime import date
from pathlib import Path

from benchmarks import suite
from benchmarks.queries import Query, create_query
from benchmarks.workload import Workload

LAYOUT = "sorted"
DEFINITIONS = tomllib.loads(Path(__file__).with_name("scale.toml").read_text())


def get_history_symbol_index(workload: Workload) -> int:
    return workload.symbol_count // 10


def get_definition_name(query: Query) -> str:
    return query.name.partition("-")[0]


def bind_definition(workload: Workload, query_class: str, name: str, days: Sequence[date]) -> Query:
    definition = DEFINITIONS[query_class][name]
    symbol = workload.tickers[get_history_symbol_index(workload)]
    parameters = {"first_day": str(days[0]), "last_day": str(days[-1]), "symbol": symbol}
    query = create_query(name, query_class, definition["sql"], definition).bind(parameters)
    return replace(query, name=f"{name}-{len(days)}_days")


def list_queries(workload: Workload, query_class: str) -> list[Query]:
    days = workload.list_days()
    return [
        bind_definition(workload, query_class, name, days[-day_count:])
        for name, definition in DEFINITIONS[query_class].items()
        for day_count in definition.get("day_counts", [len(days)])
    ]


def draw_analyst_queries(options: Namespace, workload: Workload, _round_index: int, layout: str) -> list[Query]:
    """Returns those of the analysts' queries that read one day, all on the last day."""
    queries = suite.draw_analyst_queries(options, workload.select_day(workload.list_days()[-1]), 0, layout)
    single_day_names = {query.name for query in suite.select_queries(options) if "day" in query.list_parameter_names()}
    return [query for query in queries if query.query_class == "lookup" or query.name in single_day_names]


def split_by_day(workload: Workload, query: Query) -> dict[date, Query]:
    """Returns the queries of single days whose answers merge into that of `query`."""
    if query.query_class not in DEFINITIONS:
        return {date.fromisoformat(query.parameters["day"]): query}
    return {
        day: bind_definition(workload, query.query_class, get_definition_name(query), [day])
        for day in workload.list_days()
        if query.parameters["first_day"] <= str(day) <= query.parameters["last_day"]
    }

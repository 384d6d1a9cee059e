"""Random aggregates over band joins, as grouped joins, lateral joins and correlated subqueries."""

from dataclasses import dataclass, replace

from differential.expressions import ExpressionGenerator
from differential.functions import draw_aggregate
from differential.joins import combine_scopes, draw_band, draw_pair
from differential.relations import Relation, Value, join_sql

# A query with one of these lists its pairs.
COLLECTING_WORDS = ("DISTINCT", "quantile", "median", "string_agg", "list(", "mode(")
# The reference compares every pair of rows with equal keys.
MAX_UNKEYED_PAIR_COUNT = 5_000_000


@dataclass(frozen=True)
class BandSelect:
    items: list[Value]
    clauses: str
    unique_key: list[Value] | None


def _draw_mergeable_aggregate(generator: ExpressionGenerator, scope: Relation) -> Value:
    while True:
        call = draw_aggregate(generator, scope)
        if call.kind != "list" and not any(word in call.sql for word in COLLECTING_WORDS):
            return call


def _draw_condition(generator: ExpressionGenerator, left: Relation, right: Relation) -> str:
    choices: list[tuple[str, ...]] = [*[("symbol",)] * 5, ("symbol", "date"), ("venue", "symbol"), ("account",)]
    choices += [()] * 2 * (left.row_count * right.row_count <= MAX_UNKEYED_PAIR_COUNT)
    pairs = [draw_pair(generator, left, right, origin) for origin in generator.random.choice(choices)]
    conditions = [*(f"{first.sql} = {second.sql}" for first, second in pairs), draw_band(generator, left, right)]
    return " AND ".join(conditions + [generator.draw_predicate(right)] * generator.draw_flag(0.2))


def draw_band_select(generator: ExpressionGenerator, left: Relation, right: Relation) -> BandSelect:
    """Aggregates the rows of the table `right` around each row of `left`."""
    random = generator.random
    condition = _draw_condition(generator, left, right)
    form = random.choice(("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "LEFT JOIN", "lateral", "subquery"))
    call_count = random.randint(1, 4)
    if form.endswith("JOIN"):
        pairs = combine_scopes(left, right)
        scopes = [replace(pairs, columns=side.columns) for side in (right, left, pairs)]
        calls = [
            _draw_mergeable_aggregate(generator, scope) for scope in random.choices(scopes, (20, 3, 1), k=call_count)
        ]
        origins = random.choice((("id", "symbol", "ts"), ("symbol", "ts"), ("id",), ("symbol",), ("venue",), ()))
        keys = [key for origin in origins if (key := left.find_column(origin))]
        clauses = f"FROM {left.sql} {form} {right.sql} ON {condition}" + f" GROUP BY {join_sql(keys)}" * bool(keys)
        return BandSelect([*keys, *calls], clauses, keys)
    calls = [_draw_mergeable_aggregate(generator, right) for _ in range(call_count)]
    columns = [generator.draw_column(left)]
    if form == "subquery":
        values = [Value(f"(SELECT {call.sql} FROM {right.sql} WHERE {condition})", call.kind) for call in calls[:2]]
        return BandSelect([*columns, *values], f"FROM {left.sql}", None)
    select_list = ", ".join(f"{call.sql} AS band{index}" for index, call in enumerate(calls))
    values = [Value(f"band{index}", call.kind) for index, call in enumerate(calls)]
    clauses = f"FROM {left.sql}, LATERAL (SELECT {select_list} FROM {right.sql} WHERE {condition})"
    return BandSelect([*columns, *values], clauses, None)

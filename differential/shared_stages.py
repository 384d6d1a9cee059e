"""Random inputs whose operators can share a stage: chains of ASOF joins, and windows above a table's own groups."""

from collections.abc import Sequence
from dataclasses import replace

from differential.expressions import ExpressionGenerator
from differential.joins import combine_scopes, draw_asof_join
from differential.relations import Relation


def draw_asof_chain(generator: ExpressionGenerator, left: Relation, rights: Sequence[Relation]) -> Relation:
    """Joins each of `rights` at the symbol and time of `left`, with its own direction, filter and further keys."""
    for right in rights:
        left = draw_asof_join(generator, left, [right], is_chained=True)
    return left


def join_own_groups(generator: ExpressionGenerator, table: Relation, groups: Relation) -> Relation:
    """`groups` has at most one row for each symbol, in its first column."""
    symbol = table.find_column("symbol")
    assert symbol is not None
    kind = generator.random.choice(("", "LEFT "))
    return replace(
        combine_scopes(table, groups),
        sql=f"{table.sql} {kind}JOIN {groups.sql} ON {symbol.sql} = {groups.columns[0].sql}",
        row_count=table.row_count,
        unique_key=table.unique_key,
    )

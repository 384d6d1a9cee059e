"""Random queries with one right answer, composed of selects, joins, subqueries and set operations."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from itertools import count
from random import Random

from differential.band_aggregates import draw_band_select
from differential.expressions import COMPARISONS, ExpressionGenerator
from differential.functions import draw_aggregate, draw_holistic_aggregate, draw_window_calls
from differential.joins import (
    MAX_NESTED_LOOP_PAIR_COUNT,
    combine_scopes,
    draw_asof_join,
    draw_join,
    draw_join_condition,
    draw_pair,
)
from differential.relations import (
    COLUMN_KINDS,
    EXACT_KINDS,
    NUMBER_KINDS,
    POSITION_PREFIX,
    Relation,
    Value,
    join_sql,
    mark_reference_sql,
)
from differential.shared_stages import draw_asof_chain, join_own_groups
from differential.tables import Domain

SET_OPERATORS = ("UNION ALL", "UNION ALL", "UNION", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL")


class QueryGenerator(ExpressionGenerator):
    """Generates one query."""

    def __init__(self, random: Random, domain: Domain, row_counts: Mapping[str, int]) -> None:
        super().__init__(random, domain)
        self.subqueries: list[str] = []
        """Every uncorrelated query so far, with the WITH clause that it needs. The shrinker tries each."""
        self.observes_group_order = self.draw_flag(0.08)
        """If set, the answer may depend on the order of groups, which is stable but which the reference cannot know."""
        self._row_counts = row_counts
        self._common_tables: dict[str, Relation] = {}
        self._name_indexes = count(1)
        self._outer_scope: Relation | None = None

    def draw_statement(self) -> str:
        depth = self.random.choice((0, 0, 0, 0, 1) if self.is_plain else (0, 0, 1, 1, 2))
        query = self._draw_query(max(depth, self.observes_group_order))
        keys = query.list_exact_columns()
        if keys and query.row_order is not None and self.draw_flag(0.06):
            return self._add_with_clause(self._repeat_column_name(query))
        if keys and self.draw_flag(0.25):
            ordering = self.draw_ordering(self.random.sample(keys, self.random.randint(1, min(3, len(keys)))))
            clause = f"ORDER BY {ordering}" if query.row_order is None else query.format_order_clause(ordering)
            return self._add_with_clause(f"SELECT * FROM ({query.sql}) {clause}")
        return self._add_with_clause(query.sql)

    def _repeat_column_name(self, query: Relation) -> str:
        """Sorts by a name that both an alias and a column of `*` have."""
        name = self.draw_column(query).sql
        items = self.random.sample(("*", f"{self.draw_value(query).sql} AS {name}"), 2)
        scope = query.with_alias(f"({query.sql})", self._create_name("t"))
        return f"SELECT * FROM (SELECT {', '.join(items)} FROM {scope.sql} {scope.format_order_clause(name)} LIMIT 5)"

    def _create_name(self, prefix: str) -> str:
        return f"{prefix}{next(self._name_indexes)}"

    def _add_with_clause(self, sql: str) -> str:
        definitions = ", ".join(f"{name} AS ({query.sql})" for name, query in self._common_tables.items())
        return f"WITH {definitions} {sql}" if definitions else sql

    def _draw_table(self, name: str | None = None) -> Relation:
        name = name or self.random.choice(("quotes", "quotes", "trades", "trades", "orders"))
        columns = [Value(column_name, kind, column_name) for column_name, kind in COLUMN_KINDS.items()]
        table = Relation(name, columns, self._row_counts[name], columns[:1], name, ["rowid"])
        return table.with_alias(name, self._create_name("t"))

    def _draw_input(self, depth: int, table_name: str | None = None) -> Relation:
        """Returns a table, a subquery or a WITH table, under a new alias."""
        if depth <= 0 or self.draw_flag(0.3):
            return self._draw_table(table_name)
        if self._common_tables and self.draw_flag(0.6):
            name, query = self.random.choice(list(self._common_tables.items()))
            return query.with_alias(name, self._create_name("t"))
        query = self._draw_constant_rows() if self.draw_flag(0.06) else self._draw_query(depth - 1, is_nested=True)
        source = f"({query.sql})"
        if self._outer_scope is None and self.draw_flag(0.35):
            source = self._create_name("w")
            self._common_tables[source] = query
        return query.with_alias(source, self._create_name("t"))

    def _draw_constant_rows(self) -> Relation:
        """Returns a grid of times and symbols, as a query that samples quotes at fixed times has."""
        time = Value(f"{self.draw_literal('timestamp')} + {self.draw_interval()} * n", "timestamp", "ts")
        symbols = ", ".join(f"({self.draw_literal('string', 'symbol')})" for _ in range(3))
        items = [Value("n", "integer", "account"), time, Value("name", "string", "symbol")]
        return self._create_select(items, f"FROM range(-2, 8) r(n), (VALUES {symbols}, (NULL)) v(name)", 40, None)

    def _draw_from_clause(self, depth: int) -> Relation:
        random = self.random
        shape = random.choices(
            ("input", "join", "asof", "lateral", "sorted join", "cells", "chain", "groups"), (10, 6, 5, 1, 1, 2, 1, 1)
        )[0]
        if shape == "chain":
            rights = [self._draw_table() for _ in range(random.choice((2, 2, 3)))]
            return draw_asof_chain(self, self._draw_table("trades"), rights)
        if shape == "groups":
            return self._draw_window_above_groups()
        if shape == "cells":
            left, right = self._draw_bars(), self._draw_table()
            return random.choice((left, draw_join(self, left, right), draw_asof_join(self, left, [right])))
        if shape == "sorted join":
            return draw_join(self, self._draw_small_input(), self._draw_small_input())
        if shape == "input":
            return self._draw_input(depth)
        if shape == "lateral":
            return self._draw_lateral_join(self._draw_input(depth))
        if shape == "asof":
            left = self._draw_input(depth, random.choice(("trades", "trades", "trades", "orders", "quotes")))
            right = self._draw_input(depth - 1, random.choice(("quotes", "quotes", "quotes", "trades", None)))
            if left.table_name and self.draw_flag(0.3):
                left = self._restrict_times(left)
            elif self.draw_flag(0.2):
                left = self._draw_small_input()
            if self.draw_flag(0.1):
                right = self._draw_bars()
            horizon_count = random.choice((0, 0, 0, 1, 2)) if right.table_name else 0
            relation = draw_asof_join(
                self, left, [right, *(self._draw_table(right.table_name) for _ in range(horizon_count))]
            )
        elif self.draw_flag(0.25):
            left, right = random.sample((self._draw_small_input(), self._draw_input(depth, "quotes")), 2)
            relation = draw_join(self, left, right)
        else:
            left = self._draw_input(depth)
            relation = draw_join(self, left, self._draw_input(depth, left.table_name if self.draw_flag(0.15) else None))
        while self.draw_flag(0.15):
            right = self._draw_input(depth - 1)
            relation = (
                draw_asof_join(self, relation, [right]) if self.draw_flag(0.3) else draw_join(self, relation, right)
            )
        # The first column of each origin is the one that later keys use.
        return replace(relation, columns=random.sample(relation.columns, len(relation.columns)))

    def _draw_small_input(self) -> Relation:
        """Returns the top rows of a table. They are sorted, and their keys and times can prune a join's other input."""
        table = self._draw_table()
        query = self._add_limit(self._select_rows(table, self._draw_columns(table), f"FROM {table.sql}"))
        return query.with_alias(f"({query.sql})", self._create_name("t"))

    def _draw_float_correlation(self) -> Relation:
        """Returns a subquery that is correlated by a float aggregate, whose last bits differ between evaluations."""
        table, inner = self._draw_table(), self._draw_table()
        key, inner_key = draw_pair(self, table, inner, self.random.choice(("symbol", "venue", "account")))
        mean = Value(f"avg(sqrt(abs({self.draw_column(table, NUMBER_KINDS).sql}) + 0.123456789))", "approximate")
        groups = self._create_select([key, mean], f"FROM {table.sql} GROUP BY ALL", 200, [key])
        outer = groups.with_alias(f"({groups.sql})", self._create_name("t"))
        outer_key, outer_mean = outer.columns
        number, aggregate = self.draw_column(inner, NUMBER_KINDS), draw_aggregate(self, inner)
        condition = f"{inner_key.sql} = {outer_key.sql} AND {number.sql} {self.random.choice('<>')} {outer_mean.sql}"
        scalar = Value(f"(SELECT {aggregate.sql} FROM {inner.sql} WHERE {condition})", aggregate.kind)
        return self._select_rows(outer, [*outer.columns, scalar], f"FROM {outer.sql}")

    def _draw_band_aggregation(self, depth: int) -> Relation:
        left = self._draw_small_input() if self.draw_flag(0.1) else self._draw_input(depth)
        select = draw_band_select(self, left, self._draw_table())
        return self._create_select(select.items, select.clauses, left.row_count, select.unique_key)

    def _draw_bars(self) -> Relation:
        """Returns aggregates or windows by symbol and time, which can run in the cells of the operator above."""
        table = self._draw_table()
        symbol, time = (next(column for column in table.columns if column.origin == name) for name in ("symbol", "ts"))
        bucket = replace(time, sql=f"time_bucket({self.draw_interval()}, {time.sql})")
        keys = [symbol, self.random.choice((time, bucket))]
        if self.draw_flag(0.4):
            query = self._select_rows(table, [*keys, *draw_window_calls(self, table, keys)], f"FROM {table.sql}")
        else:
            clauses = f"FROM {table.sql} GROUP BY {join_sql(keys)}"
            query = self._create_select([*keys, draw_aggregate(self, table)], clauses, table.row_count, keys)
        return query.with_alias(f"({query.sql})", self._create_name("t"))

    def _draw_window_above_groups(self) -> Relation:
        """Returns windows by symbol over an aggregate's groups, or over a table that is joined to them."""
        table, is_joined = self._draw_table(), self.draw_flag(0.5)
        origins = ("symbol",) if is_joined else ("symbol", self.random.choice(("venue", "date", "size")))
        keys = [next(column for column in table.columns if column.origin == name) for name in origins]
        clauses = f"FROM {table.sql} GROUP BY {join_sql(keys)}"
        groups = self._create_select([*keys, draw_aggregate(self, table)], clauses, table.row_count, keys)
        scope = groups.with_alias(f"({groups.sql})", self._create_name("t"))
        if is_joined:
            scope = join_own_groups(self, self._draw_table(), scope)
        symbol = next(column for column in scope.columns if column.origin == "symbol")
        items = list(dict.fromkeys([*self._draw_columns(scope), *draw_window_calls(self, scope, [symbol])]))
        query = self._select_rows(scope, items, f"FROM {scope.sql}")
        return query.with_alias(f"({query.sql})", self._create_name("t"))

    def _draw_correlated_input(self, outer: Relation, keyword: str = "") -> Relation:
        """Returns a query of any shape whose WHERE clauses may read `outer`."""
        previous_scope, self._outer_scope = self._outer_scope, outer
        query = self._draw_query(0, is_nested=True)
        self._outer_scope = previous_scope
        return query.with_alias(f"{keyword}({query.sql})", self._create_name("t"))

    def _restrict_times(self, table: Relation) -> Relation:
        """Keeps a short period, so that an ASOF join looks back into files that it would not read otherwise."""
        time = self.draw_literal("timestamp")
        period = f"ts BETWEEN {time} AND {time} + {self.draw_interval()}"
        condition = self.random.choice((f"date = {self.draw_literal('date')}", period))
        name, alias = table.sql.split()
        return replace(table, sql=f"(SELECT *, rowid FROM {name} WHERE {condition}) {alias}", table_name=None)

    def _draw_lateral_join(self, left: Relation) -> Relation:
        if left.row_count <= 100 and self.draw_flag(0.7):
            right = self._draw_correlated_input(left, "LATERAL ")
            sql = f"{left.sql} {self.random.choice(('JOIN', 'LEFT JOIN'))} {right.sql} ON true"
            return replace(combine_scopes(left, right), sql=sql, unique_key=None)
        inner = self._draw_table()
        condition, _ = draw_join_condition(self, left, inner)
        ordering = self.draw_ordering([self.draw_value(inner), *(inner.unique_key or ())])
        clauses = f"FROM {inner.sql} WHERE {condition} ORDER BY {ordering} LIMIT {self.random.choice((1, 2))}"
        query = self._create_select(self._draw_columns(inner), clauses, 2, inner.unique_key)
        right = query.with_alias(f"LATERAL ({query.sql})", self._create_name("t"))
        sql = f"{left.sql} {self.random.choice(('JOIN', 'LEFT JOIN'))} {right.sql} ON true"
        return replace(combine_scopes(left, right), sql=sql)

    def _draw_subquery(self, outer: Relation, depth: int, is_predicate: bool) -> Value:
        random = self.random
        inner = self._draw_correlated_input(outer) if self.draw_flag(0.2) else self._draw_input(depth - 1)
        if self.draw_flag(0.1):
            inner = draw_join(self, inner, self._draw_table("orders"))
        conditions = [self.draw_predicate(inner)] * self.draw_flag(0.4)
        if self.draw_flag(0.08):
            # A test of only the outer row pairs it with every inner row, which can take the reference many minutes.
            is_small = outer.row_count * inner.row_count <= MAX_NESTED_LOOP_PAIR_COUNT
            scope = self.random.choice((inner, outer if is_small else inner))
            conditions.append(self._draw_subquery(scope, 0, is_predicate=True).sql)
        if self.draw_flag(0.6):
            conditions.append(draw_join_condition(self, outer, inner)[0])
        clauses = f"FROM {inner.sql}" + f" WHERE {' AND '.join(conditions)}" * bool(conditions)
        operand, item = draw_pair(self, outer, inner, random.choice(("symbol", "account", "id", "size", "", "")))
        if self.draw_flag(0.7 if is_predicate else 0.3):
            tests = (
                f"{random.choice(('', 'NOT '))}EXISTS",
                f"{random.choice(('', 'NOT '))}EXISTS",
                f"{operand.sql} IN",
                f"{operand.sql} NOT IN",
                f"{operand.sql} {random.choice(COMPARISONS)} {random.choice(('ANY', 'ALL'))}",
            )
            return Value(f"({random.choice(tests)} (SELECT {item.sql} {clauses}))", "boolean")
        if self.draw_flag(0.25):
            ordering = self.draw_ordering([self.draw_value(inner), item])
            scalar = Value(f"(SELECT {item.sql} {clauses} ORDER BY {ordering} LIMIT 1)", item.kind)
        else:
            aggregate = draw_aggregate(self, inner)
            scalar = Value(f"(SELECT {aggregate.sql} {clauses})", aggregate.kind)
        if not is_predicate:
            return scalar
        if scalar.kind not in EXACT_KINDS:
            return Value(f"{scalar.sql} IS NOT NULL", "boolean")
        return Value(
            f"{self.draw_value(outer, (scalar.kind,)).sql} {random.choice(COMPARISONS)} {scalar.sql}", "boolean"
        )

    def _draw_where_clause(self, scope: Relation, depth: int) -> str:
        condition_count = self.random.choice((0, 0, 0, 1) if self.is_plain else (0, 0, 1, 1, 2))
        conditions = [self.draw_predicate(scope, 2) for _ in range(condition_count)]
        if self._outer_scope is not None and self.draw_flag(0.8):
            conditions.append(draw_join_condition(self, self._outer_scope, scope)[0])
        if self.draw_flag(0.25 if " ASOF " in scope.sql else 0.05):
            origin = self.random.choice(("ts", "date"))
            columns = sorted((column for column in scope.columns if column.origin == origin), key=lambda c: c.sql)
            for column in columns[:1]:
                comparison = self.random.choice((">=", ">", "<=", "=" if origin == "date" else ">="))
                conditions.append(f"{column.sql} {comparison} {self.draw_literal(column.kind)}")
        if self.draw_flag(0.1):
            alternative = f" OR {self.draw_predicate(scope)}" * self.draw_flag(0.2)
            conditions.append(f"({self._draw_subquery(scope, depth, is_predicate=True).sql}{alternative})")
        return f" WHERE {' AND '.join(conditions)}" * bool(conditions)

    def _draw_columns(self, scope: Relation) -> list[Value]:
        """Returns some columns of `scope`, usually with those that joins and windows above need."""
        keys = [scope.find_column(origin) for origin in ("symbol", "ts") if self.draw_flag(0.8)]
        unique_key = (scope.unique_key or ()) if self.draw_flag(0.8) else ()
        others = self.random.sample(scope.columns, min(len(scope.columns), self.random.randint(1, 4)))
        return list(dict.fromkeys([*unique_key, *filter(None, keys), *others]))

    def _create_select(
        self,
        items: Sequence[Value],
        clauses: str,
        row_count: float,
        unique_key: Sequence[Value] | None,
        modifier: str = "",
        position: str | None = None,
    ) -> Relation:
        """The result keeps `unique_key` if `items` include it. The expression `position` gives its row order."""
        columns = [replace(item, sql=self._create_name("c")) for item in items]
        select_list = ", ".join(f"{item.sql} AS {column.sql}" for item, column in zip(items, columns, strict=True))
        output_key = None
        if unique_key is not None and all(key in items for key in unique_key):
            output_key = [columns[items.index(key)] for key in unique_key]
        row_order = None
        if position is not None:
            row_order = [self._create_name(POSITION_PREFIX)]
            select_list += mark_reference_sql(f", {position} AS {row_order[0]}")
        return Relation(
            f"SELECT {modifier}{select_list} {clauses}", columns, row_count, output_key, row_order=row_order
        )

    def _select_rows(self, scope: Relation, items: Sequence[Value], clauses: str, first_position: int = 0) -> Relation:
        """Returns a query that keeps the key and the row order of `scope`."""
        position = None
        if scope.row_order is not None:
            position = f"{first_position} + row_number() OVER (ORDER BY {', '.join(scope.row_order)})"
        return self._create_select(items, clauses, scope.row_count, scope.unique_key, position=position)

    def _draw_projection(self, scope: Relation, clauses: str, depth: int) -> Relation:
        items = self._draw_columns(scope)
        kinds = self.random.choices((*EXACT_KINDS, "integer", "approximate"), k=self.random.choice((0, 0, 1, 2, 3)))
        items += [self.draw_expression(scope, kind, 3) for kind in kinds]
        if self.draw_flag(0.12):
            items.append(self._draw_subquery(scope, depth, is_predicate=False))
        return self._select_rows(scope, items, clauses)

    def _draw_distinct(self, scope: Relation, clauses: str) -> Relation:
        keys = self.draw_keys(scope, self.random.randint(1, 4))
        if scope.unique_key is None or self.draw_flag(0.6):
            return self._create_select(keys, clauses, scope.row_count, keys, "DISTINCT ")
        ordering = self.draw_ordering([*keys, self.draw_value(scope)])
        order_clause = f"ORDER BY {ordering}, {self.draw_ordering(scope.unique_key)}"
        if scope.row_order is not None and self.draw_flag(0.5):
            order_clause = scope.format_order_clause(ordering * self.draw_flag(0.7))
        query = self._create_select(
            self._draw_columns(scope),
            f"{clauses} {order_clause}",
            scope.row_count,
            scope.unique_key,
            f"DISTINCT ON ({join_sql(keys)}) ",
        )
        return self._wrap_query(query)

    def _wrap_query(self, query: Relation) -> Relation:
        """Hides an ORDER BY whose keys are not columns of the result."""
        return replace(query, sql=f"SELECT * FROM ({query.sql})")

    def _draw_aggregation(self, scope: Relation, clauses: str) -> Relation:
        random = self.random
        keys = self.draw_keys(scope, random.choice((0, 1, 1, 1, 2, 2, 3)))
        if keys and (time := scope.find_column("ts")) and self.draw_flag(0.2):
            keys.append(Value(f"time_bucket({self.draw_interval()}, {time.sql})", "timestamp", "ts"))
        aggregates = [draw_aggregate(self, scope) for _ in range(random.randint(1, 4))]
        if self.draw_flag(0.2):
            aggregates[1:] = [draw_holistic_aggregate(self, scope) for _ in range(random.randint(2, 5))]
        elif not keys and self.draw_flag(0.15):
            aggregates = [Value("count(*)", "integer")]
        unique_key: list[Value] | None = keys
        if keys and self.draw_flag(0.15):
            subsets = [f"({join_sql(random.sample(keys, random.randint(0, len(keys))))})" for _ in range(2)]
            sets = f"GROUPING SETS (({join_sql(keys)}), {', '.join(subsets)})"
            clauses += f" GROUP BY {random.choice((f'ROLLUP ({join_sql(keys)})', f'CUBE ({join_sql(keys)})', sets))}"
            aggregates += [Value(f"grouping({join_sql(keys)})", "integer")] * self.draw_flag(0.5)
            unique_key = None
        elif keys:
            clauses += f" GROUP BY {random.choice(('ALL', join_sql(keys)))}"
        groups = Relation("", [*keys, *aggregates], scope.row_count if keys else 1, unique_key)
        if self.draw_flag(0.15):
            clauses += f" HAVING {self.draw_predicate(groups, 0)}"
        if keys and self.draw_flag(0.08):
            groups = replace(groups, columns=[*groups.columns, *draw_window_calls(self, groups)])
        return self._create_select(groups.columns, clauses, groups.row_count, unique_key)

    def _draw_windows(self, scope: Relation, clauses: str) -> Relation:
        calls = [call for _ in range(self.random.choice((1, 1, 1, 2))) for call in draw_window_calls(self, scope)]
        if calls[0].sql.startswith(("row_number(", "rank(", "dense_rank(")) and self.draw_flag(0.6):
            calls = calls[:1]
            clauses += f" QUALIFY {calls[0].sql} {self.random.choice(('= 1', '< 2', '<= 3', 'IN (2, 9)'))}"
        elif calls[0].kind in EXACT_KINDS and self.draw_flag(0.2):
            clauses += f" QUALIFY {self.draw_predicate(replace(scope, columns=calls[:1]), 0)}"
        return self._select_rows(scope, [*self._draw_columns(scope), *calls], clauses)

    def _draw_set_operation(self, depth: int) -> Relation:
        """The right operand has columns of the same origin where it can, so that the operands share rows."""
        left, right = self._draw_input(depth), self._draw_input(depth)
        origins = self.random.choices(("symbol", "ts", "", *COLUMN_KINDS), k=self.random.randint(1, 4))
        pairs = [draw_pair(self, left, right, origin) for origin in origins]
        pairs = [
            (first, second if second.kind == first.kind else self.draw_value(right, (first.kind,)))
            for first, second in pairs
        ]
        operator = self.random.choice(SET_OPERATORS)
        if operator != "UNION ALL" or left.row_order is None or right.row_order is None:
            left, right = replace(left, row_order=None), replace(right, row_order=None)
        first, second = (
            self._select_rows(scope, items, f"FROM {scope.sql}{self._draw_where_clause(scope, 0)}", first_position)
            for scope, items, first_position in zip((left, right), zip(*pairs, strict=True), (0, 2**40), strict=True)
        )
        unique_key = None if operator.endswith("ALL") else first.columns
        sql = f"{first.sql} {operator} {second.sql}"
        return replace(first, sql=sql, row_count=left.row_count + right.row_count, unique_key=unique_key)

    def _add_limit(self, query: Relation) -> Relation:
        """Orders the rows totally, or by all their columns, so that the limit keeps a definite multiset."""
        exact_columns = query.list_exact_columns()
        if query.row_order is not None and self.draw_flag(0.6):
            query = self._sort_stably(query, self.random.choice((0, 1, 1)))
        elif not exact_columns or (query.unique_key is None and len(exact_columns) < len(query.columns)):
            return query
        else:
            ordering = self.draw_ordering([self.random.choice(exact_columns), *(query.unique_key or exact_columns)])
            # A join above tells equal rows apart, so they need a tie breaker.
            is_total = query.unique_key is not None or query.row_order is not None
            row_order = [*ordering.split(", "), *(query.row_order or ())] if is_total else None
            query = replace(query, sql=f"{query.sql} ORDER BY {ordering}", row_order=row_order)
        limit = self.random.choice((0, 1, 3, 10, 10, 100, 1000))
        offset = f" OFFSET {self.random.choice((1, 7, 200))}" * self.draw_flag(0.25)
        return replace(query, sql=f"{query.sql} LIMIT {limit}{offset}", row_count=min(query.row_count, limit))

    def _sort_stably(self, query: Relation, key_count: int) -> Relation:
        """Sorts by up to `key_count` columns. Rows that tie keep their order."""
        columns = query.list_exact_columns()
        keys = [self.draw_ordering([key]) for key in self.random.sample(columns, min(key_count, len(columns)))]
        sql = f"{query.sql} {query.format_order_clause(', '.join(keys))}"
        return replace(query, sql=sql, row_order=[*keys, *(query.row_order or ())])

    def _draw_query(self, depth: int, is_nested: bool = False) -> Relation:
        shapes = {"projection": 9 if is_nested else 6, "aggregation": 6, "windows": 5, "distinct": 1, "set": 1.5}
        shape = self.random.choices(list(shapes), list(shapes.values()))[0]
        if self.draw_flag(0.02):
            query = self._draw_float_correlation()
        elif self.draw_flag(0.05):
            query = self._draw_band_aggregation(depth)
        elif shape == "set":
            query = self._draw_set_operation(depth)
        else:
            # Only a window directly over a table reads its cells in place.
            is_table = shape == "windows" and self.draw_flag(0.7 if self.is_plain else 0.3)
            scope = self._draw_table() if is_table else self._draw_from_clause(depth)
            clauses = f"FROM {scope.sql}{self._draw_where_clause(scope, depth)}"
            match shape:
                case "projection":
                    query = self._draw_projection(scope, clauses, depth)
                case "aggregation":
                    query = self._draw_aggregation(scope, clauses)
                case "windows":
                    query = self._draw_windows(scope, clauses)
                case _:
                    query = self._draw_distinct(scope, clauses)
        self.subqueries.append(self._add_with_clause(query.sql))
        if self.observes_group_order and query.row_order is None:
            # Any key will do, since the reference then only checks that the query is valid.
            query = replace(query, row_order=[query.columns[0].sql])
        if is_nested and query.row_order is not None and self.draw_flag(0.1):
            return self._sort_stably(query, self.random.choice((1, 2)))
        if self.draw_flag(0.02):
            # Any rows may pass a limit without an order, but their number is definite.
            limited_sql = f"{query.sql} LIMIT {self.random.choice((1, 50, 900))} OFFSET {self.random.choice((0, 30))}"
            return self._create_select([Value("count(*)", "integer")], f"FROM ({limited_sql})", 1, [])
        return self._add_limit(query) if self.draw_flag(0.15) else query

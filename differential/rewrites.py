"""Random queries in the shapes that the optimizer rewrites, and that `QueryGenerator` draws rarely or never."""

from dataclasses import replace

from differential.functions import draw_aggregate, draw_window_calls
from differential.joins import JOIN_TYPES, MAX_NESTED_LOOP_PAIR_COUNT, combine_scopes, draw_pair
from differential.queries import QueryGenerator
from differential.relations import EXACT_KINDS, Relation, Value, join_sql
from differential.running_windows import draw_exponential_mean_call, draw_latest_call

INEQUALITIES = ("<", "<=", ">", ">=")
# The reference tests every pair of rows with equal keys.
MAX_TESTED_PAIR_COUNT = 5_000_000


class RewriteGenerator(QueryGenerator):
    """Most of its selects, at any depth, have one of these shapes."""

    def _draw_query(self, depth: int, is_nested: bool = False) -> Relation:
        if self.draw_flag(0.15 if depth == 0 else 0.4):
            return super()._draw_query(depth, is_nested)
        shapes = (
            self._draw_redundant_aggregation,
            self._draw_labeled_union,
            self._draw_frequent_key_comparison,
            self._draw_open_band,
            self._draw_computed_bound,
            self._draw_bounded_window,
            self._draw_running_window,
            self._draw_long_frame,
        )
        query = self.random.choice(shapes)(depth)
        self.subqueries.append(self._add_with_clause(query.sql))
        return query

    def _select_columns(self, scope: Relation, clauses: str, *items: Value) -> Relation:
        return self._select_rows(scope, [*self._draw_columns(scope), *items], clauses)

    def _summarize_pairs(self, left: Relation, right: Relation, condition: str) -> Relation:
        """Returns a join or a subquery on `condition` whose result has at most as many rows as `left`."""
        random, join_type = self.random, self.random.choice(JOIN_TYPES)
        if self.draw_flag(0.35):
            operand, item = draw_pair(self, left, right, "account")
            test = random.choice(("EXISTS", "NOT EXISTS", f"{operand.sql} IN", f"{operand.sql} NOT IN"))
            test += f" (SELECT {item.sql} FROM {right.sql} WHERE {condition})"
            if self.draw_flag(0.5):
                return self._select_columns(left, f"FROM {left.sql}", Value(f"({test})", "boolean"))
            return self._select_columns(left, f"FROM {left.sql} WHERE {test}")
        clauses = f"FROM {left.sql} {join_type} {right.sql} ON {condition}"
        if join_type in ("SEMI JOIN", "ANTI JOIN"):
            return self._select_columns(left, clauses)
        pairs, keys = combine_scopes(left, right), self.draw_keys(left, random.choice((0, 1)))
        sums = [Value(f"sum({self.draw_column(side, ('integer',)).sql})", "integer") for side in (left, right)]
        items = [*keys, Value("count(*)", "integer"), *sums, Value(f"max({self.draw_column(pairs).sql})", "list")]
        return self._create_select(items, f"{clauses} GROUP BY ALL", left.row_count, keys)

    def _draw_join_inputs(self, depth: int, max_pair_count: int) -> list[Relation]:
        for _ in range(4):
            inputs = [self._draw_input(depth), self._draw_table()]
            if inputs[0].row_count * inputs[1].row_count <= max_pair_count:
                return self.random.sample(inputs, 2)
        return [self._draw_table("orders"), self._draw_table("trades")]

    def _draw_redundant_aggregation(self, depth: int) -> Relation:
        """Groups by functions of other keys, and sums one value plus several constants."""
        random, scope = self.random, self._draw_input(depth)
        columns = list(dict.fromkeys(self.draw_column(scope) for _ in range(random.choice((1, 2, 3)))))
        kinds = random.choices((*EXACT_KINDS, *(column.kind for column in columns * 4)), k=random.choice((1, 2, 3)))
        keys = [*columns, *(self.draw_expression(replace(scope, columns=columns), kind, 1) for kind in kinds)]
        keys = [key for key in random.sample(keys, len(keys)) if any(column.sql in key.sql for column in columns)]
        value = self.draw_value(scope, ("integer", "integer", "wide", "decimal"))
        condition = f" FILTER ({self.draw_predicate(scope, 0)})" * self.draw_flag(0.3)
        sums = [
            Value(f"sum({'DISTINCT ' * self.draw_flag(0.05)}{value.sql} + {offset}){condition}", value.kind)
            for offset in random.sample(
                ("0", "1", "2", "(-7)", "90", "3000000000", "NULL"), random.choice((1, 3, 4, 5))
            )
        ]
        if self.draw_flag(0.15):
            return self._create_select(sums, f"FROM {scope.sql}{self._draw_where_clause(scope, 0)}", 1, [])
        groups = Relation("", [*keys, *sums, draw_aggregate(self, scope)], scope.row_count, keys)
        clauses = f"FROM {scope.sql}{self._draw_where_clause(scope, 0)} GROUP BY "
        has_rollup = self.draw_flag(0.1)
        clauses += f"ROLLUP ({join_sql(keys)})" if has_rollup else random.choice(("ALL", join_sql(keys)))
        clauses += f" HAVING {self.draw_predicate(groups, 0)}" * self.draw_flag(0.3)
        return self._create_select(groups.columns, clauses, scope.row_count, None if has_rollup else keys)

    def _draw_labeled_union(self, depth: int) -> Relation:
        """Reads a WITH table several times, and each time selects branches of its union by a constant column."""
        random, name = self.random, self._create_name("w")
        labels = random.choice((("'a'", "'b'", "'A'", "NULL"), ("1", "2", "3000000000", "NULL")))
        branches = []
        for _ in range(random.choice((2, 3, 4))):
            table = self._draw_table(random.choice(("trades", "orders")))
            items = [table.find_column(origin) for origin in ("id", "symbol", "ts", "size")]
            label = Value(random.choices(labels, (3, 3, 1, 1))[0], "list")
            clauses = f"FROM {table.sql}" + f" WHERE {self.draw_predicate(table)}" * self.draw_flag(0.4)
            branches.append(self._create_select([label, *filter(None, items)], clauses, table.row_count, None))
        sql = f" {random.choice(('UNION ALL',) * 5 + ('UNION',))} ".join(branch.sql for branch in branches)
        union = replace(branches[0], sql=sql, row_count=sum(branch.row_count for branch in branches))
        self._common_tables[name] = union

        def draw_reader() -> Relation:
            scope = union.with_alias(name, self._create_name("t"))
            condition = f"{scope.columns[0].sql} {random.choice(('=',) * 9 + ('<>',))} {random.choice(labels[:3])}"
            condition += f" {random.choice(('AND', 'AND', 'OR'))} {self.draw_predicate(scope)}" * self.draw_flag(0.3)
            query = self._create_select(scope.columns, f"FROM {scope.sql} WHERE {condition}", union.row_count, None)
            source = f"({query.sql})"
            if self.draw_flag(0.3):
                source = self._create_name("w")
                self._common_tables[source] = query
            return query.with_alias(source, self._create_name("t"))

        left, right = draw_reader(), draw_reader()
        first, second = draw_pair(self, left, right, random.choice(("id", "id", "size")))
        return self._summarize_pairs(left, right, f"{first.sql} = {second.sql}")

    def _draw_frequent_key_comparison(self, depth: int) -> Relation:
        left, right = self._draw_join_inputs(depth, MAX_TESTED_PAIR_COUNT)
        first, second = draw_pair(self, left, right, self.random.choice(("venue", "is_buy", "account", "symbol")))
        conditions = [f"{first.sql} {self.random.choice(('=', '=', '=', 'IS NOT DISTINCT FROM'))} {second.sql}"]
        for origin in self.random.sample(("ratio", "ratio", "ts", "price", "note", "token", ""), 2):
            first, second = draw_pair(self, left, right, origin)
            # Negation sets the sign bit of a NaN, and the difference of two timestamps is an interval.
            templates = {
                "float": ("{}", "-{}", "{} / 0"),
                "timestamp": ("{}", f"{{}} - {self.draw_literal('timestamp')}"),
            }
            template = self.random.choice(templates.get(first.kind, ("{}",)))
            comparison = self.random.choice((*INEQUALITIES, "<>"))
            conditions.append(f"{template.format(first.sql)} {comparison} {template.format(second.sql)}")
        return self._summarize_pairs(left, right, " AND ".join(conditions[: self.random.choice((2, 2, 3))]))

    def _draw_open_band(self, depth: int) -> Relation:
        """One bound of the band holds or is waived, as in `ts < end_time OR end_time IS NULL`."""
        random = self.random
        left, right = self._draw_join_inputs(depth, MAX_NESTED_LOOP_PAIR_COUNT * 10)
        point, start = draw_pair(
            self, left, right, random.choice(("ts", "ts", "size", "ratio", "price", "date", "token"))
        )
        end = self.draw_value(right, (start.kind,)).sql
        if self.draw_flag(0.5):
            end = f"CASE WHEN {self.draw_predicate(right, 0)} THEN {end} END"
        side = random.choice((left, right))
        waivers = (*[f"{end} IS NULL"] * 3, f"{self.draw_column(side).sql} IS NULL", self.draw_predicate(side, 0))
        lower, upper = random.sample((random.choice((">", ">=")), random.choice(("<", "<="))), 2)
        alternatives = random.sample((f"{point.sql} {upper} {end}", random.choice(waivers)), 2)
        first_bound = f"{point.sql} {lower} {start.sql}" + f" OR {start.sql} IS NULL" * self.draw_flag(0.3)
        conditions = [f"({first_bound})", f"({' OR '.join(alternatives)})"]
        if self.draw_flag(0.5):
            conditions.append(" = ".join(key.sql for key in draw_pair(self, left, right, "symbol")))
        return self._summarize_pairs(left, right, " AND ".join(conditions))

    def _draw_computed_bound(self, depth: int) -> Relation:
        """Compares a time with the one value of a subquery, which can prune the files."""
        random, scope, table = self.random, self._draw_input(depth), self._draw_table()
        time, bound = draw_pair(self, scope, table, random.choice(("ts", "ts", "date", "id")))
        offsets = {"timestamp": (self.draw_interval(), "INTERVAL 1 DAY"), "date": ("1", "INTERVAL 30 HOUR")}

        def shift_value(value: Value) -> Value:
            if value.origin not in ("ts", "date", "id") or self.draw_flag(0.5):
                return value
            return replace(
                value, sql=f"{value.sql} {random.choice('+-')} {random.choice(offsets.get(value.kind, '17'))}"
            )

        item = shift_value(replace(bound, sql=f"{random.choice(('min', 'max'))}({bound.sql})"))
        query = self._create_select([item], f"FROM {table.sql} WHERE {self.draw_predicate(table, 0)}", 1, [])
        comparison = f"{shift_value(time).sql} {random.choice(INEQUALITIES)}"
        if self.draw_flag(0.5):
            condition = random.choice(("{}", "{}", "({}) IS NOT TRUE")).format(f"{comparison} ({query.sql})")
            return self._select_columns(scope, f"FROM {scope.sql} WHERE {condition}")
        right = query.with_alias(f"({query.sql})", self._create_name("t"))
        return self._summarize_pairs(scope, right, f"{comparison} {right.columns[0].sql}")

    def _draw_bounded_window(self, depth: int) -> Relation:
        """Bounds the order key of a window from above, after the window."""
        scope = self._draw_input(depth)
        time = scope.find_column("ts") or self.draw_column(scope)
        calls = [call for _ in range(self.random.choice((1, 1, 2))) for call in draw_window_calls(self, scope)]
        bound = f"{time.sql} {self.random.choice(('<', '<='))} {self.draw_literal(time.kind, time.origin)}"
        return self._select_columns(scope, f"FROM {scope.sql} QUALIFY {bound}", *calls)

    def _draw_running_window(self, depth: int) -> Relation:
        """Calls the window functions that DuckDB lacks."""
        table = self._draw_table()
        is_mean = table.row_count**2 <= MAX_TESTED_PAIR_COUNT / 10 and self.draw_flag(0.6)
        alias, keys = table.sql.split()[1], self.draw_keys(table, self.random.choice((0, 1, 1)))
        partition = f"PARTITION BY {join_sql(keys)} " * bool(keys)
        call = (draw_exponential_mean_call if is_mean else draw_latest_call)(self, table, partition)
        clauses = f"FROM {table.sql}" + f" WHERE {alias}.ts > '1960-01-01' AND {alias}.ts < '2100-01-01'" * is_mean
        clauses += f" QUALIFY {alias}.ts <= {self.draw_literal('timestamp')}" * self.draw_flag(0.3)
        return self._select_columns(table, clauses, call)

    def _draw_long_frame(self, depth: int) -> Relation:
        """Returns counts, sums and extremes over a RANGE frame that spans several cells."""
        random, table = self.random, self._draw_table("quotes")
        alias, day_us = table.sql.split()[1], self.domain.step_count * self.domain.step_nanoseconds // 1000
        lengths = sorted(random.choices([day_us * tenths // 10 for tenths in (0, 1, 3, 6, 10)] + [86_400 * 10**6], k=2))
        short, long = (f"INTERVAL '{length} MICROSECOND'" for length in lengths)
        if self.draw_flag(0.2):
            short, long = "INTERVAL 1 DAY", "INTERVAL 2 DAY"
        frames = (
            *[f"{long} PRECEDING AND CURRENT ROW"] * 3,
            f"CURRENT ROW AND {long} FOLLOWING",
            f"{long} PRECEDING AND {short} {random.choice(('PRECEDING', 'FOLLOWING'))}",
            f"{short} FOLLOWING AND {long} FOLLOWING",
        )
        partition = random.choice(("", f"PARTITION BY {alias}.symbol ", f"PARTITION BY {alias}.symbol, {alias}.venue "))
        ordering = self.draw_ordering([Value(f"{alias}.ts", "timestamp")])
        window = f"OVER ({partition}ORDER BY {ordering} RANGE BETWEEN {random.choice(frames)})"
        calls = []
        for name in random.choices(("count", "sum", "min", "max"), k=random.choice((1, 2, 3))):
            value = self.draw_column(table, ("integer", "decimal", "float") if name == "sum" else EXACT_KINDS[:8])
            condition = f" FILTER ({self.draw_predicate(table, 0)})" * self.draw_flag(0.2)
            calls.append(
                Value(f"{name}({value.sql}){condition} {window}", "integer" if name == "count" else value.kind)
            )
        return self._select_columns(table, f"FROM {table.sql}", *calls)

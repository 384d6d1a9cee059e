"""Random queries with `VALUES` lists, long chains of `OR` and lists of tuples, which prune while planning."""

from differential.queries import QueryGenerator
from differential.relations import COLUMN_KINDS, Relation, Value

ORIGINS = ("symbol", "date", "ts", "account", "venue")
# The planner turns this many terms or tuples into a join.
MIN_TERM_COUNT = 33


class ConstantListGenerator(QueryGenerator):
    """Most of its joins have a literal input, and many of its filters a long list."""

    def _draw_input(self, depth: int, table_name: str | None = None) -> Relation:
        if table_name != "quotes" and self.draw_flag(0.3):
            return self._draw_small_input()
        return super()._draw_input(depth, table_name)

    def _draw_small_input(self) -> Relation:
        columns = [Value(origin, COLUMN_KINDS[origin], origin) for origin in ORIGINS]
        rows = [
            ", ".join(
                "NULL" if index > 0 and self.draw_flag(0.05) else self.draw_literal(column.kind, column.origin)
                for column in columns
            )
            for index in range(self.random.choice((1, 3, 12)))
        ]
        values = ", ".join(f"({index}, {row})" for index, row in enumerate(rows))
        row_id = Value("id", "integer", "id")
        clauses = f"FROM (VALUES {values}) v(id, {', '.join(ORIGINS)})"
        query = self._create_select([row_id, *columns], clauses, len(rows), [row_id])
        return query.with_alias(f"({query.sql})", self._create_name("t"))

    def _draw_term(self, columns: list[Value], operators: list[str]) -> str:
        conditions = []
        for column, operator in zip(columns, operators, strict=True):
            first, second = (self.draw_literal(column.kind, column.origin) for _ in range(2))
            operands = {"IN": f"({first}, {second})", "BETWEEN": f"{first} AND {first} + {self.draw_interval()}"}
            conditions.append(f"{column.sql} {operator} {operands.get(operator, first)}")
        return " AND ".join(self.random.sample(conditions, len(conditions)))

    def _draw_long_list(self, columns: list[Value]) -> str:
        random, terms = self.random, range(MIN_TERM_COUNT + self.random.randint(-1, 8))
        if len(columns) > 1 and self.draw_flag(0.3):
            tuples = (", ".join(self.draw_literal(column.kind, column.origin) for column in columns) for _ in terms)
            return f"({', '.join(column.sql for column in columns)}) IN ({', '.join(f'({row})' for row in tuples)})"
        operators = [
            random.choice(("BETWEEN", "BETWEEN", ">", "<=") if column.kind == "timestamp" else ("=", "=", "IN", "<"))
            for column in columns
        ]
        return " OR ".join(f"({self._draw_term(columns, operators)})" for _ in terms)

    def _draw_where_clause(self, scope: Relation, depth: int) -> str:
        clause = super()._draw_where_clause(scope, depth)
        origins = self.random.sample(ORIGINS, self.random.choice((1, 2, 2, 3)))
        columns = [column for origin in origins if (column := scope.find_column(origin))]
        if not columns or self.draw_flag(0.6):
            return clause
        return (
            f"{clause} {'AND' if clause else 'WHERE'} {'NOT ' * self.draw_flag(0.1)}({self._draw_long_list(columns)})"
        )

"""Random aggregates and filters that read a time only through buckets and clock times, which bounds can decide."""

from differential.expressions import COMPARISONS, ExpressionGenerator
from differential.queries import QueryGenerator
from differential.relations import NUMBER_KINDS, Relation, Value, join_sql

ZONES = ("America/New_York", "Europe/London", "Australia/Lord_Howe", "Asia/Kolkata")


def _draw_time(generator: ExpressionGenerator, table: Relation) -> str:
    column = table.find_column("ts")
    assert column, f"{table.sql} has no column ts"
    return f"({column.sql} AT TIME ZONE '{generator.random.choice(ZONES)}')" if generator.draw_flag(0.3) else column.sql


def _draw_clock_predicate(generator: ExpressionGenerator, table: Relation) -> str:
    random, time = generator.random, _draw_time(generator, table)
    comparison = random.choice(COMPARISONS)
    clock_time = random.choice(("00:00:00", "00:00:01", "01:30:00", "09:30:00", "14:30:00", "23:59:59.999999"))
    return random.choice(
        (
            f"CAST({time} AS TIME) {comparison} TIME '{clock_time}'",
            f"hour({time}) {comparison} {random.choice((0, 1, 9, 14, 23))}",
            f"minute({time}) {comparison} {random.choice((0, 1, 30, 59))}",
            f"dayofweek({time}) {comparison} {random.randrange(7)}",
        )
    )


def _draw_bucket(generator: ExpressionGenerator, table: Relation) -> Value:
    random, time = generator.random, _draw_time(generator, table)
    return random.choice(
        (
            Value(f"time_bucket({generator.draw_interval()}, {time})", "timestamp"),
            Value(f"date_trunc('{random.choice(('second', 'minute', 'hour', 'day'))}', {time})", "timestamp"),
            Value(f"{random.choice(('minute', 'hour', 'day', 'dayofweek'))}({time})", "integer"),
            Value(f"CAST({time} AS DATE)", "date"),
            Value(f"({_draw_clock_predicate(generator, table)})", "boolean"),
        )
    )


class ClockTimeGenerator(QueryGenerator):
    """Most of its queries and subqueries group a table by buckets of its time."""

    def _draw_query(self, depth: int, is_nested: bool = False) -> Relation:
        if self.draw_flag(0.2):
            return super()._draw_query(depth, is_nested)
        table = self._draw_table()
        keys = [_draw_bucket(self, table) for _ in range(self.random.randint(1, 2))]
        keys += [self.draw_column(table)] * self.draw_flag(0.5)
        number = self.draw_column(table, NUMBER_KINDS)
        choices = (
            Value("count(*)", "integer"),
            Value(f"max({number.sql})", number.kind),
            Value(f"count(*) FILTER ({_draw_clock_predicate(self, table)})", "integer"),
            Value(f"count(DISTINCT {_draw_bucket(self, table).sql})", "integer"),
            Value(f"min({_draw_time(self, table)})", "timestamp"),
        )
        aggregates = self.random.sample(choices, self.random.randint(1, 2))
        condition = f" WHERE {_draw_clock_predicate(self, table)}" * self.draw_flag(0.5)
        clauses = f"FROM {table.sql}{condition} GROUP BY {join_sql(keys)}"
        return self._create_select([*keys, *aggregates], clauses, table.row_count, keys)

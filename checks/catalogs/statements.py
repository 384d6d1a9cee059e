"""Random statements. Each catalog has the table `t` and the materialized view `bars`; only `mine` may lack `u`."""

from random import Random

from checks.catalogs.reference import COLUMNS, Rows, format_values

DAYS = [f"2026-01-0{day}" for day in range(1, 5)]
BAR_QUERIES = [
    "SELECT day, sum(id)::BIGINT AS id FROM {t} GROUP BY day",
    "SELECT day, id FROM {t} WHERE id % 2 = 0",
    "SELECT a.day, max(b.id) AS id FROM {t} a JOIN {t} b ON b.day = a.day - 1 GROUP BY a.day",
]
VIEW_QUERIES = [
    "FROM u",
    "FROM t UNION ALL FROM main.u",
    "FROM memory.t UNION ALL FROM mine.t",
    "FROM bars UNION ALL FROM mine.main.bars UNION ALL FROM memory.bars",
    "WITH t AS (FROM t WHERE id % 3 > 0) SELECT t.day, t.id FROM t SEMI JOIN u USING (day)",
]


class StatementGenerator:
    def __init__(self, random: Random) -> None:
        self.random, self.last_id = random, 0

    def create_rows(self, days: list[str]) -> Rows:
        self.last_id += len(days)
        return [(day, self.last_id - index) for index, day in enumerate(days)]

    def format_name(self, catalog: str, name: str) -> str:
        return self.random.choice([f"{catalog}.", f"{catalog}.main.", *[""] * (catalog == "memory")]) + name

    def format_insertion(self, table: str) -> str:
        return f"INSERT INTO {table} {format_values(self.create_rows(self.random.choices(DAYS, k=4)))}"

    def format_view(self, catalog: str, is_materialized: bool) -> str:
        if is_materialized:
            query = self.random.choice(BAR_QUERIES).format(t=self.random.choice(["t", f"{catalog}.t"]))
            return f"CREATE OR REPLACE MATERIALIZED VIEW {catalog}.bars PARTITION BY day AS {query}"
        return f"CREATE OR REPLACE VIEW {self.format_name(catalog, 'v')} AS {self.random.choice(VIEW_QUERIES)}"

    def format_write(self, catalog: str, is_in_transaction: bool) -> str:
        """Only a `DELETE` or a transaction reads its own catalog, since another write reads an earlier snapshot."""
        other = "mine" if catalog == "memory" else "memory"
        table, day = self.format_name(catalog, self.random.choice("ttu")), self.random.choice(DAYS)
        own_sources = [self.format_name(catalog, name) for name in ["t", "bars", "v"]]
        source = self.random.choice([f"{other}.t", f"{other}.bars", *own_sources * is_in_transaction])
        query = f"SELECT day, min(id) % 1000 + 1 AS id FROM {source} GROUP BY day"
        used_table = self.random.choice([f"{other}.t", f"{other}.v", *own_sources])
        return self.random.choice(
            [
                *[self.format_insertion(table)] * 4,
                *[f"INSERT INTO {table} {query}"] * 2,
                f"CREATE OR REPLACE TABLE {self.format_name(catalog, 'u')} AS {query}",
                "DROP TABLE IF EXISTS mine.u" if catalog == "mine" else f"CREATE TABLE IF NOT EXISTS u {COLUMNS}",
                f"DELETE FROM {table} WHERE day = '{day}'",
                f"DELETE FROM {table} WHERE id % 3 = {self.random.randrange(3)}",
                f"DELETE FROM {table} a USING {used_table} b WHERE a.day = b.day AND a.id % 7 = b.id % 7",
                self.format_view(catalog, is_materialized=True),
                self.format_view(catalog, is_materialized=False),
            ]
        )

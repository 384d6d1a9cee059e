"""Seeded random deletions, between the commands that maintain a table, leave the rows and answers that DuckDB has."""

import re
from random import Random

import duckdb
import pyarrow as pa
import pytest

from harness.cloud import start_cloud
from tests.support.optimized_tables import Table
from tests.support.parquet_files import encode_file

FILE_ROW_COUNT = 600
COLUMNS = "id, symbol, price, day"
DELETIONS = (
    "DELETE FROM t WHERE day = {day}",
    "DELETE FROM t WHERE day = {day} AND price > {number}",
    "DELETE FROM t WHERE id % 97 = {number}",
    "DELETE FROM t WHERE id BETWEEN {id} AND {id} + 900",
    "DELETE FROM t AS x WHERE x.id = {id} OR (price IS NULL AND symbol = 's1' AND x.day = {day})",
    "DELETE FROM t WHERE day = (SELECT min(day) FROM t) AND symbol <> 's2'",
    "DELETE FROM t WHERE id IN (SELECT max(id) FROM t GROUP BY day, symbol UNION SELECT min(id) FROM t)",
    "DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY price DESC, id LIMIT {number})",
    "DELETE FROM t USING (VALUES ({number}), ({number}), (NULL)) v(n) WHERE price = n AND day <> {day}",
    "DELETE FROM t a USING t b JOIN range(3) r ON r.range = b.price WHERE a.id = b.id + 1",
    "WITH c AS (SELECT id FROM t WHERE price = {number}) DELETE FROM t WHERE EXISTS (FROM c WHERE c.id = t.id - 2)",
)
# Statistics decide or prune each of these.
QUERIES = (
    "SELECT count(*) FROM t",
    "SELECT count(price), min(id), max(id), min(price), max(price), max(day) FROM t",
    "SELECT day, count(*), max(id) FROM t WHERE day <= {day} GROUP BY ALL ORDER BY ALL",
    "SELECT count(*) FROM (FROM t LIMIT 700 OFFSET {id})",
    "SELECT id FROM t ORDER BY id DESC LIMIT 5",
    "SELECT id FROM t ORDER BY id LIMIT 150",
    "SELECT symbol, arg_max(price, id) FROM t WHERE price IS NOT NULL GROUP BY ALL ORDER BY ALL",
    "SELECT symbol, id FROM t QUALIFY row_number() OVER (PARTITION BY symbol ORDER BY id DESC) = 1 ORDER BY ALL",
    "SELECT e.id, t.id FROM (SELECT range * 211 AS id, 's' || (range % 4) AS symbol FROM range(60)) e "
    "ASOF LEFT JOIN t ON e.symbol = t.symbol AND e.id >= t.id ORDER BY ALL",
)


class Sequence:
    def __init__(self, cloud, seed):
        self.table, self.random, self.reference = Table(cloud), Random(seed), duckdb.connect()
        self.row_count, self.day_count, self.is_created = 0, 0, seed % 3 == 2
        self.reference.execute("CREATE TABLE t (id BIGINT, symbol VARCHAR, price BIGINT, day BIGINT)")
        for _ in range(4):
            self.upload_day()
        if self.is_created:
            self.run_statement(f"CREATE TABLE t AS SELECT {COLUMNS} FROM '{self.table.url}/'")
        else:
            self.table.add_files()

    def upload_day(self):
        for name in "ab":
            ids = range(self.row_count, self.row_count + FILE_ROW_COUNT)
            symbols = [f"s{self.random.randrange(4)}" for _ in ids]
            rows = pa.table(
                {"id": ids, "symbol": symbols, "price": self.random.choices([None, *range(50)], k=len(ids))}
            )
            key, body = (
                f"{self.table.prefix}/day={self.day_count}/{name}.parquet",
                encode_file(rows, row_group_size=100),
            )
            self.table.client.put_object(Bucket=self.table.cloud.bucket, Key=key, Body=body)
            self.reference.register("new_rows", rows).execute(f"INSERT INTO t SELECT *, {self.day_count} FROM new_rows")
            self.row_count += FILE_ROW_COUNT
        self.day_count += 1

    def fill_template(self, template):
        limits = {"day": self.day_count, "id": self.row_count, "number": 50}
        return template.format(**{name: self.random.randrange(limit) for name, limit in limits.items()})

    def run_statement(self, sql):
        options = self.random.choice([(), ("--workers", 5)])
        return self.table.cloud.run_command("query", sql, "--timeout", "5m", *options)

    def check_query(self, sql):
        rows = self.reference.execute(sql).fetchall()
        expected = [",".join("" if value is None else str(value) for value in row) for row in rows]
        assert self.run_statement(sql).stdout.splitlines()[1:] == expected, sql

    def delete_rows(self):
        sql = self.fill_template(self.random.choice(DELETIONS))
        row_count = int(re.search(r"deleted ([\d,]+) row", self.run_statement(sql).stderr)[1].replace(",", ""))
        assert [(row_count,)] == self.reference.execute(sql).fetchall(), sql

    def insert_rows(self):
        sql = f"INSERT INTO t ({COLUMNS}) SELECT range + {self.row_count}, 's0', range % 50, range % 3 FROM range(200)"
        self.row_count += 200
        self.run_statement(sql)
        self.reference.execute(sql)

    def optimize_table(self):
        keys = self.random.choice(["symbol,id", "price"])
        self.table.optimize_files("--partition-by", "day", "--sort-by", keys, "--workers", 2)

    def promote_table(self):
        self.optimize_table()
        self.table.promote_parts("--all", *([] if self.is_created else ["--accept", f"{self.table.url}/"]))

    def refresh_table(self):
        if self.is_created:
            self.table.refresh_files()
        else:
            self.upload_day()
            self.table.add_files()

    def undo_deletion(self):
        number = self.run_statement("DELETE FROM t WHERE false").stdout.strip()
        self.run_statement(self.random.choice(["DELETE FROM t", "DELETE FROM t WHERE id % 2 = 0"]))
        self.table.cloud.run_command("table", "restore", "t", "--dataset-version", number)

    def collect_garbage(self):
        self.table.cloud.run_command("gc", "--version-retention", "0s")

    def run_steps(self, step_count):
        commands = [self.insert_rows, self.refresh_table, self.undo_deletion, self.collect_garbage, self.promote_table]
        for _ in range(step_count):
            self.random.choice([*commands, self.optimize_table, self.optimize_table])()
            self.delete_rows()
            self.check_query(f"SELECT {COLUMNS} FROM t ORDER BY id")
            for template in self.random.sample(QUERIES, 3):
                self.check_query(self.fill_template(template))


@pytest.mark.parametrize("seed", range(3))
def test_random_deletions_match_duckdb(cloud, seed):
    Sequence(cloud, seed).run_steps(12)


def test_deletions_are_exact_when_workers_crash_and_run_twice(tmp_path):
    with start_cloud(tmp_path, profile="chaos", seed=1) as cloud:
        sequence = Sequence(cloud, 3)
        sequence.optimize_table()
        sequence.run_steps(4)
        assert cloud.get_status()["duplicate_count"] > 0

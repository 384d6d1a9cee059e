"""Random definitions are refused, or equal their queries in DuckDB after some partitions have become invalid."""

import os
import uuid
from collections import Counter
from random import Random

import duckdb
import pytest

from harness.comparison import assert_tables_equal
from tests.support.statements import run_sql
from tests.support.view_status import get_status

SEED_COUNT = int(os.environ.get("COLDQ_VIEW_SEED_COUNT", "2"))
VIEW_COUNT = 20


def generate_query(random, depth):
    """Returns a query with the columns `day`, `k` and `x`. It often combines several days."""
    if depth == 0:
        return f"SELECT {random.choice(['day', 'day', 'day + 1', 'ts::DATE'])} AS day, k, x FROM {random.choice('tu')}"
    first, second = (f"({generate_query(random, random.choice([0, depth - 1, depth - 1]))})" for _ in range(2))
    prefix = ""
    if random.random() < 0.2:
        prefix, first, second = f"WITH c{depth} AS {first} ", f"c{depth}", f"c{depth}"
    match = random.choice(
        ["a.day = b.day"] * 4
        + ["b.day IS NOT DISTINCT FROM a.day", "a.day = b.day + 1", "a.day - 1 = b.day", "a.day >= b.day", "a.k = b.k"]
        + ["(a.day = b.day OR a.x = b.x)", "a.day = b.day AND a.k = b.k", "month(a.day) = month(b.day)"]
    )
    keys = random.choice(["day", "day", "day, k", "day, k", "k", "month(day)"])
    pair = f"{random.choice(['a.day', 'a.day', 'b.day'])} AS day, a.k, a.x + coalesce(b.x, 100) AS x"
    unique_second = f"(SELECT day, k, x FROM {second} WHERE x IS NOT NULL GROUP BY ALL)"
    grouping = random.choice(["ALL", "day, ROLLUP (k)", "CUBE (day, k)"])
    asof_key = random.choice(["a.day = b.day", "a.k = b.k"])
    choices = [
        f"SELECT day, k, sum(x)::INTEGER AS x FROM {first} GROUP BY {grouping}",
        f"SELECT max(day) AS day, min(k) AS k, count(*)::INTEGER AS x FROM {first} GROUP BY {keys}",
        f"SELECT day, k, (sum(x) OVER (PARTITION BY {keys} ORDER BY x))::INTEGER AS x FROM {first}",
        f"FROM {first} QUALIFY rank() OVER (PARTITION BY {keys} ORDER BY x) <= 2",
        f"FROM {first} ORDER BY ALL LIMIT 7",
        f"SELECT date_trunc('week', day)::DATE AS day, k, x FROM {first}",
        f"SELECT {pair} FROM {first} a, {second} b WHERE {match}",
        *(f"SELECT {pair} FROM {first} a {kind} JOIN {second} b ON {match}" for kind in ["", "LEFT", "RIGHT"]),
        f"SELECT a.* FROM {first} a {random.choice(['SEMI', 'ANTI'])} JOIN {second} b ON {match}",
        f"SELECT a.day, a.k, b.x FROM {first} a ASOF LEFT JOIN {unique_second} b ON {asof_key} AND a.x > b.x",
        f"FROM {first} a WHERE k {random.choice(['IN', 'NOT IN'])} (SELECT k FROM {second} b WHERE {match})",
        f"SELECT day, k, (SELECT count(*) FROM {second} b WHERE {match})::INTEGER AS x FROM {first} a",
        f"FROM {first} a WHERE x < 3 OR EXISTS (FROM {second} b WHERE {match} AND b.x > a.x)",
        f"FROM {first} {random.choice(['UNION', 'UNION ALL', 'EXCEPT', 'EXCEPT ALL', 'INTERSECT'])} FROM {second}",
    ]
    return prefix + random.choice(choices)


def format_insertion(random, table, day):
    """`day` is one of January 2026, or `None`."""
    date, ts = (f"'2026-01-{day:02}'", f"'2026-01-{day:02} 12:00:00'") if day else ("NULL", "NULL")
    rows = [f"({date}, {ts}, {random.choice([0, 1, 2, 2, 'NULL'])}, {random.randrange(9)})" for _ in range(2)]
    return f"INSERT INTO {table} VALUES {', '.join(rows)}"


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_view_is_refused_or_equals_its_query(cloud, seed):
    cloud, random, reference = cloud.with_catalog(f"catalogs/{uuid.uuid4().hex}"), Random(seed), duckdb.connect()

    def run_statements(statements):
        reference.execute(";".join(statements))
        run_sql(cloud, ";".join(statements))

    run_statements([f"CREATE TABLE {table} (day DATE, ts TIMESTAMP, k INTEGER, x INTEGER)" for table in "tu"])
    for table in "tu":
        run_statements([format_insertion(random, table, day) for day in random.sample([3, 4, 5, 6, 7, None], 5)])
    queries = {}
    while len(queries) < VIEW_COUNT:
        name, query = f"v{len(queries)}", generate_query(random, random.choice([1, 2, 2]))
        process = cloud.run_command(
            "query", f"CREATE MATERIALIZED VIEW {name} PARTITION BY day AS {query}", check=False
        )
        if process.returncode == 0:
            queries[name] = query
        else:
            assert "cannot be computed separately" in process.stderr or "ORDER BY must" in process.stderr, query
    cloud.run_command("table", "refresh")
    states = Counter()
    for table in "tu":
        deletion = f"DELETE FROM {table} WHERE day = '2026-01-0{random.randint(3, 7)}'"
        run_statements([random.choice([deletion, format_insertion(random, table, random.choice([4, 5, 8, None]))])])
        for name, query in queries.items():
            print(f"seed={seed}: {query}")
            assert_tables_equal(cloud.run_query(f"FROM {name}").table, reference.sql(query).to_arrow_table())
        statuses = [get_status(cloud, name) for name in random.sample(list(queries), 8)]
        states.update("mixed" for status in statuses if not status.startswith("0 ") and "missing: none" not in status)
    assert states["mixed"] > 0

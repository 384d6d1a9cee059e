"""Random distinct counts, quantiles and sums of groups that span many tasks equal DuckDB's."""

from random import Random

import duckdb
import pytest

from harness.dataset import load_dataset, write_tables

ROWS = """
    SELECT i AS id, hash(i // 2) AS word, if(i % 17 = 0, NULL, (hash(i) % 1000)::INTEGER - 500) AS small,
        if(i % 3 = 0, 0, hash(-i) % 4000)::BIGINT AS skewed, (hash(i, 1) % 100000 / 100)::DECIMAL(12, 2) AS price,
        make_timestamp(1767600000000000 + (hash(i, 2) % 50000)::BIGINT * 1000003) AS ts
    FROM range(120000) r(i)"""
NUMBERS = (
    "word",
    "word >> 20",
    "word & 18446744069414584320::UBIGINT",
    "(word::HUGEINT - 9223372036854775808)::BIGINT",
    "if(id % 1000 = 0, word::HUGEINT * 4, id)",
    "id - 60000",
    "id << 40",
    "small",
    "small + 7",
    "3 - small",
    "price",
    "price * id",
    "price - 0.5",
)
OTHER_VALUES = (
    "(id - 60000) / 7",
    "CASE id % 5 WHEN 0 THEN 'nan'::DOUBLE WHEN 1 THEN -0e0 WHEN 2 THEN 0e0 ELSE word / 3 END",
    "ts",
    "(id % 70000)::VARCHAR",
    "'order.' || id % 5 || '.' || word",
    "(small, skewed)",
)
KEYS = ("()", "()", "id % 3", "skewed", "small", "small, small + 1, small * 2", "ROLLUP (id % 2, small > 0)", "id // 3")


@pytest.fixture(scope="module")
def large_groups(cloud, tmp_path_factory):
    tables = {"t": duckdb.sql(ROWS).to_arrow_table()}
    return load_dataset(cloud, write_tables(tmp_path_factory.mktemp("groups"), tables, file_count=12))


def draw_call(random):
    call = random.choice(
        [
            f"count(DISTINCT {random.choice(NUMBERS)})",
            f"count(DISTINCT {random.choice(NUMBERS + OTHER_VALUES)})",
            f"quantile_disc({random.choice(NUMBERS)}, {random.random():.3f})",
            f"sum({random.choice(NUMBERS)})",
        ]
    )
    return call + random.choice(["", "", "", " FILTER (small > 400)"])


@pytest.mark.parametrize("seed", range(60))
def test_aggregates_of_large_groups_equal_reference(large_groups, seed):
    random = Random(seed)
    calls = ", ".join(f"{draw_call(random)} AS c{index}" for index in range(random.randint(1, 5)))
    sql = f"SELECT {calls} FROM t WHERE id % 7 < {random.choice([0] + [7] * 12)} GROUP BY {random.choice(KEYS)}"
    large_groups.check_query(sql, "--exchange-levels", random.randint(1, 2), worker_count=random.choice([1, 4, 12]))


OFFSET_SUMS = "sum(small + 1) AS a, sum(small + -2) AS b, sum(small + 3) AS c, sum(small + 4) FILTER (id < 9) AS d"
LABELLED_UNION = """WITH u AS (SELECT 'a' AS label, small, sum(id) AS total FROM t GROUP BY small
    UNION ALL SELECT 'b', small, count(*) FROM t GROUP BY small UNION ALL SELECT 'a', 1, 2)"""


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT small, small // 7 AS k, max(small // 7) AS m, {OFFSET_SUMS} FROM t GROUP BY ALL"
        " HAVING k IS DISTINCT FROM 3",
        f"SELECT {OFFSET_SUMS} FROM t WHERE id < 0",
        f"SELECT small, small > 0 AS k, {OFFSET_SUMS} FROM t GROUP BY CUBE (1, 2)",
        f"{LABELLED_UNION} SELECT x.total - y.total AS d FROM u x JOIN u y USING (small)"
        " WHERE x.label = 'a' AND y.label = 'b'",
        f"{LABELLED_UNION} FROM u WHERE label = 'a' UNION ALL FROM u WHERE label = 'c'",
    ],
)
def test_redundant_keys_sums_and_branches_give_the_reference_answer(large_groups, sql):
    large_groups.check_query(sql, worker_count=4)

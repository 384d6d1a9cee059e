"""Bands on wide numbers, and band aggregates whose aggregated input has the intervals."""

import duckdb
import pytest

from harness.dataset import load_dataset

POINTS = """SELECT i AS id, nullif(hash(i, 1) % 6, 5)::INT AS k, nullif(hash(i, 2) % 900, 7)::BIGINT AS x,
    nullif(i % 11, 3) / 4 AS price FROM range({row_count}) r(i)"""
INTERVALS = """SELECT i AS id, nullif(hash(i, 3) % 5, 0)::INT AS k, nullif(hash(i, 4) % 1000, 9)::BIGINT - 50 AS low,
    nullif(low + (hash(i, 5) % if(i % 50 = 0, 700, 12))::BIGINT - 2, 100) AS high FROM range({row_count}) r(i)"""
WIDE_CASTS = [
    "({} / 100)::DECIMAL(19, 4)",
    "{}::DECIMAL(38, 30)",
    "({}::HUGEINT * 100000000000000000000)",
]
INTERVAL_CONDITIONS = [
    "p.k = v.k AND p.x BETWEEN v.low AND v.high",
    "p.x > v.low AND p.x < v.high",
    "p.k = v.k AND p.x + 3 >= v.low AND p.x - 2 < v.high",
    "p.k = v.k AND p.x / 2 >= v.low / 2 AND p.x / 2 < v.high / 2 + 0.25",
    "p.k = v.k AND make_date(p.x::INT) BETWEEN make_date(v.low::INT) AND make_date(v.low::INT) + 5",
]
AGGREGATES = """count(*) AS n, count(v.id) AS matches, sum(v.id)::BIGINT AS total,
    min(v.high) FILTER (v.id % 3 = 0) AS high, last(v.low ORDER BY v.id) AS low,
    max(p.id) AS id, sum(p.price) AS price, round(var_pop(p.price), 6) AS variance"""


def load_bands(cloud, directory, point_count, interval_count):
    tables = {"points": POINTS.format(row_count=point_count), "intervals": INTERVALS.format(row_count=interval_count)}
    for name, sql in tables.items():
        (directory / name).mkdir()
        duckdb.execute(f"COPY ({sql}) TO '{directory}/{name}/0.parquet' (ROW_GROUP_SIZE 2048)")
    return load_dataset(cloud, {name: directory / name for name in tables})


@pytest.fixture(scope="module")
def bands(cloud, tmp_path_factory):
    return load_bands(cloud, tmp_path_factory.mktemp("bands"), 5000, 3000)


def check_operator(dataset, sql, operator_name, worker_count=None):
    assert operator_name in dataset.cloud.run_command("query", f"EXPLAIN {sql}").stdout, sql
    dataset.check_query(sql, worker_count=worker_count)


@pytest.mark.parametrize("cast", WIDE_CASTS)
def test_band_on_a_wide_type_equals_reference(bands, cast):
    x, low, high = map(cast.format, ["p.x", "v.low", "v.high"])
    for condition in [f"p.k = v.k AND {x} BETWEEN {low} AND {high}", f"{x} > {low} AND {x} < {high}"]:
        check_operator(
            bands, f"SELECT p.id, v.id AS other FROM points p FULL JOIN intervals v ON {condition}", "BandJoinExec"
        )
        sql = f"SELECT p.id, count(*) AS n FROM points p JOIN intervals v ON {condition} GROUP BY ALL"
        check_operator(bands, sql, "BandJoinExec")


@pytest.mark.parametrize(
    "condition",
    [
        "v.low::DECIMAL(18, 4) BETWEEN p.x::DECIMAL(18, 4) - 1.01 AND p.x::DECIMAL(18, 4) + 1.0",
        "abs(v.low::DECIMAL(25, 2) - p.x::DECIMAL(25, 2)) <= 2",
        "p.x >= v.low AND p.x::HUGEINT < v.high::HUGEINT * 2 - v.low",
    ],
    ids=["shifts", "difference", "one_wide_bound"],
)
def test_band_with_wide_arithmetic_equals_reference(bands, condition):
    sql = f"SELECT p.id, v.id AS other FROM points p JOIN intervals v ON p.k = v.k AND {condition}"
    check_operator(bands, sql, "BandJoinExec")


@pytest.mark.parametrize("condition", INTERVAL_CONDITIONS)
def test_aggregate_of_intervals_lists_no_pairs(bands, condition):
    for join, key, worker_count in [("JOIN", "p.id", 1), ("LEFT JOIN", "p.id", 5), ("LEFT JOIN", "p.price", 3)]:
        sql = f"SELECT {key} AS key, {AGGREGATES} FROM points p {join} intervals v ON {condition} GROUP BY 1"
        check_operator(bands, sql, "BandAggregateExec", worker_count)


def test_few_intervals_are_indexed_for_many_points(cloud, tmp_path):
    dataset = load_bands(cloud, tmp_path, 100_000, 300)
    for condition in INTERVAL_CONDITIONS[:3]:
        sql = f"SELECT p.x, {AGGREGATES} FROM points p LEFT JOIN intervals v ON {condition} GROUP BY 1"
        check_operator(dataset, sql, "BandAggregateExec", 1)


def test_argument_fails_only_for_an_interval_with_a_point(bands):
    sql = """SELECT p.id, sum(if(v.low < {}, 'x', '1')::INT)::BIGINT AS n
        FROM points p JOIN intervals v ON p.k = v.k AND p.x BETWEEN v.low AND v.high WHERE p.x > 700 GROUP BY 1"""
    check_operator(bands, sql.format(-10), "BandAggregateExec")
    assert "'x'" in bands.cloud.run_command("query", sql.format(600), check=False).stderr


def test_join_between_strings_builds_no_band_index(bands):
    """That index would hold six copies of each string, outside the memory budget."""
    x, low, high = (f"('a common prefix ' || (5000 + {value}))" for value in ["p.x", "v.low", "v.high"])
    sql = f"SELECT p.id, v.id AS other FROM points p JOIN intervals v ON p.k = v.k AND {x} BETWEEN {low} AND {high}"
    assert "BandJoinExec" not in bands.cloud.run_command("query", f"EXPLAIN {sql}").stdout
    bands.check_query(sql)

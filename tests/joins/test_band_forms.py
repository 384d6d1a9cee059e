"""Bands on wide numbers and strings, and band aggregates whose aggregated input has the intervals."""

import duckdb
import pytest

from harness.dataset import load_dataset
from tests.support.parquet_files import add_files, read_values

POINTS = """SELECT i AS id, nullif(hash(i, 1) % 6, 5)::INT AS k, nullif(hash(i, 2) % 900, 7)::BIGINT AS x,
    nullif(i % 11, 3) / 4 AS price FROM range({row_count}) r(i)"""
INTERVALS = """SELECT i AS id, nullif(hash(i, 3) % 5, 0)::INT AS k, nullif(hash(i, 4) % 1000, 9)::BIGINT - 50 AS low,
    nullif(low + (hash(i, 5) % if(i % 50 = 0, 700, 12))::BIGINT - 2, 100) AS high FROM range({row_count}) r(i)"""
WIDE_CASTS = [
    "({} / 100)::DECIMAL(19, 4)",
    "{}::DECIMAL(38, 30)",
    "({}::HUGEINT * 100000000000000000000)",
    "('a long common prefix ' || (5000 + {}))",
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


@pytest.mark.parametrize(
    "text",
    [
        # Only the bytes after the 16 encoded ones differ.
        "({0} % 3 || ' a long common infix ' || {0})",
        # The strings of one input lack the common prefix of the other, or are shorter.
        "if({0} < 0, 'é', if({0} > 900, 'pre', 'prefix ' || {0}))",
        "repeat(chr(0), ({0} + 50) // 40)",
    ],
)
def test_band_on_strings_with_equal_codes_equals_reference(bands, text):
    x, low, high = map(text.format, ["p.x", "v.low", "v.high"])
    for condition in [f"{x} BETWEEN {low} AND {high}", f"{x} > {low} AND {x} < {high}"]:
        for join, key in [("FULL", "p.k = v.k AND"), ("SEMI", ""), ("ANTI", "")]:
            sql = f"SELECT count(*) AS n, sum(p.id)::BIGINT AS total FROM points p {join} JOIN intervals v ON {key}"
            check_operator(bands, f"{sql} {condition}", "BandJoinExec")


@pytest.mark.parametrize("operator", ["EXISTS", "NOT EXISTS"])
def test_exists_with_a_key_and_a_band_of_strings_stops_at_the_first_match(bands, operator):
    sql = f"""SELECT p.id FROM points p WHERE {operator} (
        FROM intervals v WHERE p.k = v.k AND p.x::VARCHAR BETWEEN v.low::VARCHAR AND v.high::VARCHAR)"""
    assert "BandJoinExec" not in bands.cloud.run_command("query", f"EXPLAIN {sql}").stdout
    bands.check_query(sql)


@pytest.mark.parametrize("text", ["{}", "'C' || {}"], ids=["integers", "strings"])
@pytest.mark.parametrize(("point_count", "interval_count"), [(2_000_000, 100_000), (100_000, 2_000_000)])
def test_exists_on_a_wide_band_finishes(cloud, text, point_count, interval_count):
    """The band has 2 * 10^11 pairs."""
    code, low, high = map(text.format, ["(20000000 + i)", "(10000000 + i)", "(30000000 + i)"])
    points = f"(SELECT {code} AS code FROM range({point_count}) r(i))"
    intervals = f"(SELECT {low} AS low, {high} AS high FROM range({interval_count}) r(i))"
    for outer, inner, row_count in [(points, intervals, point_count), (intervals, points, interval_count)]:
        for operator, expected_count in [("EXISTS", row_count), ("NOT EXISTS", 0)]:
            sql = f"SELECT count(*) FROM {outer} WHERE {operator} (FROM {inner} WHERE code BETWEEN low AND high)"
            assert "BandJoinExec" in cloud.run_command("query", f"EXPLAIN {sql}").stdout
            assert read_values(cloud, sql) == [expected_count]


@pytest.mark.parametrize("modulus", [2, 50, 5000])
@pytest.mark.parametrize("join", ["points p SEMI JOIN intervals v", "intervals v ANTI JOIN points p"])
def test_row_of_a_wide_band_is_matched_by_a_late_pair(bands, join, modulus):
    for key in ["", "p.k = v.k AND"]:
        sql = f"""SELECT count(*) AS n, sum(id)::BIGINT AS total FROM {join}
            ON {key} p.x BETWEEN v.low AND v.high + 300 AND (7 * p.id + v.id) % {modulus} = 0"""
        check_operator(bands, sql, "BandJoinExec")


def test_string_bound_is_not_computed_in_a_row_that_an_earlier_condition_rejects(cloud, tmp_path):
    contracts = {"k": range(100), "is_valid": [True, False] * 50, "start": ["20240101", "n/a"] * 50}
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": contracts})
    sql = """SELECT count(trades.k) FROM t
        LEFT JOIN (SELECT i AS k, '2024-01-1' || i % 9 AS day FROM range(100) r(i)) trades
        ON trades.k = t.k AND is_valid
        AND day BETWEEN strftime(strptime(start, '%Y%m%d'), '%Y-%m-%d') AND left(start, 4) || '-12-31'"""
    assert read_values(cloud, sql) == [50]


@pytest.mark.parametrize("trade_count", [20, 300_000], ids=["limits_probe", "limits_are_indexed"])
def test_bound_fails_only_in_a_row_whose_key_has_a_match(cloud, tmp_path, trade_count):
    limits = {"k": [0, -1, 1, None] * 50, "low": ["0", "n/a", "1", "none"] * 50}
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": limits})
    sql = f"""SELECT count(*)
        FROM (SELECT i % 5 - {{}} AS k, i::DECIMAL(30, 2) AS price FROM range({trade_count}) r(i)) trades
        JOIN t ON trades.k = t.k AND price BETWEEN low::DECIMAL(30, 2) AND low::DECIMAL(30, 2) + 10"""
    assert "BandJoinExec" in cloud.run_command("query", f"EXPLAIN {sql.format(0)}").stdout
    assert read_values(cloud, sql.format(0)) == [300]
    assert "'n/a'" in cloud.run_command("query", sql.format(1), check=False).stderr


def test_rows_without_a_match_do_not_pay_for_each_horizon(cloud):
    calls = ", ".join(f"sum(t.ts) FILTER (t.ts <= q.ts + {horizon}) AS total_{horizon}" for horizon in range(1, 13))
    sql = f"""SELECT q.ts % 3 AS venue, {calls} FROM range(8000000) q(ts)
        JOIN (SELECT i * 100000 AS ts FROM range(80) r(i)) t ON t.ts BETWEEN q.ts AND q.ts + 30 {{}}
        GROUP BY 1 ORDER BY 1"""
    assert "BandAggregateExec" in cloud.run_command("query", f"EXPLAIN {sql.format('')}").stdout
    # A further condition, which every pair satisfies, makes the join list its pairs.
    band, pairs = (cloud.run_query(sql.format(text), worker_count=1) for text in ["", "AND q.ts + t.ts >= 0"])
    assert band.table == pairs.table
    assert band.statistics["usage"]["cpu_seconds"] < 4 * pairs.statistics["usage"]["cpu_seconds"] + 0.5


@pytest.mark.parametrize("order", ["low, id", "id"])
def test_aggregate_of_overlapping_intervals_from_lead_lists_no_pairs(bands, order):
    sql = f"""SELECT p.price, count(*) AS n, max(v.id) AS id FROM points p
        JOIN (SELECT *, lead(low) OVER (PARTITION BY k ORDER BY {order}) AS next_low FROM intervals) v
        ON p.k = v.k AND p.x BETWEEN v.low AND v.next_low + 300 GROUP BY 1"""
    check_operator(bands, sql, "BandAggregateExec")


def test_band_with_a_horizon_lists_no_pairs_if_an_outlier_widens_the_range_of_times(cloud, tmp_path):
    times = [0, *range(10**15, 10**15 + 299_999)]
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"k": [0, 1] * 150_000, "ts": times}})
    sql = """EXPLAIN SELECT a.k, count(*) FILTER (b.ts <= a.ts + 6000), count(*) FROM t a
        JOIN t b ON a.k = b.k AND b.ts BETWEEN a.ts AND a.ts + 18000 GROUP BY 1"""
    assert "BandAggregateExec" in cloud.run_command("query", sql).stdout

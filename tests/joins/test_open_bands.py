"""Joins with intervals in which a NULL bound means no limit."""

import pyarrow as pa
import pytest

from tests.support.parquet_files import add_files

CONDITIONS = [
    "p >= low AND (p < high OR high IS NULL)",
    "(low IS NULL OR low < p) AND (high IS NULL OR high >= p)",
    "p >= low AND (p <= high OR interval_id IS NULL)",
    "(p > low OR p IS NULL) AND (p < high OR p IS NULL)",
]
CASTS = [
    "{}",
    "{}::DECIMAL(9, 1)",
    "if({0} = 9, 'nan'::DOUBLE, {0})",
    "make_timestamp({})",
    "DATE '2026-01-01' + {}::INT",
]


@pytest.mark.parametrize("cast", CASTS)
def test_open_bound_equals_reference(load_tables, cast):
    values = [None, *range(10)]
    dataset = load_tables(
        points=pa.table({"x": values}),
        intervals=pa.table({"a": values * 11, "b": [value for value in values for _ in values]}),
    )
    points = f"(SELECT x, {cast.format('x')} AS p FROM points)"
    bounds = f"{cast.format('a')} AS low, {cast.format('b')} AS high"
    intervals = f"(SELECT a, b, nullif(a, 3) AS interval_id, {bounds} FROM intervals)"
    for condition in CONDITIONS:
        dataset.check_query(f"SELECT x, a, b FROM {points} FULL JOIN {intervals} ON {condition}")


def test_many_intervals_with_an_open_end_are_not_compared_with_each_point(cloud):
    sql = """SELECT count(*) AS n FROM range(2000000) p(ts)
        JOIN (SELECT i * 10 AS start_ts, nullif(i * 10 + 10, 2000000) AS end_ts FROM range(200000) r(i))
        ON ts >= start_ts AND (ts < end_ts OR end_ts IS NULL)"""
    assert cloud.run_query(sql).table.to_pylist() == [{"n": 2_000_000}]


def test_earlier_operand_of_or_guards_a_cast_in_a_band(cloud, tmp_path):
    columns = {"n": [1, 2, 3], "is_open": [True] * 3, "text": ["1", "none", "3"]}
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": columns})
    sql = "SELECT count(*) AS pair_count FROM t a JOIN t b ON b.n >= a.n AND (a.is_open OR b.text::BIGINT < a.n + 2)"
    process = cloud.run_command("query", sql, check=False)
    assert process.stdout == "pair_count\n6\n", process.stderr

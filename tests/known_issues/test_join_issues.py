"""Joins that are slower than necessary, or are refused."""

import subprocess

import duckdb
import pytest

from harness.dataset import load_dataset
from harness.process import CommandError, build_environment


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a guarded call that can fail runs for each pair of rows")
def test_guarded_cast_is_evaluated_below_a_join_without_keys(cloud):
    sql = """EXPLAIN SELECT count(*) FROM (SELECT i AS id, i::VARCHAR AS s FROM range(1000) r(i)) a
        JOIN range(500) b(id) ON a.id + 1 = b.id OR a.s::INT = b.id"""
    plan = subprocess.check_output([cloud.binary_path, "query", sql], env=build_environment(cloud.variables), text=True)
    [join_line] = [line for line in plan.splitlines() if " OR " in line]
    assert "::INTEGER" not in join_line


@pytest.mark.xfail(strict=True, raises=CommandError, reason="outside UTC, a plain time is no zoned one's join key")
def test_union_of_a_computed_null_time_and_a_zoned_time_joins_a_zoned_time(cloud, tmp_path):
    duckdb.execute(f"COPY (SELECT TIMETZ '10:00:00+00' AS clock, TIME '10:00:00' AS plain) TO '{tmp_path}/0.parquet'")
    sql = """SET TimeZone = 'America/New_York'; SELECT count(*) AS n
        FROM (SELECT CASE WHEN false THEN plain END AS c FROM z UNION ALL SELECT clock FROM z) JOIN z ON c = clock"""
    assert load_dataset(cloud, {"z": tmp_path}).cloud.run_query(sql).table.to_pylist() == [{"n": 1}]


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the union is a zoned time, whose cast to text is refused")
def test_union_of_a_constant_null_time_and_a_zoned_time_is_plain(cloud, tmp_path):
    duckdb.execute(f"COPY (SELECT TIMETZ '10:00:00+00' AS clock) TO '{tmp_path}/0.parquet'")
    sql = "SELECT max(c::VARCHAR) AS text FROM (SELECT NULL::TIME AS c UNION ALL SELECT clock FROM z)"
    assert load_dataset(cloud, {"z": tmp_path}).cloud.run_query(sql).table.to_pylist() == [{"text": "10:00:00"}]

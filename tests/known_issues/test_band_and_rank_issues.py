"""Known issues: bands whose plan is not the cheapest, and tied rows that stay in one task."""

import pyarrow as pa
import pytest

from tests.support.parquet_files import add_files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the slots of a band aggregate have 64-bit times")
def test_aggregate_over_a_band_on_a_wide_number_lists_no_pairs(cloud):
    rows = "(SELECT i, i::HUGEINT AS volume FROM range(20000) r(i))"
    sql = f"SELECT a.i, count(*) FROM {rows} a JOIN {rows} b ON b.volume BETWEEN a.volume - 9 AND a.volume GROUP BY 1"
    assert "BandAggregateExec" in cloud.run_command("query", f"EXPLAIN {sql}").stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a running sum up to the last peer has no labels")
def test_rows_that_tie_in_a_running_sum_are_shared_by_tasks(cloud, tmp_path):
    row_count = 200_000
    sizes = [100 if index % 4 else index for index in range(row_count)]
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"size": sizes}})
    stages = cloud.run_query("SELECT sum(size) OVER (ORDER BY size) FROM t", worker_count=8).statistics["stages"]
    assert max(stage["max_task_output_row_count"] for stage in stages if "window" in stage["label"]) < row_count / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one input must have points")
def test_aggregate_over_overlapping_intervals_lists_no_pairs(cloud):
    rows = "(SELECT i AS low, i + i % 7 AS high FROM range(20000) r(i))"
    sql = f"SELECT a.low, count(*) FROM {rows} a JOIN {rows} b ON b.low <= a.high AND b.high >= a.low GROUP BY 1"
    assert "BandAggregateExec" in cloud.run_command("query", f"EXPLAIN {sql}").stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the later sort relies on ranges that divide no peers")
def test_rows_that_tie_in_a_rank_are_shared_by_tasks_before_a_sort(cloud, tmp_path):
    row_count = 200_000
    sizes = [100 if index % 4 else index for index in range(row_count)]
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"size": sizes}})
    sql = "SELECT size, rank() OVER (ORDER BY size) FROM t ORDER BY size"
    stages = cloud.run_query(sql, worker_count=8).statistics["stages"]
    assert max(stage["max_task_output_row_count"] for stage in stages if "window" in stage["label"]) < row_count / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="statistics do not show that intervals are disjoint")
def test_aggregate_of_millions_of_disjoint_intervals_lists_its_pairs(cloud):
    """Each point has one pair, which costs less than the interval tree."""
    sql = """EXPLAIN SELECT p.x % 3, max(v.high) FROM range(4000000) p(x)
        JOIN (SELECT i * i AS low, (i + 1) * (i + 1) AS high FROM range(4000000) r(i)) v
        ON p.x >= v.low AND p.x < v.high GROUP BY 1"""
    assert "BandAggregateExec" not in cloud.run_command("query", sql).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the planner cannot prove that intervals are disjoint")
def test_aggregate_of_intervals_between_neighboring_rows_lists_its_pairs(cloud):
    sql = """EXPLAIN SELECT p.x % 3, max(v.high) FROM range(4000000) p(x)
        JOIN (SELECT i AS low, lead(i) OVER (ORDER BY i) AS high FROM range(4000000) r(i)) v
        ON p.x >= v.low AND p.x < v.high GROUP BY 1"""
    assert "BandAggregateExec" not in cloud.run_command("query", sql).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="statistics do not show that times are uniform")
def test_band_with_fewer_matches_than_horizons_lists_its_pairs(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"k": [0, 1] * 150_000, "ts": range(0, 30_000_000, 100)}})
    calls = ", ".join(f"count(*) FILTER (b.ts <= a.ts + {horizon})" for horizon in range(10, 110, 10))
    sql = f"""EXPLAIN SELECT a.ts % 3, {calls} FROM t a
        JOIN t b ON a.k = b.k AND b.ts BETWEEN a.ts AND a.ts + 200 GROUP BY 1"""
    assert "BandAggregateExec" not in cloud.run_command("query", sql).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="statistics do not show that no symbol is frequent")
def test_self_join_with_few_rows_in_each_time_bucket_stays_a_hash_join(cloud, tmp_path):
    times = pa.array([index * 2000 for index in range(100_000)], pa.timestamp("us"))
    quotes = {"symbol": [f"S{index % 500}" for index in range(100_000)], "ts": times}
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": quotes})
    sql = """EXPLAIN SELECT count(*) FROM t a
        JOIN t b ON a.symbol = b.symbol AND date_trunc('second', a.ts) = date_trunc('second', b.ts)"""
    assert "BandAggregateExec" not in cloud.run_command("query", sql).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="statistics do not prove that a key is unique")
def test_join_on_a_unique_key_builds_no_index_of_its_string_band(cloud, tmp_path):
    codes = [f"C{index}" for index in range(10_000)]
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"k": range(10_000), "low": codes, "high": codes}})
    sql = "EXPLAIN SELECT count(*) FROM t a JOIN t b ON a.k = b.k + 1 AND a.low BETWEEN b.low AND b.high"
    assert "BandJoinExec" not in cloud.run_command("query", sql).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hash join tests a key's rows up to the first match")
def test_exists_with_a_key_and_a_narrow_band_of_strings_uses_an_index(cloud):
    rows = "(SELECT i % 2 AS k, 'C' || i AS code FROM range(200000) r(i))"
    sql = f"""EXPLAIN SELECT count(*) FROM {rows} a
        WHERE EXISTS (FROM {rows} b WHERE a.k = b.k AND a.code BETWEEN b.code AND b.code || '0')"""
    assert "BandJoinExec" in cloud.run_command("query", sql).stdout

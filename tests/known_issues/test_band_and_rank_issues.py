"""Known issues: band aggregates that list their pairs, and tied rows that stay in one task."""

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

"""Known issues: plans that list every pair, are overestimated, leave most rows to one task, or drop a guard."""

import pytest

from tests.support.parquet_files import add_files

TICKS = """SELECT i AS id, (i / 100)::DECIMAL(18, 4) AS price, i::HUGEINT AS volume,
    TIMESTAMP '2026-01-05' + to_seconds(i) AS start_ts, start_ts + to_minutes(i % 90) AS end_ts
    FROM range(20000) r(i)"""


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture(scope="module")
def tick_cloud(cloud, tmp_path_factory):
    cloud = cloud.with_catalog(f"catalogs/{tmp_path_factory.mktemp('plans').name}")
    cloud.run_command("query", f"CREATE TABLE ticks AS {TICKS}")
    return cloud


@mark_issue("a band's bounds must have at most 18 digits")
@pytest.mark.parametrize("column", ["price", "volume"])
def test_band_on_a_wide_number_is_a_band_join(tick_cloud, column):
    sql = f"SELECT a.id, b.id FROM ticks a JOIN ticks b ON b.{column} BETWEEN a.{column} - 1 AND a.{column} + 1"
    assert "BandJoinExec" in tick_cloud.run_command("query", f"EXPLAIN {sql}").stdout


@mark_issue("the aggregated input must have one time with fixed offsets")
def test_aggregate_of_the_input_with_the_intervals_lists_no_pairs(tick_cloud):
    sql = "SELECT a.id, count(*) FROM ticks a JOIN ticks b ON a.start_ts BETWEEN b.start_ts AND b.end_ts GROUP BY a.id"
    assert "BandAggregateExec" in tick_cloud.run_command("query", f"EXPLAIN {sql}").stdout


@mark_issue("no aggregate moves below an equi-join, so its 2e11 pairs are listed")
def test_aggregate_of_a_join_on_a_time_bucket_finishes(cloud):
    rows = "(SELECT i // 300000 AS bucket, i % 2 AS size FROM range(600000) r(i))"
    sql = f"SELECT sum(b.size) AS total FROM {rows} a JOIN {rows} b USING (bucket)"
    process = cloud.run_command("query", sql, "--workers", 1, "--timeout=3s", check=False)
    assert process.stdout == f"total\n{300_000**2}\n", process.stderr


@mark_issue("the length of an overflowed dictionary is taken for the distinct count")
def test_join_on_a_unique_key_has_a_small_estimate(cloud, tmp_path):
    cloud = cloud.with_catalog(f"catalogs/{tmp_path.name}")
    cloud.run_command("query", "CREATE TABLE orders AS SELECT range AS id FROM range(1000000)")
    sql = "SELECT count(*) FROM orders" + "".join(f" JOIN orders o{index} USING (id)" for index in range(5))
    assert cloud.estimate_query(sql)["cost_dollars"] < 0.01


@mark_issue("the ranges of an exchange never divide peers")
def test_rows_that_tie_in_a_rank_are_shared_by_tasks(cloud, tmp_path):
    row_count = 200_000
    sizes = [100 if index % 4 else index for index in range(row_count)]
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"size": sizes}})
    sql = "SELECT percent_rank() OVER (ORDER BY size) FROM t"
    stages = cloud.run_query(sql, worker_count=8).statistics["stages"]
    for stage in (stage for stage in stages if "window" in stage["label"]):
        assert stage["reported_task_count"] >= stage["task_count"]
        assert stage["max_task_output_row_count"] < row_count / 2


@mark_issue("the rewrite for an open bound evaluates the bound for each row")
def test_earlier_operand_of_or_guards_a_cast_in_a_band(cloud, tmp_path):
    columns = {"n": [1, 2, 3], "is_open": [True] * 3, "text": ["1", "none", "3"]}
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": columns})
    sql = "SELECT count(*) AS pair_count FROM t a JOIN t b ON b.n >= a.n AND (a.is_open OR b.text::BIGINT < a.n + 2)"
    process = cloud.run_command("query", sql, check=False)
    assert process.stdout == "pair_count\n6\n", process.stderr

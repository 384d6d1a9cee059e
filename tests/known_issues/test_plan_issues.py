"""Known issues: plans that list every pair, are overestimated, leave most rows to one task, or drop a guard."""

import pytest

from tests.support.parquet_files import add_files


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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


@mark_issue("the rewrite for an open bound evaluates the bound for each row")
def test_earlier_operand_of_or_guards_a_cast_in_a_band(cloud, tmp_path):
    columns = {"n": [1, 2, 3], "is_open": [True] * 3, "text": ["1", "none", "3"]}
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": columns})
    sql = "SELECT count(*) AS pair_count FROM t a JOIN t b ON b.n >= a.n AND (a.is_open OR b.text::BIGINT < a.n + 2)"
    process = cloud.run_command("query", sql, check=False)
    assert process.stdout == "pair_count\n6\n", process.stderr

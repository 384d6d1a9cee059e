"""Known issue: a plan that lists every pair."""

import pytest


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_issue("no aggregate moves below an equi-join, so its 2e11 pairs are listed")
def test_aggregate_of_a_join_on_a_time_bucket_finishes(cloud):
    rows = "(SELECT i // 300000 AS bucket, i % 2 AS size FROM range(600000) r(i))"
    sql = f"SELECT sum(b.size) AS total FROM {rows} a JOIN {rows} b USING (bucket)"
    process = cloud.run_command("query", sql, "--workers", 1, "--timeout=3s", check=False)
    assert process.stdout == f"total\n{300_000**2}\n", process.stderr

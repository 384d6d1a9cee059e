"""Known issue: a join with few pairs becomes a band aggregate, whose passes take quadratic time beyond memory."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without statistics, all rows count as one bucket")
def test_aggregate_of_a_join_with_two_rows_for_each_key_keeps_its_hash_join(cloud):
    rows = "(SELECT i // 2 AS k, i FROM range(12000000) r(i))"
    sql = f"EXPLAIN SELECT count(*), max(b.i) FROM {rows} a JOIN {rows} b ON a.k = b.k"
    assert "BandAggregateExec" not in cloud.run_command("query", sql).stdout

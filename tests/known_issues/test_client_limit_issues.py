"""Known issues: small inputs that exhaust the client's stack, memory or time, or the size of an invocation."""

import pytest

from tests.support.parquet_files import add_files


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_issue("each subquery adds a join of all earlier columns, so twice the subqueries give 3.2 times the plan")
def test_plan_size_is_linear_in_the_subquery_count(cloud, tmp_path):
    """The planning time follows the size of the plan, which does not depend on the machine."""
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {f"c{index}": [1, 2, 3] for index in range(300)}})
    subqueries = [f"(SELECT min(u.c1) FROM t u WHERE u.c0 = t.c0 - {offset})" for offset in range(200)]
    half_size, full_size = (
        len(cloud.run_command("query", f"EXPLAIN SELECT {', '.join(subqueries[:count])} FROM t").stdout)
        for count in (100, 200)
    )
    assert full_size < 2.2 * half_size

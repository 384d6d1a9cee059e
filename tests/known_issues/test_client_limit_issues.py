"""Known issues: small inputs that exhaust the client's stack, memory or time, or the size of an invocation."""

import pytest

from tests.support.limited_clients import run_limited_query
from tests.support.parquet_files import add_files


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_issue("each subquery adds a join of all earlier columns, so planning takes 2 to 3 CPU seconds")
def test_statement_with_hundreds_of_subqueries_is_planned_in_a_second(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {f"c{index}": [1, 2, 3] for index in range(300)}})
    subqueries = ", ".join(f"(SELECT min(u.c1) FROM t u WHERE u.c0 = t.c0 - {offset})" for offset in range(200))
    process = run_limited_query(cloud, f"SELECT {subqueries} FROM t", "--dry-run", cpu_seconds=1)
    assert process.returncode == 0, process.stderr

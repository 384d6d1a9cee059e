"""Known issues: small inputs that exhaust the client's stack, memory or time, or the size of an invocation."""

import pytest

from tests.support.limited_clients import run_limited_query
from tests.support.parquet_files import add_files

# Planning either takes over 40 s of CPU time, or over 1 GB.
SLOWLY_PLANNED_STATEMENTS = {
    "summarize": "SUMMARIZE t",
    "correlated_subqueries": "SELECT {} FROM t".format(
        ", ".join(f"(SELECT min(u.c1) FROM t u WHERE u.c0 = t.c0 - {offset})" for offset in range(200))
    ),
}


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_issue("the planner's time grows much faster than the number of expressions")
@pytest.mark.parametrize("name", SLOWLY_PLANNED_STATEMENTS)
def test_statement_with_hundreds_of_columns_is_planned(cloud, tmp_path, name):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {f"c{index}": [1, 2, 3] for index in range(300)}})
    process = run_limited_query(cloud, SLOWLY_PLANNED_STATEMENTS[name], "--dry-run", cpu_seconds=2)
    assert process.returncode == 0, process.stderr

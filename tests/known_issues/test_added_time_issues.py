"""Known issues of the sum of a date and a time."""

import pytest

from harness.process import CommandError
from tests.sql.test_zoned_times import clocks  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="typeof drops its operand before the planner sees it")
def test_type_name_of_a_date_plus_a_zoned_time_has_the_zone(clocks):  # noqa: F811
    table = clocks.run_query("SELECT typeof(DATE '2026-01-05' + clock) AS name FROM t").table
    assert table["name"].to_pylist() == ["TIMESTAMP WITH TIME ZONE"]


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the operand's marker has the lambda's generated name")
def test_date_plus_time_in_a_lambda_matches_its_grouping_key(clocks):  # noqa: F811
    key = "list_transform([1, 2], x -> DATE '2026-01-05' + (plain + to_hours(x)))"
    assert clocks.run_query(f"SELECT len({key}) AS n FROM t GROUP BY {key}").table["n"].to_pylist() == [2]

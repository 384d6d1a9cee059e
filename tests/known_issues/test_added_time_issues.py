"""Known issues of the sum of a date and a time."""

import pytest

from tests.sql.test_zoned_times import clocks  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="typeof drops its operand before the planner sees it")
def test_type_name_of_a_date_plus_a_zoned_time_has_the_zone(clocks):  # noqa: F811
    table = clocks.run_query("SELECT typeof(DATE '2026-01-05' + clock) AS name FROM t").table
    assert table["name"].to_pylist() == ["TIMESTAMP WITH TIME ZONE"]

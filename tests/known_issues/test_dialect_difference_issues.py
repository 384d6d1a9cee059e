"""Rare statements whose result differs from DuckDB's."""

import duckdb
import pytest

from harness.process import CommandError

ROWS = "(SELECT i, i % 3 AS g, 'a' || i % 2 AS s FROM range(12) r(i))"
# Each has a time zone and a query.
QUERIES = {
    "random_for_equal_outer_values": (
        "UTC",
        f"SELECT count(DISTINCT (SELECT max(u.i + random()) FROM {ROWS} u WHERE u.g = t.g)) FROM {ROWS} t",
    ),
    "whole_months_in_a_repeated_hour": (
        "America/New_York",
        "SELECT date_sub('month', TIMESTAMPTZ '2024-10-03 01:30', TIMESTAMPTZ '2024-11-03 01:30-04')",
    ),
    "whole_days_across_a_skipped_hour": (
        "America/New_York",
        "SELECT date_sub('day', TIMESTAMPTZ '2024-03-09 02:30', TIMESTAMPTZ '2024-03-10 03:15')",
    ),
    "subtraction_onto_a_skipped_day": ("Pacific/Apia", "SELECT TIMESTAMPTZ '2011-12-31 12:00' - INTERVAL 1 DAY"),
    "subtraction_across_a_skipped_day": (
        "Pacific/Apia",
        "SELECT TIMESTAMPTZ '2012-01-30 12:00' - INTERVAL '1 month 1 day'",
    ),
    "any_after_between": ("UTC", "SELECT 1 BETWEEN 0 AND 2 = ANY([true])"),
    "grouping_key_inside_seven_coalesce_calls": (
        "UTC",
        f"SELECT {'coalesce(' * 8}nullif(g, 0), i){', 1::BIGINT)' * 7} FROM {ROWS} GROUP BY coalesce(nullif(g, 0), i)",
    ),
    "mad_of_timestamps": ("UTC", "SELECT mad(make_timestamp(i)) FROM unnest([1, 2, 6, 13]) r(i)"),
    "array_length_in_a_struct": ("UTC", "SELECT TRY_CAST({'a': [1, 2, 3]} AS STRUCT(a INT[2]))"),
    "try_cast_of_map_keys": ("UTC", "SELECT TRY_CAST(MAP {'a': 1} AS MAP(INT, INT))"),
    "field_order_of_case": ("UTC", "SELECT if(i = 0, {'a': 1, 'b': 2}, {'b': 3, 'a': 4}) FROM range(1) r(i)"),
    "parentheses_in_a_map_type": ("UTC", "SELECT MAP {'a': 1}::MAP(VARCHAR, DECIMAL(5, 1))"),
    "negated_like_of_a_grouping_key": ("UTC", f"SELECT NOT (s LIKE 'a%') FROM {ROWS} GROUP BY s LIKE 'a%'"),
    "try_of_a_grouping_key": ("UTC", f"SELECT TRY((g + 1) * 2) FROM {ROWS} GROUP BY g + 1"),
}


@pytest.mark.xfail(strict=True, raises=(AssertionError, CommandError), reason="the result differs, or is an error")
@pytest.mark.parametrize("name", QUERIES)
def test_statement_gives_the_rows_of_duckdb(cloud, name):
    zone, query = QUERIES[name]
    sql = f"SET TimeZone = '{zone}'; SELECT COLUMNS(*)::VARCHAR FROM ({query}) ORDER BY ALL"
    expected = duckdb.connect().sql(sql).fetchall()
    assert [(value,) for value in cloud.run_query(sql).table[0].to_pylist()] == expected

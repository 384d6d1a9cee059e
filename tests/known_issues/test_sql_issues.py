"""Forms of documented SQL features that DuckDB answers, and that coldq refuses with an error."""

import duckdb
import pytest

TABLE = """WITH RECURSIVE t AS (SELECT i::INT AS i, i % 3 AS g, ['a', 'b', 'c'][1 + i % 3] AS name, i % 2 = 0 AS b,
    TIMESTAMP '2026-01-05' + to_minutes(47 * i) AS ts FROM range(7) r(i)) """
QUERIES = {
    "nth_value_of_column": "SELECT nth_value(i, g + 1) OVER (ORDER BY i) FROM t",
    "lag_of_column_ignoring_nulls": "SELECT lag(i, g IGNORE NULLS) OVER (ORDER BY i) FROM t",
    "range_frame_over_interval": """SELECT count(*) OVER (ORDER BY ts - TIMESTAMP '2026-01-01'
        RANGE INTERVAL 1 HOUR PRECEDING) FROM t""",
    "subquery_on_both_inputs_of_outer_join": """SELECT l.i, r.i FROM t l
        LEFT JOIN t r ON r.i = (SELECT max(i) FROM t c WHERE c.g = l.g AND c.b = r.b)""",
    "outer_aggregate_in_subquery": "SELECT g FROM t GROUP BY g HAVING EXISTS (FROM t u WHERE u.i = sum(t.i))",
    "correlated_subquery_in_recursive_term": """, r(k) AS (SELECT 1 UNION ALL
        SELECT (SELECT min(i) FROM t WHERE i > k) FROM r WHERE k < 4) FROM r""",
    "self_join_in_recursive_term": ", r(k) AS (SELECT 1 UNION ALL SELECT x.k + y.k FROM r x, r y WHERE x.k < 9) FROM r",
    "pivot_values_from_subquery": "FROM (PIVOT (SELECT 1 AS k, 2 AS v) ON k IN (SELECT 1) USING max(v))",
    "like_column_with_escape": "SELECT name LIKE name || '%' ESCAPE '$' FROM t",
    "glob_of_column": "SELECT name GLOB name FROM t",
    "cast_of_text_to_list": "SELECT '[1, 2]'::INT[]",
    "series_up_to_the_largest_bigint": f"SELECT count(*) FROM generate_series({2**63 - 100_001}, {2**63 - 1})",
    "failing_operand_before_a_true_one": "SELECT i FROM t WHERE g::UTINYINT - 1::UTINYINT < 4 OR g = 0",
    "failing_operand_after_a_subquery": """SELECT i FROM t
        WHERE i NOT IN (SELECT i FROM t WHERE g > 0) OR (1 / g)::INT = 1""",
    "type_nested_70_levels": f"SELECT len({'[' * 70}i{']' * 70}) FROM t",
}


@pytest.mark.xfail(strict=True, reason="the form is refused")
@pytest.mark.parametrize("name", QUERIES)
def test_form_gives_the_rows_of_duckdb(cloud, name):
    sql = f"SELECT COLUMNS(*)::VARCHAR FROM ({TABLE}{QUERIES[name]}) ORDER BY ALL"
    columns = cloud.run_query(sql).table.columns
    assert list(zip(*(column.to_pylist() for column in columns), strict=True)) == duckdb.sql(sql).fetchall()

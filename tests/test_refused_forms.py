"""Forms that DuckDB answers, and that the manual lists as refused. No worker starts for them."""

import pytest

from harness.process import CommandError

TABLE = """WITH RECURSIVE t AS (SELECT i::INT AS i, i % 3 AS g, ['a', 'b', 'c'][1 + i % 3] AS name, i % 2 = 0 AS b,
    TIMESTAMP '2026-01-05' + to_minutes(47 * i) AS ts FROM range(7) r(i)) """
QUERIES = {
    "subquery_on_both_inputs_of_outer_join": """SELECT l.i, r.i FROM t l
        LEFT JOIN t r ON r.i = (SELECT max(i) FROM t c WHERE c.g = l.g AND c.b = r.b)""",
    "outer_aggregate_in_subquery": "SELECT g FROM t GROUP BY g HAVING EXISTS (FROM t u WHERE u.i = sum(t.i))",
    "correlated_subquery_in_recursive_term": """, r(k) AS (SELECT 1 UNION ALL
        SELECT (SELECT min(i) FROM t WHERE i > k) FROM r WHERE k < 4) FROM r""",
    "self_join_in_recursive_term": ", r(k) AS (SELECT 1 UNION ALL SELECT x.k + y.k FROM r x, r y WHERE x.k < 9) FROM r",
    "pivot_values_from_subquery": "FROM (PIVOT (SELECT 1 AS k, 2 AS v) ON k IN (SELECT 1) USING max(v))",
    "cast_of_text_to_struct": "SELECT '{a: 1}'::STRUCT(a INT)",
    "nth_value_in_months": "SELECT nth_value(i, g) OVER (ORDER BY ts RANGE INTERVAL 1 MONTH PRECEDING) FROM t",
    "type_nested_70_levels": f"SELECT len({'[' * 70}i{']' * 70}) FROM t",
}


@pytest.mark.parametrize("name", QUERIES)
def test_form_is_refused_by_the_planner(cloud, name):
    with pytest.raises(CommandError, match=r"not supported|exceeds the limit|must be a constant|cannot contain"):
        cloud.estimate_query(TABLE + QUERIES[name])

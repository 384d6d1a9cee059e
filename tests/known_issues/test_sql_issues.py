"""Forms of SQL features that DuckDB answers, and that coldq refuses or answers differently."""

import duckdb
import pytest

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
    "infinite_date_minus_null": "SELECT if(b, DATE 'infinity', ts::DATE) - if(b, NULL, ts::DATE) FROM t",
    "random_below_a_full_join": """SELECT count(DISTINCT (SELECT max(u.i + r) FROM (SELECT i, g, random() AS r FROM t) u
        FULL JOIN t v ON u.i = v.i WHERE u.g = t.g)) FROM t""",
    "random_in_a_recursive_term": """, r(k, n) AS (SELECT 0, 0 FROM range(1000) UNION ALL
        SELECT k, n + 1 FROM r WHERE n = 0 AND EXISTS (FROM t WHERE i = k AND random() < 0.5))
        SELECT count(*) BETWEEN 1001 AND 1999 FROM r""",
    "type_nested_70_levels": f"SELECT len({'[' * 70}i{']' * 70}) FROM t",
}


@pytest.mark.xfail(strict=True, reason="the form is refused, or random values are shared")
@pytest.mark.parametrize("name", QUERIES)
def test_form_gives_the_rows_of_duckdb(cloud, name):
    sql = f"SELECT COLUMNS(*)::VARCHAR FROM ({TABLE}{QUERIES[name]}) ORDER BY ALL"
    columns = cloud.run_query(sql).table.columns
    assert list(zip(*(column.to_pylist() for column in columns), strict=True)) == duckdb.sql(sql).fetchall()

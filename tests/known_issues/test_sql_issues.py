"""Forms of SQL features that DuckDB answers, and that coldq refuses or answers differently."""

import duckdb
import pytest

TABLE = """WITH RECURSIVE t AS (SELECT i::INT AS i, i % 3 AS g, ['a', 'b', 'c'][1 + i % 3] AS name, i % 2 = 0 AS b,
    TIMESTAMP '2026-01-05' + to_minutes(47 * i) AS ts FROM range(7) r(i)) """
QUERIES = {
    "subquery_on_both_inputs_of_lateral_outer_join": """SELECT l.i, r.i FROM t l
        LEFT JOIN LATERAL (FROM t WHERE i > l.i) r ON r.i = (SELECT max(i) FROM t c WHERE c.g = l.g AND c.b = r.b)""",
    "subquery_in_outer_aggregate": "SELECT (SELECT sum(t.i + (SELECT 1))) FROM t",
    "random_in_correlated_recursive_table": """SELECT count(DISTINCT (WITH RECURSIVE c(n, r) AS (SELECT 1, random()
        UNION ALL SELECT n + 1, r FROM c WHERE n < 2) SELECT max(r) + g FROM c)) FROM t""",
    "random_rows_read_twice_in_recursive_term": """, r(k, n) AS (SELECT 0, 0 FROM range(1000) UNION ALL
        SELECT k, n + 1 FROM r WHERE n = 0 AND EXISTS (FROM t WHERE i = k AND random() < 0.7)
        AND (SELECT max(random()) FROM t WHERE g = k) < 0.9) SELECT count(*) BETWEEN 1001 AND 1999 FROM r""",
    "random_table_read_twice_in_recursive_term": """, r(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM r WHERE
        EXISTS (WITH c AS (FROM t WHERE random() < 2) FROM c JOIN c d USING (i) WHERE c.i = k)) FROM r""",
    "type_nested_70_levels": f"SELECT len({'[' * 70}i{']' * 70}) FROM t",
}


@pytest.mark.xfail(strict=True, reason="the form is refused")
@pytest.mark.parametrize("name", QUERIES)
def test_form_gives_the_rows_of_duckdb(cloud, name):
    sql = f"SELECT COLUMNS(*)::VARCHAR FROM ({TABLE}{QUERIES[name]}) ORDER BY ALL"
    columns = cloud.run_query(sql).table.columns
    assert list(zip(*(column.to_pylist() for column in columns), strict=True)) == duckdb.sql(sql).fetchall()


@pytest.mark.xfail(strict=True, reason="the random values of a view or a NOT MATERIALIZED table are shared")
@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (
            """CREATE TEMP VIEW v AS SELECT random() AS r; WITH RECURSIVE w(k, x) AS (SELECT 1, 2e0 UNION ALL
            SELECT k + 1, r FROM v, w WHERE k < 5) SELECT count(DISTINCT x) AS n FROM w""",
            5,
        ),
        (
            """SELECT count(*) AS n FROM range(5) u(j), LATERAL (WITH c AS NOT MATERIALIZED
            (SELECT random() + j AS r FROM range(3)) SELECT r FROM c a JOIN c b USING (r))""",
            0,
        ),
        (
            """CREATE TEMP VIEW v AS SELECT max(random()) AS r FROM range(9);
            SELECT count(DISTINCT (SELECT r + j * 0 FROM v)) AS n FROM range(5) u(j)""",
            5,
        ),
    ],
    ids=["view_in_recursive_term", "correlated_table_with_two_references", "aggregating_view_in_subquery"],
)
def test_inlined_table_is_drawn_for_each_evaluation(cloud, sql, expected):
    assert cloud.run_query(sql).table.to_pylist() == [{"n": expected}]

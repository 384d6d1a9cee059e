"""Forms of SQL features that DuckDB answers, and that coldq refuses or answers differently."""

import subprocess

import duckdb
import pytest

from harness.process import build_environment

TABLE = """WITH RECURSIVE t AS (SELECT i::INT AS i, i % 3 AS g, ['a', 'b', 'c'][1 + i % 3] AS name, i % 2 = 0 AS b,
    TIMESTAMP '2026-01-05' + to_minutes(47 * i) AS ts FROM range(7) r(i)) """
QUERIES = {
    "subquery_on_both_inputs_of_lateral_outer_join": """SELECT l.i, r.i FROM t l
        LEFT JOIN LATERAL (FROM t WHERE i > l.i) r ON r.i = (SELECT max(i) FROM t c WHERE c.g = l.g AND c.b = r.b)""",
    "subquery_in_outer_aggregate": "SELECT (SELECT sum(t.i + (SELECT 1))) FROM t",
    "random_in_correlated_recursive_table": """SELECT count(DISTINCT (WITH RECURSIVE c(n, r) AS (SELECT 1, random()
        UNION ALL SELECT n + 1, r FROM c WHERE n < 2) SELECT max(r) + g FROM c)) FROM t""",
    "outer_alias_in_aggregate": "SELECT i + 1 AS a, (SELECT sum(a)) FROM t GROUP BY i",
    "correlated_subquery_as_grouping_key": "SELECT (SELECT t.g + 1), count(*) FROM t GROUP BY (SELECT t.g + 1)",
    "outer_table_as_row": "SELECT (SELECT o) FROM (SELECT i, g FROM t) o",
    "count_of_qualified_star": "SELECT count(t.*) FROM t",
    "rank_with_argument_order": "SELECT i, rank(ORDER BY g) OVER () FROM t",
    "type_nested_70_levels": f"SELECT len({'[' * 70}i{']' * 70}) FROM t",
}


@pytest.mark.xfail(strict=True, reason="the form is refused")
@pytest.mark.parametrize("name", QUERIES)
def test_form_gives_the_rows_of_duckdb(cloud, name):
    sql = f"SELECT COLUMNS(*)::VARCHAR FROM ({TABLE}{QUERIES[name]}) ORDER BY ALL"
    columns = cloud.run_query(sql).table.columns
    assert list(zip(*(column.to_pylist() for column in columns), strict=True)) == duckdb.sql(sql).fetchall()


@pytest.mark.xfail(strict=True, reason="both inputs of the join are evaluated for each outer row before the equality")
def test_random_rows_below_a_full_join_are_joined_by_key(cloud):
    sql = """EXPLAIN SELECT count(*) FROM range(1000) o(id)
        WHERE EXISTS (FROM (FROM range(3000) r(id) WHERE random() < 0.5) a
        FULL JOIN range(3000) b(id) ON a.id = b.id WHERE a.id = o.id)"""
    plan = subprocess.check_output([cloud.binary_path, "query", sql], env=build_environment(cloud.variables), text=True)
    assert "CrossJoin" not in plan
    assert "NestedLoopJoin" not in plan


@pytest.mark.xfail(strict=True, reason="the form is refused")
def test_correlated_subquery_reads_view_with_random_recursive_table(cloud):
    view_sql = """CREATE VIEW random_recursion AS WITH RECURSIVE c(n, r) AS (SELECT 1, random()
        UNION ALL SELECT n + 1, random() FROM c WHERE n < 3) FROM c"""
    sql = "SELECT (SELECT count(*) FROM random_recursion WHERE n > i AND r < 2) FROM range(3) o(i) ORDER BY i"
    expected = duckdb.connect().execute(view_sql).execute(sql).fetchall()
    cloud.run_command("query", view_sql)
    try:
        assert [(count,) for count in cloud.run_query(sql).table.column(0).to_pylist()] == expected
    finally:
        cloud.run_command("query", "DROP VIEW random_recursion")

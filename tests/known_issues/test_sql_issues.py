"""Forms of SQL features that DuckDB answers, and that coldq refuses or answers differently."""

import duckdb
import pytest

from harness.process import CommandError

TABLE = """WITH RECURSIVE t AS (SELECT i::INT AS i, i % 3 AS g, ['a', 'b', 'c'][1 + i % 3] AS name, i % 2 = 0 AS b,
    TIMESTAMP '2026-01-05' + to_minutes(47 * i) AS ts FROM range(7) r(i)) """
# Each query, and a part of its error message.
QUERIES = {
    "subquery_on_both_inputs_of_recursive_outer_join": (
        """, w(k) AS (SELECT 0 UNION ALL SELECT coalesce(r.i, 9) FROM w LEFT JOIN t r
        ON r.i = (SELECT min(i) FROM t c WHERE c.i > w.k AND c.b = r.b) WHERE k < 3) FROM w""",
        "a subquery in ON that reads both inputs",
    ),
    "random_recursion_without_initial_rows": (
        """SELECT (WITH RECURSIVE c(n) AS (SELECT i FROM range(3) r(i) WHERE i + random() > 5 UNION ALL
        SELECT coalesce(max(n), 0) + 1 FROM c HAVING coalesce(max(n), 0) < 3)
        SELECT count(*) FROM c WHERE n > j) AS row_count FROM range(2) o(j)""",
        "if its initial query may be empty",
    ),
    "subquery_in_outer_aggregate": ("SELECT (SELECT sum(t.i + (SELECT 1))) FROM t", "a subquery inside an aggregate"),
    "outer_alias_in_aggregate": ("SELECT i + 1 AS a, (SELECT sum(a)) FROM t GROUP BY i", "`a` inside an aggregate"),
    "correlated_subquery_as_grouping_key": (
        "SELECT (SELECT t.g + 1), count(*) FROM t GROUP BY (SELECT t.g + 1)",
        "`g` must appear in GROUP BY",
    ),
    "outer_table_as_row": ("SELECT (SELECT o) FROM (SELECT i, g FROM t) o", "column `o` does not exist"),
    "count_of_qualified_star": ("SELECT count(t.*) FROM t", "the argument `t.*` of `count`"),
    "rank_with_argument_order": ("SELECT i, rank(ORDER BY g) OVER () FROM t", "found: BY"),
    "type_nested_70_levels": (f"SELECT len({'[' * 70}i{']' * 70}) FROM t", "60 levels of nesting in a type"),
}
RANDOM_INPUTS = {
    "full_join": """SELECT a.id, r FROM (SELECT id, {value} AS r FROM range(3000) s(id)) a
        FULL JOIN range(3000) b(id) ON a.id = b.id""",
    "limit": "SELECT id, {value} AS r FROM range(3000) s(id) ORDER BY id LIMIT 2000",
}


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the form is refused")
@pytest.mark.parametrize("name", QUERIES)
def test_form_gives_the_rows_of_duckdb(cloud, name):
    query, message = QUERIES[name]
    sql = f"SELECT COLUMNS(*)::VARCHAR FROM ({TABLE}{query}) ORDER BY ALL"
    expected = duckdb.sql(sql).fetchall()
    try:
        columns = cloud.run_query(sql).table.columns
    except CommandError as error:
        assert message in str(error)
        raise
    assert list(zip(*(column.to_pylist() for column in columns), strict=True)) == expected


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the input is evaluated for each outer row before the equality"
)
@pytest.mark.parametrize("is_view", [False, True])
@pytest.mark.parametrize("name", RANDOM_INPUTS)
def test_random_rows_of_a_subquery_are_joined_by_key(cloud, name, is_view):
    def has_join_without_keys(value):
        rows = RANDOM_INPUTS[name].format(value=value)
        definition, source = (f"CREATE TEMP VIEW v AS {rows};", "v") if is_view else ("", f"({rows}) v")
        sql = f"""{definition} EXPLAIN SELECT count(*) FROM range(1000) o(id)
            WHERE EXISTS (FROM {source} WHERE v.id = o.id AND r < 0.5)"""
        plan = cloud.run_command("query", sql).stdout
        return "CrossJoin" in plan or "NestedLoopJoin" in plan

    assert not has_join_without_keys("sin(id)")
    if has_join_without_keys("random()"):
        pytest.fail("the plan joins each outer row with each row of the input")

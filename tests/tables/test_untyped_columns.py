"""A column that has only Parquet's null type is an untyped NULL, as in DuckDB."""

import duckdb
import pytest

from tests.support.optimized_tables import Table
from tests.support.parquet_files import encode_file

COLUMNS = {"day": [1, 1, 2], "id": [1, 2, 3], "c": [None] * 3}
DEFAULT_SQL = "SELECT DISTINCT coalesce(c, '007') FROM {}"
QUERIES = [
    "SELECT coalesce(c, '007'), typeof(c), c + 1, upper(c), c IS NULL, coalesce(c, DATE '2026-01-05') FROM t",
    "SELECT bit_count(c), make_timestamp_ms(c) FROM t",
    "SELECT c FROM t UNION ALL SELECT '007'",
    "SELECT sum(c), max(c), count(c), count(DISTINCT c), avg(c), min(id) FROM t",
    "SELECT c, count(*) FROM t GROUP BY c",
    "SELECT count(*) FROM t WHERE c = 'abc' OR id = 1",
    "SELECT a.id, b.id FROM t a FULL JOIN t b USING (c)",
    "SELECT id, rank() OVER (PARTITION BY c ORDER BY c, id), lag(c) OVER (ORDER BY id) FROM t",
    "SELECT id, id NOT IN (SELECT c FROM t), EXISTS (FROM t u WHERE u.c IS NOT DISTINCT FROM t.c) FROM t",
]


@pytest.fixture
def table(cloud):
    table = Table(cloud)
    table.put_file("a.parquet", **COLUMNS)
    table.add_files()
    return table


def test_queries_of_an_untyped_column_match_the_reference(table, tmp_path):
    (tmp_path / "a.parquet").write_bytes(encode_file(COLUMNS))
    reference = duckdb.connect()
    reference.execute(f"CREATE VIEW t AS FROM '{tmp_path}/a.parquet'")
    for query in QUERIES:
        sql = f"SELECT COLUMNS(*)::VARCHAR FROM ({query}) ORDER BY ALL"
        columns = table.cloud.run_query(sql).table.columns
        assert list(zip(*(column.to_pylist() for column in columns), strict=True)) == reference.sql(sql).fetchall(), sql


def test_url_and_local_file_keep_a_text_default(table, tmp_path):
    assert table.run_sql(DEFAULT_SQL.format(f"'{table.url}/*.parquet'")) == ["007"]
    (tmp_path / "a.parquet").write_bytes(encode_file(COLUMNS))
    process = table.cloud.run_command("query", DEFAULT_SQL.format("u"), "--table", f"u={tmp_path}/a.parquet")
    assert process.stdout.splitlines()[1:] == ["007"]


@pytest.mark.parametrize("sort_columns", ["id", "c,id"])
def test_column_stays_untyped_through_maintenance(table, sort_columns):
    table.run_sql("INSERT INTO t VALUES (2, 4, NULL)")
    table.optimize_files("--partition-by", "day", "--sort-by", sort_columns)
    assert table.run_sql(DEFAULT_SQL.format("t")) == ["007"]
    table.run_sql("DELETE FROM t WHERE coalesce(c, '007')::VARCHAR = '007' AND id = 2")
    table.optimize_files()
    table.promote_parts("--all")
    table.refresh_files()
    assert table.run_sql("SELECT id, coalesce(c, '007') FROM t ORDER BY id") == ["1,007", "3,007", "4,007"]


def test_declared_type_ends_an_untyped_column(table):
    table.refresh_files("--type", "c=INTEGER")
    table.run_sql("INSERT INTO t VALUES (2, 4, 5)")
    assert sorted(table.run_sql(DEFAULT_SQL.format("t"))) == ["5", "7"]


def test_materialized_view_follows_the_type_of_a_later_file(table):
    query = "SELECT day, max(coalesce(c, '007')::VARCHAR) AS text, max(c) AS c FROM t GROUP BY day"
    table.run_sql(f"CREATE MATERIALIZED VIEW v PARTITION BY day AS {query}")
    table.cloud.run_command("table", "refresh")
    assert table.run_sql("FROM v ORDER BY day") == ["1,007,", "2,007,"]
    table.put_file("b.parquet", day=[3], id=[4], c=duckdb.sql("SELECT 5::INTEGER").to_arrow_table()[0])
    table.refresh_files()
    url_query = query.replace("FROM t", f"FROM '{table.url}/*.parquet'")
    for source in ["v", f"({query})", f"({url_query})"]:
        assert table.run_sql(f"FROM {source} ORDER BY day") == ["1,7,", "2,7,", "3,5,5"]


def test_materialized_view_keeps_an_untyped_column(table):
    table.run_sql("CREATE MATERIALIZED VIEW v PARTITION BY day AS FROM t")
    table.run_sql("CREATE MATERIALIZED VIEW w PARTITION BY day AS FROM v")
    for _ in range(2):
        assert [table.run_sql(DEFAULT_SQL.format(name)) for name in "vw"] == [["007"]] * 2
        assert table.run_sql("FROM w ORDER BY id") == ["1,1,", "1,2,", "2,3,"]
        table.cloud.run_command("table", "refresh")

"""Temporary definitions of a connection, DB-API 2.0, and the libraries that use it or SQLAlchemy."""

import re
import sys
from decimal import Decimal

import pandas
import polars
import pytest
import sqlalchemy
from sqlalchemy.dialects import registry

ENTRY_POINT = ("coldq", "coldq.sqlalchemy_dialect", "ColdqDialect")


@pytest.fixture
def engine(coldq, tables):
    registry.register(*ENTRY_POINT)
    url = tables.variables["COLDQ_URL"].replace("s3://", "coldq://")
    return sqlalchemy.create_engine(f"{url}?timeout=120&env_file={tables.directory / 'env'}")


def test_connection_keeps_temporary_definitions_to_itself(coldq, connection, tables):
    connection.sql("SET VARIABLE bound = 3; CREATE MACRO twice(x) AS 2 * x")
    created = connection.sql("CREATE TEMP TABLE head AS SELECT n, random() AS r FROM numbers WHERE n < ?", [5])
    connection.sql("CREATE TEMP VIEW total AS SELECT twice(count(*)), max(r) FROM head WHERE n < getvariable('bound')")
    rows = connection.sql("FROM total").fetchall()
    assert (created.row_count, rows[0][0]) == (5, 6) and rows == connection.sql("FROM total").fetchall()
    with pytest.raises(coldq.ProgrammingError, match="`total` does not exist"):
        coldq.connect(tables.variables["COLDQ_URL"], env_file=tables.directory / "env").sql("FROM total")
    with pytest.raises(coldq.ProgrammingError, match="cannot have bound parameters"):
        connection.sql("CREATE TEMP VIEW v AS SELECT ?", [1])


def test_definition_before_a_query_holds_only_for_its_text(connection):
    for value in (1, 2):
        assert connection.sql(f"CREATE TEMP TABLE t AS SELECT {value}; FROM t").fetchall() == [(value,)]


def test_definitions_of_a_text_take_effect_in_order(connection):
    sql = """CREATE MACRO f() AS 1; CREATE TEMP TABLE a AS SELECT f() AS v; CREATE OR REPLACE MACRO f() AS 2;
        SET VARIABLE y = getvariable('x'); SET VARIABLE x = 3; SELECT v, f(), getvariable('y') FROM a"""
    assert connection.sql(sql).fetchall() == [(1, 2, None)]


def test_time_zone_setting_lasts_unless_a_statement_has_its_own(connection):
    sql = "SELECT hour(ts) FROM samples WHERE id = 1"
    connection.sql("SET TimeZone = 'America/New_York'")
    assert connection.sql(sql).fetchall() == [(9,)]
    assert connection.sql(sql, time_zone="UTC").fetchall() == [(14,)]


def test_cursor_describes_and_streams_rows(coldq, connection):
    cursor = connection.cursor().execute("SELECT n, n::VARCHAR AS s FROM numbers WHERE n >= ? ORDER BY n", (5,))
    assert [column[:2] for column in cursor.description] == [("n", coldq.NUMBER), ("s", coldq.STRING)]
    assert (cursor.rowcount, cursor.fetchone(), cursor.fetchmany(2)) == (199_995, (5, "5"), [(6, "6"), (7, "7")])
    assert (len(cursor.fetchall()), cursor.fetchone()) == (199_992, None)
    assert cursor.execute("CREATE TEMP VIEW v AS SELECT 1").description is None
    with pytest.raises(coldq.ProgrammingError, match="not a query"):
        cursor.fetchall()
    with pytest.raises(coldq.DataError):
        cursor.execute("SELECT note::INT FROM samples")
    connection.close()
    with pytest.raises(coldq.InterfaceError):
        cursor.execute("SELECT 1")


@pytest.mark.filterwarnings("ignore:pandas only supports SQLAlchemy")
@pytest.mark.parametrize("source_name", ["connection", "engine"])
def test_data_frame_libraries_read_queries(request, source_name):
    source, sql = request.getfixturevalue(source_name), "SELECT id, ts, price FROM samples WHERE id = 1"
    assert pandas.read_sql(sql, source)["ts"][0].value == 1_767_623_400_123_456_789
    assert polars.read_database(sql, source)["price"].to_list() == [Decimal("12345678901234.5678")]


def test_sqlalchemy_reflects_tables_and_compiles_expressions(engine):
    assert sqlalchemy.inspect(engine).get_table_names() == ["numbers", "samples"]
    samples = sqlalchemy.Table("samples", sqlalchemy.MetaData(), autoload_with=engine)
    assert (samples.c.price.type.scale, samples.c.ts.type.timezone) == (4, True)
    columns = samples.c.id / 2, sqlalchemy.cast(samples.c.price, sqlalchemy.Float).label("qualify")
    query = sqlalchemy.select(*columns).where(samples.c.id.in_([1, 2])).order_by(samples.c.id.desc()).offset(1)
    with engine.connect() as connection:
        assert (
            connection.execute(query).all() == connection.execute(query.limit(1)).all() == [(0.5, 12345678901234.5678)]
        )
    assert pandas.read_sql("samples", engine)["id"].sum() == 10


def test_jupysql_runs_magics(start_process, package_path, tmp_path):
    script = f"""
from IPython.core.interactiveshell import InteractiveShell
from sqlalchemy.dialects import registry
registry.register{ENTRY_POINT}
shell = InteractiveShell.instance()
shell.run_line_magic("load_ext", "sql")
shell.run_line_magic("sql", "coldq://")
shell.run_line_magic("sql", "CREATE TEMP VIEW head AS SELECT n FROM numbers WHERE n < 4")
print(shell.run_line_magic("sql", "SELECT sum(n) AS total FROM head").dict())
"""
    variables = {"PYTHONPATH": str(package_path), "HOME": str(tmp_path), "PLOOMBER_STATS_ENABLED": "false"}
    stdout, stderr = start_process(sys.executable, "-c", script, variables=variables).communicate(timeout=120)
    assert "{'total': (6,)}" in stdout.splitlines(), stderr


@pytest.mark.parametrize("source", ["coldq://", "connection"])
def test_jupysql_commits_a_transaction_only_at_its_commit(start_process, package_path, tmp_path, source):
    script = f"""
import coldq
from IPython.core.interactiveshell import InteractiveShell
shell = InteractiveShell.instance()
shell.user_ns["connection"] = coldq.connect()
shell.run_line_magic("load_ext", "sql")
shell.run_line_magic("sql", "{source}")
coldq.connect().sql("CREATE TABLE t AS SELECT 1 AS n")
for end in ["ROLLBACK", "INSERT INTO t VALUES ('n/a'); COMMIT", "INSERT INTO t VALUES (2); COMMIT"]:
    shell.run_cell("%%sql\\nBEGIN; DELETE FROM t; " + end)
    shell.run_cell("%sql ROLLBACK")
    print("rows:", coldq.connect().sql("FROM t").to_rows())
"""
    variables = {"PYTHONPATH": str(package_path), "HOME": str(tmp_path), "PLOOMBER_STATS_ENABLED": "false"}
    variables["COLDQ_URL"] = f"s3://coldq/jupysql/{tmp_path.name}"
    stdout, stderr = start_process(sys.executable, "-c", script, variables=variables).communicate(timeout=120)
    assert re.findall("rows: (.*)", stdout) == ["[(1,)]", "[(1,)]", "[(2,)]"], stdout + stderr


def test_jupysql_reports_no_error_for_a_write_on_a_connection_object(start_process, package_path, tmp_path):
    script = """
import coldq
from IPython.core.interactiveshell import InteractiveShell
shell = InteractiveShell.instance()
shell.user_ns["connection"] = coldq.connect()
shell.run_line_magic("load_ext", "sql")
for line in ["connection", "CREATE TABLE t (n INTEGER)", "INSERT INTO t VALUES (1)", "FROM t"]:
    result = shell.run_line_magic("sql", line)
    print(result)
print(result.dict())
"""
    variables = {"PYTHONPATH": str(package_path), "HOME": str(tmp_path), "PLOOMBER_STATS_ENABLED": "false"}
    variables["COLDQ_URL"] = f"s3://coldq/jupysql/{tmp_path.name}"
    stdout, stderr = start_process(sys.executable, "-c", script, variables=variables).communicate(timeout=120)
    assert "{'n': (1,)}" in stdout.splitlines(), stderr

"""A text is split, classified and run by one grammar, and the shell drops no input."""

import subprocess
import uuid

import pexpect
import pytest

from harness.process import build_environment, get_binary_path


@pytest.fixture
def tables(cloud):
    """An empty catalog for each test, since the tests change it."""
    return cloud.with_catalog(f"catalog-{uuid.uuid4().hex}")


@pytest.fixture
def run_script(tables, tmp_path):
    def run(script):
        environment = build_environment(tables.variables)
        command = [get_binary_path(), "shell"]
        return subprocess.run(
            command, input=script, env=environment, cwd=tmp_path, capture_output=True, text=True, timeout=120
        )

    return run


@pytest.fixture
def table_name(connection):
    """The name of a shared table with the one row `id = 0`."""
    connection.sql("CREATE TABLE events AS SELECT 0 AS id")
    return "events"


def list_ids(connection, table_name):
    return [row[0] for row in connection.sql(f"FROM {table_name} ORDER BY id").to_rows()]


@pytest.mark.parametrize("statement", ["DROP TABLE {}", "INSERT INTO {} VALUES (1)"])
def test_statement_in_nested_comment_does_not_run(connection, run_script, table_name, statement):
    script = f"/* disabled\n/* note */\n{statement.format(table_name)};\n.quit\n*/\nSELECT 1 AS a;\n"
    assert run_script(script).stdout == "a\n1\n"
    assert connection.sql(script).to_rows() == [(1,)]
    assert list_ids(connection, table_name) == [0]


def test_carriage_return_ends_comment_and_stays_in_literal(connection, table_name):
    insert = f"INSERT INTO {table_name} VALUES"
    result = connection.sql(f"{insert} (1); -- it's next\r{insert} (2); SELECT -- comment\r'a\rb'")
    assert result.to_rows() == [("a\rb",)]
    assert list_ids(connection, table_name) == [0, 1, 2]


def test_escaped_quote_does_not_end_literal(run_script):
    completed = run_script("CREATE TEMP VIEW v AS SELECT E'Macy\\'s;' AS name;\nFROM v;\nSELECT 2 AS id;\n")
    assert completed.stdout == "name\nMacy's;\nid\n2\n", completed.stderr


def test_unterminated_literal_fails_whole_text_and_rest_of_script(coldq, connection, run_script, table_name):
    script = f"INSERT INTO {table_name} VALUES (1);\nSELECT 'a;\nDROP TABLE {table_name};\n"
    with pytest.raises(coldq.ProgrammingError, match="Unterminated"):
        connection.sql(script)
    assert list_ids(connection, table_name) == [0]
    completed = run_script(script)
    assert completed.returncode == 1 and "Unterminated" in completed.stderr
    assert list_ids(connection, table_name) == [0, 1]


def test_script_with_100000_lines_in_one_statement_finishes(run_script):
    completed = run_script("SELECT\n" + "-- a line\n" * 100_000 + "1 AS a;\n")
    assert completed.stdout == "a\n1\n", completed.stderr


def test_script_fails_if_closed_stdout_skips_later_statements(tables):
    def run_into_head(script):
        command = ["bash", "-o", "pipefail", "-c", '"$0" shell | head -1', get_binary_path()]
        environment = build_environment(tables.variables)
        return subprocess.run(command, input=script, env=environment, capture_output=True, text=True)

    assert run_into_head("FROM range(1000000);\n.quit\n").returncode == 0
    completed = run_into_head("FROM range(1000000);\nCREATE TABLE t AS SELECT 1;\n")
    assert completed.returncode == 1 and "did not run" in completed.stderr


def test_script_that_reads_itself_fails_with_error(run_script, tmp_path):
    (tmp_path / "loop.sql").write_text(".read loop.sql\n")
    completed = run_script(".read loop.sql\n")
    assert completed.returncode == 1 and "nested scripts" in completed.stderr


@pytest.fixture
def terminal(tables, tmp_path):
    environment = build_environment({**tables.variables, "HOME": str(tmp_path), "TERM": "xterm"})
    with pexpect.spawn(str(get_binary_path()), ["shell"], env=environment, encoding="utf-8", timeout=60) as shell:
        shell.expect_exact("coldq> ")
        yield shell


def run_marker_query(terminal):
    """Returns once the shell has handled all earlier input."""
    terminal.send("SELECT 6 * 7 AS answer;\r")
    terminal.expect_exact("│     42 │")


def test_terminal_runs_all_statements_that_arrive_together(connection, terminal, table_name):
    terminal.send("".join(f"INSERT INTO {table_name}\r\t\tVALUES ({index});\r" for index in (1, 2, 3)))
    terminal.expect_exact("wrote 1 row")
    run_marker_query(terminal)
    assert list_ids(connection, table_name) == [0, 1, 2, 3]


def test_interrupt_discards_statements_that_were_typed_ahead(connection, terminal, table_name, endless_sql):
    connection.sql("CREATE TABLE numbers AS SELECT range AS n FROM range(200000)")
    terminal.send(f"{endless_sql};\rINSERT INTO {table_name} VALUES (1);\r")
    terminal.expect_exact("running")
    terminal.sendintr()
    terminal.expect_exact("cancelled")
    terminal.expect_exact("coldq> ")
    run_marker_query(terminal)
    assert list_ids(connection, table_name) == [0]


def test_anonymous_parameter_follows_highest_number(connection):
    assert connection.sql("SELECT $2, $1, ?", [1, 2, 3]).to_rows() == [(2, 1, 3)]


@pytest.mark.parametrize("qualifier", ['"main".', '"memory"."MAIN".', '"memory".'])
def test_quoted_schema_names_same_table_in_writes_and_queries(connection, table_name, qualifier):
    name = f'{qualifier}"{table_name}"'
    connection.sql(f"CREATE OR REPLACE TABLE {name} AS SELECT 1 AS id; INSERT INTO {name} VALUES (2)")
    assert list_ids(connection, name) == list_ids(connection, table_name) == [1, 2]
    connection.sql(f"DROP TABLE IF EXISTS {name}")
    assert not any(table_name in other for other in connection.list_tables())


def test_copy_of_qualified_name_exports_shared_table(connection, tables, table_name):
    url = f"'{tables.variables['COLDQ_URL'].rstrip('/')}/exports/{table_name}.parquet'"
    connection.sql(f"CREATE TEMP TABLE {table_name} AS SELECT 1 AS id; COPY memory.main.{table_name} TO {url}")
    assert list_ids(connection, url) == [0]


@pytest.mark.parametrize("target", ["TABLE temp.private", "VIEW temp.main.private", "TEMP TABLE memory.private"])
def test_database_that_contradicts_lifetime_is_refused(coldq, connection, target):
    with pytest.raises(coldq.ProgrammingError, match="cannot create"):
        connection.sql(f"CREATE {target} AS SELECT 1")

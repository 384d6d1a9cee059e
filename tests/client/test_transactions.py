"""`BEGIN`, `COMMIT` and `ROLLBACK` in each client."""

import re
import signal
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import pandas as pd
import pytest
import sqlalchemy

from harness.objects import list_paths
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.statements import run_sql


@pytest.fixture
def installation(cloud):
    return cloud.with_catalog(f"catalogs/{uuid4().hex}")


@pytest.fixture
def other(coldq, installation):
    return coldq.connect(installation.variables["COLDQ_URL"], env_file=installation.directory / "env")


@pytest.fixture(autouse=True)
def connection(coldq, installation, other):
    setup = """BEGIN; CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE u AS FROM t; CREATE VIEW v AS FROM u;
        CREATE PERSISTENT MACRO m(x) AS x; COMMIT"""
    assert other.sql(setup).dataset_version == 1
    return coldq.connect(installation.variables["COLDQ_URL"], env_file=installation.directory / "env")


def read_values(connection, table_name="t"):
    return sorted(row[0] for row in connection.sql(f"FROM {table_name}").to_rows())


def get_status(connection, query_id):
    (entry,) = [entry for entry in connection.read_history().to_pylist() if entry["query_id"] == query_id]
    return entry["status"], entry["committed_version"]


def test_writes_are_private_and_unreported_until_the_commit(connection, other):
    connection.sql("BEGIN")
    result = connection.sql("DELETE FROM t; DROP VIEW v; INSERT INTO t VALUES (2)")
    assert (result.dataset_version, result.row_count) == (None, 1)
    assert (read_values(connection), read_values(other)) == ([2], [1])
    assert set(other.list_tables()) - set(connection.list_tables()) == {"v"}
    assert get_status(other, result.query_id) == ("running", None) and not other.cancel_query(result.query_id)
    connection.commit()
    assert get_status(other, result.query_id) == ("succeeded", 2) and read_values(other) == [2]
    assert other.get_result(result.query_id).dataset_version == 2


def test_rollback_undoes_writes_and_temporary_objects(coldq, installation, connection):
    paths = list_paths(installation, "catalog/data/")
    connection.sql("CREATE TEMP TABLE kept AS SELECT 5")
    connection.sql("BEGIN TRANSACTION")
    query_id = connection.sql("INSERT INTO t VALUES (2)").query_id
    connection.sql("DROP TABLE kept; CREATE TEMP TABLE u AS FROM t; SET VARIABLE x = 7")
    assert read_values(connection, "u") == [1, 2]
    for prefix in ("ROLLBACK;", ""):
        assert connection.sql(f"{prefix} SELECT *, getvariable('x') FROM t, u, kept").to_rows() == [(1, 1, 5, 7)]
    assert list_paths(installation, "catalog/data/") == paths
    with pytest.raises(coldq.QueryCancelledError, match="rolled back"):
        connection.get_result(query_id)


@pytest.mark.parametrize(
    ("own_sql", "other_sql", "has_conflict"),
    [
        ("DELETE FROM t WHERE n = 2", "BEGIN; DELETE FROM t WHERE n = 3; INSERT INTO t VALUES (3); COMMIT", True),
        ("FROM v", "INSERT INTO u VALUES (3)", True),
        ("FROM v", "CREATE OR REPLACE VIEW v AS SELECT 3", True),
        ("SELECT m(1)", "DROP MACRO m", True),
        ("SET VARIABLE x = (FROM U)", "DELETE FROM u", True),
        ("DROP TABLE IF EXISTS w", "CREATE TABLE W (n INT)", True),
        ("CREATE TABLE w (n INT)", "CREATE VIEW w AS SELECT 1", True),
        ("SHOW TABLES", "CREATE TABLE w (n INT)", True),
        ("SHOW TABLES", "INSERT INTO u VALUES (3)", False),
        ("FROM t", "DROP VIEW v; DROP MACRO m; INSERT INTO u VALUES (3)", False),
    ],
)
def test_commit_fails_exactly_if_an_input_has_changed(coldq, connection, other, own_sql, other_sql, has_conflict):
    connection.sql("BEGIN")
    connection.sql(own_sql)
    other.sql(other_sql)
    query_id = connection.sql("INSERT INTO t VALUES (2)").query_id
    if has_conflict:
        with pytest.raises(coldq.OperationalError, match="changed by another statement"):
            connection.commit()
        assert 2 not in read_values(connection) and get_status(other, query_id) == ("failed", None)
    else:
        connection.commit()
        assert (read_values(other), read_values(other, "u")) == ([1, 2], [1, 3])


def test_read_only_transaction_keeps_its_snapshot_and_commits_no_version(connection, other):
    connection.sql("BEGIN")
    assert read_values(connection) == [1]
    other.sql("DROP TABLE t")
    assert read_values(connection) == [1] and connection.sql("COMMIT").dataset_version is None


def test_any_error_fails_the_transaction(coldq, installation, connection):
    for fail_call in (
        lambda: connection.sql("FROM missing"),
        lambda: connection.sql("INSERT t"),
        lambda: connection.sql("BEGIN"),
        lambda: connection.sql("SELECT ?", "not a list"),
        lambda: connection.sql("FROM t", dataset_version=1),
        lambda: connection.sql(f"COPY t TO 's3://{installation.bucket}/exports/{uuid4().hex}.parquet'"),
        lambda: connection.submit_query("FROM t"),
        lambda: connection.cursor().executemany("INSERT INTO t VALUES (?)", ([-n] for n in (3, None))),
    ):
        connection.sql("BEGIN")
        connection.sql("DELETE FROM t")
        with pytest.raises((coldq.ProgrammingError, TypeError)) as error:
            fail_call()
        assert not hasattr(error.value, "__notes__")
        with pytest.raises(coldq.ProgrammingError, match="until ROLLBACK"):
            connection.sql("INSERT INTO t VALUES (2)")
        with pytest.raises(coldq.OperationalError, match="nothing was committed"):
            connection.commit()
        assert read_values(connection) == [1]


def test_failed_text_rolls_back_its_own_transaction(coldq, connection):
    with pytest.raises(coldq.Error, match="missing") as error:
        connection.sql("BEGIN; INSERT INTO t VALUES (2); COMMIT; BEGIN; DELETE FROM t; DROP VIEW missing; COMMIT")
    assert error.value.__notes__ == ["committed before this exception: committed the transaction; dataset version 2"]
    with pytest.raises(coldq.ProgrammingError, match="ended inside a transaction"), connection:
        connection.sql("BEGIN")
        connection.sql("DELETE FROM t")
    connection.sql("INSERT INTO t VALUES (3)")
    connection.rollback()
    assert read_values(connection) == [1, 2, 3]


def test_other_thread_neither_joins_nor_ends_a_transaction(coldq, connection):
    connection.sql("BEGIN")
    connection.sql("INSERT INTO t VALUES (2)")
    with ThreadPoolExecutor(1) as pool:
        for call in (lambda: connection.sql("INSERT INTO t VALUES (3)"), connection.commit, connection.rollback):
            with pytest.raises(coldq.ProgrammingError, match="another thread"):
                pool.submit(call).result()
    connection.commit()
    assert read_values(connection) == [1, 2]


def test_sqlalchemy_ends_only_an_explicit_transaction(installation, connection, other):
    engine = sqlalchemy.create_engine("coldq://", creator=lambda: connection)
    for statements, is_committed in [(["BEGIN"], False), (["BEGIN"], True), ([], False)]:
        with engine.connect() as client:
            for sql in [*statements, "INSERT INTO t SELECT max(n) + 1 FROM t"]:
                client.exec_driver_sql(sql)
            if is_committed:
                client.commit()
    assert read_values(other) == [1, 2, 3]


def test_failed_to_sql_deletes_no_row(coldq, connection, other):
    engine = sqlalchemy.create_engine("coldq://", creator=lambda: connection)

    def replace_rows(value, has_transaction):
        with engine.begin() as client:
            if has_transaction:
                client.exec_driver_sql("BEGIN")
            pd.DataFrame({"n": [value]}).to_sql("t", client, if_exists="delete_rows", index=False)

    for has_transaction, message in [(False, "execute BEGIN"), (True, "could not convert")]:
        with pytest.raises((coldq.ProgrammingError, pd.errors.DatabaseError), match=message):
            replace_rows("text", has_transaction)
        assert read_values(other) == [1]
    replace_rows(2, has_transaction=True)
    assert read_values(other) == [2]


def test_input_that_ends_inside_a_transaction_stores_nothing(installation, tmp_path):
    text, script_path = "BEGIN; INSERT INTO t VALUES (2);", tmp_path / "script.sql"
    script_path.write_text(text)
    scripts = [text, f"{text}\n.quit", f".read {script_path}\nCOMMIT"]
    for command, sql in [("query", text), ("query", "BEGIN"), *(("shell", script) for script in scripts)]:
        process = run_proxied_command(
            installation, lambda request, _: forward_request(request), command, stdin_text=sql
        )
        assert (process.returncode, process.stdout) == (1, "") and "ends inside a transaction" in process.stderr
        assert "dataset version" not in process.stderr
    assert run_sql(installation, "FROM t") == ["1"]


def test_unconfirmed_commit_is_unknown_and_keeps_its_files(installation, other):
    requests = []

    def drop_responses_from_commit(request, process):
        response = forward_request(request)
        if request.method == "PUT" and "/versions/" in request.path and not requests:
            requests.append(request)
            process.send_signal(signal.SIGINT)
        return None if requests and "/versions/" in request.path else response

    sql = "BEGIN; INSERT INTO t VALUES (2); COMMIT"
    process = run_proxied_command(installation, drop_responses_from_commit, "shell", stdin_text=sql)
    assert process.returncode == 1 and "not committed yet" in process.stderr and "outcome is unknown" in process.stderr
    query_id = re.search(r"query (\w+)", process.stderr)[1]
    assert "outcome is unknown" in installation.run_command("result", query_id, check=False).stderr
    assert get_status(other, query_id) == ("unknown", None) and read_values(other) == [1, 2]


def test_statement_does_not_commit_by_itself_after_close_has_ended_its_transaction(coldq, connection, other):
    def close_during_conversion():
        connection.close()
        yield 2

    connection.sql("CREATE TABLE replaced AS SELECT 1 AS n")
    connection.sql("BEGIN")
    connection.sql("DELETE FROM replaced")
    with pytest.raises(coldq.InterfaceError, match="closed"):
        connection.sql("INSERT INTO replaced FROM new_rows", tables={"new_rows": {"n": close_during_conversion()}})
    assert other.sql("FROM replaced").to_rows() == [(1,)]


def test_commit_after_close_is_an_error(coldq, connection, other):
    connection.sql("BEGIN")
    connection.sql("INSERT INTO t VALUES (2)")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(connection.close).result()
    with pytest.raises(coldq.InterfaceError, match="closed"):
        connection.commit()
    assert read_values(other) == [1]


@pytest.mark.parametrize(
    "call",
    [
        lambda connection: connection.register_table("frame", {"n": [7, "n/a"]}),
        lambda connection: connection.submit_query("SELECT ?", [object()]),
        lambda connection: connection.cursor().execute("SELECT TIME '24:00:00'").fetchall(),
    ],
    ids=["register_table", "submit_query", "fetchall"],
)
def test_conversion_error_fails_the_transaction(coldq, connection, other, call):
    connection.sql("BEGIN")
    connection.sql("DELETE FROM t")
    with pytest.raises((TypeError, ValueError)):
        call(connection)
    with pytest.raises(coldq.Error, match="transaction"):
        connection.commit()
    assert read_values(other) == [1]


def test_shell_prints_no_version_among_its_rows(installation):
    script = "INSERT INTO t VALUES (2); SELECT sum(n) AS total FROM t;"
    process = run_proxied_command(
        installation, lambda request, _: forward_request(request), "shell", "--format=csv", stdin_text=script
    )
    assert process.stdout == "total\n3\n" and "dataset version 2" in process.stderr

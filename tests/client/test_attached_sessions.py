"""Attached catalogs outlast a text in Python and in the shell."""

import importlib

import pyarrow as pa
import pytest
import sqlalchemy

from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request


@pytest.fixture
def installation(cloud, tmp_path):
    return cloud.with_catalog(tmp_path.name)


@pytest.fixture
def open_connection(coldq, installation):
    """Returns a connection with `mine` attached."""

    def connect():
        url = installation.variables["COLDQ_URL"]
        connection = coldq.connect(url, env_file=installation.directory / "env")
        connection.sql(f"ATTACH '{url}/users/alice' AS mine; SELECT 1")
        return connection

    return connect


def test_transaction_reads_one_version_of_each_catalog(coldq, open_connection):
    first, second = open_connection(), open_connection()
    first.sql("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE mine.u AS SELECT 2 AS n")
    first.sql("BEGIN")
    first.sql("INSERT INTO mine.u FROM t")
    second.sql("INSERT INTO t VALUES (10)")
    first.sql("INSERT INTO mine.u FROM t")
    assert second.sql("FROM mine.u").to_rows() == [(2,)]
    first.sql("COMMIT")
    assert second.sql("FROM mine.u ORDER BY n").to_rows() == [(1,), (1,), (2,)]
    assert (second.list_tables(), second.list_tables("mine")) == ({"t": "table"}, {"u": "table"})
    second.sql("DETACH mine")
    with pytest.raises(coldq.Error, match="does not exist"):
        second.sql("FROM mine.u")


@pytest.mark.parametrize("change", ["INSERT INTO mine.u VALUES (3)", "CREATE TABLE mine.t AS SELECT 3 AS n"])
def test_transaction_conflicts_with_a_change_of_what_a_view_reads_in_its_catalog(coldq, open_connection, change):
    first, second = open_connection(), open_connection()
    first.sql("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE mine.u AS SELECT 2 AS n")
    first.sql("CREATE VIEW mine.v AS FROM t UNION ALL FROM u")
    first.sql("BEGIN")
    first.sql("CREATE TABLE mine.copy AS FROM mine.v")
    second.sql(change)
    with pytest.raises(coldq.Error, match=r"table `[tu]`"):
        first.sql("COMMIT")


def test_shell_keeps_an_attachment(installation):
    url = installation.variables["COLDQ_URL"]
    script = f"ATTACH '{url}/users/alice' AS mine;\nCREATE TABLE mine.t AS SELECT 7 AS n;\n.tables\nFROM mine.t;\n"
    process = run_proxied_command(installation, lambda request, _: forward_request(request), "shell", stdin_text=script)
    assert process.returncode == 0, process.stderr
    assert process.stdout.split()[-1] == "7"
    assert "mine.t: n" in process.stdout


def test_ibis_and_sqlalchemy_name_an_attached_catalog_as_a_schema(open_connection):
    connection = open_connection()
    backend = importlib.import_module("coldq.ibis_backend").Backend()
    backend.con = connection
    assert backend.create_table("t", pa.table({"n": [1, 2]}), database="mine").n.sum().execute() == 3
    engine = sqlalchemy.create_engine("coldq://", creator=lambda: connection)
    table = sqlalchemy.Table("t", sqlalchemy.MetaData(), schema="mine", autoload_with=engine)
    with engine.connect() as engine_connection:
        assert engine_connection.scalar(sqlalchemy.func.sum(table.c.n)) == 3


@pytest.mark.parametrize("database", ["mine.main", ("mine", "main")])
def test_ibis_takes_the_schema_of_the_catalog_that_it_names(open_connection, database):
    backend = importlib.import_module("coldq.ibis_backend").Backend()
    backend.con = open_connection()
    backend.raw_sql("CREATE TABLE best (ask INT, bid INT); CREATE TABLE mine.best (bid INT, ask INT)")
    backend.insert("best", {"best_bid": [10], "best_ask": [11]}, database=database)
    assert backend.con.sql("SELECT bid, ask FROM mine.best").to_rows() == [(10, 11)]
    assert (
        backend.create_table("copy", backend.table("best", database=database), database=database).bid.max().execute()
        == 10
    )
    assert backend.list_tables(database=database) == ["best", "copy"]

"""`coldq serve`, through the ADBC driver for Flight SQL, and through the calls that the JDBC driver makes."""

import re
import signal
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from decimal import Decimal

import pandas
import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi
from pyarrow import flight

from harness.process import get_binary_path, wait_until


class Server:
    def __init__(self, process, stack):
        self.process, self.stack = process, stack
        self.url = process.stdout.readline().strip()
        self.token = process.stdout.readline().strip().removeprefix("COLDQ_SERVE_TOKEN=")

    def open_cursor(self, **options):
        options = options or {"username": "anyone", "password": self.token}
        connection = self.stack.enter_context(dbapi.connect(self.url, db_kwargs=options, autocommit=True))
        return self.stack.enter_context(connection.cursor())


def encode_field(number, value):
    """Returns a Protocol Buffers field of text or of a message, which has less than 16 KiB."""
    body = value.encode() if isinstance(value, str) else value
    length = [len(body)] if len(body) < 128 else [len(body) % 128 + 128, len(body) // 128]
    return bytes([number << 3 | 2, *length]) + body


def encode_command(name, body):
    return encode_field(1, f"type.googleapis.com/arrow.flight.protocol.sql.{name}") + encode_field(2, body)


class FlightConnection:
    """Makes single calls. pyarrow has Flight without its SQL messages."""

    def __init__(self, server):
        self.client = server.stack.enter_context(flight.connect(server.url))
        self.options = flight.FlightCallOptions(headers=[self.client.authenticate_basic_token("anyone", server.token)])

    def get_flight_info(self, command_name, body=b""):
        descriptor = flight.FlightDescriptor.for_command(encode_command(command_name, body))
        flight_info = self.client.get_flight_info(descriptor, self.options)
        assert flight_info.descriptor == descriptor
        return flight_info

    def prepare_statement(self, sql):
        """Returns the body of a command that names the statement."""
        request = encode_command("ActionCreatePreparedStatementRequest", encode_field(1, sql))
        [response] = self.run_action("CreatePreparedStatement", request)
        return encode_field(1, re.search(rb"[0-9a-f]{32}", response)[0])

    def put_parameters(self, command_name, body, batch):
        descriptor = flight.FlightDescriptor.for_command(encode_command(command_name, body))
        writer, responses = self.client.do_put(descriptor, batch.schema, self.options)
        with writer:
            writer.write_batch(batch)
            writer.done_writing()
            return responses.read().to_pybytes()

    def start_query(self, sql):
        return self.get_flight_info("CommandStatementQuery", encode_field(1, sql))

    def open_stream(self, flight_info):
        return self.client.do_get(flight_info.endpoints[0].ticket, self.options)

    def run_action(self, name, body=b""):
        return [result.body.to_pybytes() for result in self.client.do_action((name, body), self.options)]


@pytest.fixture
def start_server(start_process):
    with ExitStack() as stack:
        yield lambda **variables: Server(
            start_process(get_binary_path(), "serve", "--port=0", variables=variables), stack
        )


@pytest.fixture
def cursor(start_server):
    return start_server().open_cursor()


def test_every_request_needs_the_token(start_server):
    server = start_server()
    header = "adbc.flight.sql.authorization_header"
    assert server.url.startswith("grpc://127.0.0.1:")
    assert server.open_cursor(**{header: f"Bearer {server.token}"}).execute("SELECT 7").fetchall() == [(7,)]
    no_header = {"adbc.flight.sql.rpc.call_header.x": "y"}
    for options in (no_header, {header: f"Bearer {server.token[:-1]}"}, {"username": server.token, "password": "x"}):
        with pytest.raises(dbapi.Error, match="pass the token"):
            server.open_cursor(**options).execute("SELECT 7")
    assert "at least 16" in start_server(COLDQ_SERVE_TOKEN="").process.stderr.read()


def test_rows_are_exact_and_in_order(cursor, samples):
    assert cursor.execute("FROM samples ORDER BY id").fetch_arrow_table().to_pydict() == samples.to_pydict()
    numbers = cursor.execute("SELECT n, repeat('x', 200) FROM numbers ORDER BY n DESC").fetch_arrow_table()["n"]
    assert numbers.to_pylist() == list(reversed(range(200_000)))
    assert cursor.execute("FROM samples LIMIT 0").fetch_arrow_table().schema.types == samples.schema.types
    assert "Estimate" in cursor.execute("EXPLAIN FROM samples").fetchall()[-1][0]
    assert cursor.execute("PIVOT (SELECT id FROM samples) ON id USING count(*)").fetchall() == [(1, 1, 1, 1)]


def test_parameters_stay_values(cursor):
    sql = "SELECT id, ? FROM samples WHERE price <= ? ORDER BY id LIMIT ?"
    assert cursor.execute(sql, ["'; --", Decimal("0.0"), 1]).fetchall() == [(2, "'; --")]
    assert cursor.execute(sql, [None, Decimal("0.0"), 5]).fetchall() == [(2, None), (4, None)]


def test_error_names_its_cause(cursor):
    with pytest.raises(dbapi.ProgrammingError, match="missing_table"):
        cursor.execute("FROM missing_table")
    with pytest.raises(dbapi.Error, match="bad row"):
        cursor.execute("SELECT CASE WHEN n = 5 THEN error('bad row') END FROM numbers").fetchall()


def test_writes_commit_once_and_appear_in_the_metadata(start_server, tmp_path):
    cursor = start_server(COLDQ_URL=f"s3://coldq/flight/{tmp_path.name}").open_cursor()
    cursor.execute('CREATE TABLE "a""b" (n TINYINT, s VARCHAR); CREATE VIEW v AS SELECT n FROM "a""b"')
    cursor.executemany('INSERT INTO "a""b" VALUES (?, ?)', [(1, "x"), (2, None)])
    assert cursor.rowcount == 2
    with pytest.raises(dbapi.Error, match="the first 1 rows of parameters are committed"):
        cursor.executemany('INSERT INTO "a""b" (n) VALUES (?)', [(3,), (300,)])
    assert cursor.execute("FROM v").fetchall() == [(1,), (2,), (3,)]
    catalogs = cursor.connection.adbc_get_objects(catalog_filter="memory").read_all().to_pylist()
    tables = catalogs[0]["catalog_db_schemas"][0]["db_schema_tables"]
    actual = [(table["table_name"], table["table_type"], len(table["table_columns"])) for table in tables]
    assert actual == [('a"b', "TABLE", 2), ("v", "VIEW", 1)]
    assert cursor.connection.adbc_get_table_schema("v").names == ["n"]
    assert cursor.connection.adbc_get_info()["vendor_name"] == "coldq"


@pytest.mark.parametrize("stops_server", [False, True])
def test_cancellation_and_shutdown_stop_the_query(start_server, connection, endless_sql, tmp_path, stops_server):
    def list_statuses():
        return connection.read_history(user=tmp_path.name)["status"].to_pylist()

    def read_rows():
        return pa.RecordBatchReader.from_stream(cursor.adbc_statement.execute_query()[0]).read_all()

    server = start_server(COLDQ_USER=tmp_path.name)
    cursor = server.open_cursor()
    # `execute` would prepare the statement, and closing that needs the server.
    cursor.adbc_statement.set_sql_query(endless_sql)
    with ThreadPoolExecutor() as executor:
        execution = executor.submit(read_rows)
        wait_until(list_statuses, "the query has started")
        server.process.send_signal(signal.SIGTERM) if stops_server else cursor.adbc_cancel()
        # The driver raises the first type for the call, and pyarrow the second for the stream of rows.
        with pytest.raises((dbapi.Error, OSError), match="(?i)cancel|unavailable" if stops_server else "(?i)cancel"):
            execution.result()
    wait_until(lambda: list_statuses() == ["cancelled"], "the query is cancelled")


def test_transaction_must_end_in_its_text(cursor):
    with pytest.raises(dbapi.Error, match="ends inside a transaction"):
        cursor.execute("BEGIN")
    cursor.execute("BEGIN; CREATE TABLE uncommitted (n INT); INSERT INTO uncommitted VALUES (1); ROLLBACK")
    with pytest.raises(dbapi.Error, match="does not exist"):
        cursor.execute("FROM uncommitted")


def test_parameter_may_list_the_urls_of_files(cursor, tables):
    urls = [f"s3://{tables.bucket}/listed/{uuid.uuid4().hex}.parquet" for _ in range(2)]
    for index, url in enumerate(urls):
        cursor.execute(f"COPY (SELECT {index} AS k) TO '{url}'")
    assert cursor.execute("FROM read_parquet(?) ORDER BY k", [urls]).fetchall() == [(0,), (1,)]
    for value, message in [([], "lists no URL"), ([urls[0], None], "is not a string"), (7, "is not a string")]:
        with pytest.raises(dbapi.Error, match=message):
            cursor.execute("FROM read_parquet(?)", [value])


def test_cancelling_the_stream_stops_the_query(start_server, connection, endless_sql, tmp_path):
    def list_statuses():
        return connection.read_history(user=tmp_path.name)["status"].to_pylist()

    # JDBC's `cancel` and query timeout interrupt no other call.
    client = FlightConnection(start_server(COLDQ_USER=tmp_path.name))
    stream = client.open_stream(client.start_query(endless_sql))
    assert len(stream.schema) > 0
    wait_until(lambda: list_statuses() == ["running"], "the query has started")
    stream.cancel()
    wait_until(lambda: list_statuses() == ["cancelled"], "the query is cancelled")


def test_ticket_is_read_twice_from_one_query(start_server, connection, tmp_path):
    client = FlightConnection(start_server(COLDQ_USER=tmp_path.name))
    flight_info = client.start_query("SELECT 1.25::DECIMAL(12, 4) AS price, random() AS draw FROM samples")
    first_rows, second_rows = (client.open_stream(flight_info).read_all() for _ in range(2))
    assert first_rows == second_rows and first_rows.schema.equals(flight_info.schema, check_metadata=True)
    assert connection.read_history(user=tmp_path.name).num_rows == 1
    expected_metadata = {b"ARROW:FLIGHT:SQL:PRECISION": b"12", b"ARROW:FLIGHT:SQL:SCALE": b"4"}
    assert flight_info.schema.field("price").metadata == expected_metadata


def test_text_parameters_convert_like_literals(cursor):
    # JDBC binds only the declared type.
    assert cursor.adbc_prepare("SELECT ?, ?").types == [pa.string()] * 2
    sql = "SELECT id FROM samples WHERE price <= ? AND id > ? AND DATE '2026-01-05' >= ? ORDER BY id LIMIT ?"
    assert cursor.execute(sql, ["0.0", "1", "2026-01-05", "1"]).fetchall() == [(2,)]


def test_metadata_and_session_calls_of_jdbc_are_answered(start_server):
    def set_catalog(name):
        option = encode_field(1, "catalog") + encode_field(2, encode_field(1, name))
        return client.run_action("SetSessionOptions", encode_field(1, option))

    client = FlightConnection(start_server())
    for name in ("PrimaryKeys", "ImportedKeys", "ExportedKeys", "CrossReference"):
        assert client.open_stream(client.get_flight_info(f"CommandGet{name}")).read_all().num_rows == 0
    rows = client.open_stream(client.get_flight_info("CommandGetSqlInfo")).read_all().to_pylist()
    values = {row["info_name"]: row["value"] for row in rows}
    search_string_escape, supported_group_by, outer_join_support = 513, 522, 528
    assert [values[name] for name in (search_string_escape, supported_group_by, outer_join_support)] == ["\\", 3, 6]
    assert set_catalog("memory") == [b""]
    with pytest.raises(pa.ArrowInvalid, match="the only session option"):
        set_catalog("other")
    assert client.run_action("CloseSession") == [b"\x08\x01"]


def test_prepared_statements_of_jdbc_run(start_server, tmp_path):
    def run_update(sql, columns):
        body = client.prepare_statement(sql)
        return client.put_parameters("CommandPreparedStatementUpdate", body, pa.record_batch(columns))

    client = FlightConnection(start_server(COLDQ_URL=f"s3://coldq/flight/{tmp_path.name}"))
    # Without parameters, JDBC sends a batch without columns. The response's only field is the row count.
    assert run_update("CREATE TABLE t AS SELECT 1 AS n", {}) == b"\x08\x01"
    assert run_update("INSERT INTO t VALUES (?)", {"$1": ["2", "3"]}) == b"\x08\x02"
    body = client.prepare_statement("FROM t WHERE n > ? ORDER BY n")
    assert client.put_parameters("CommandPreparedStatementQuery", body, pa.record_batch({"$1": ["1"]})) == body
    rows = client.open_stream(client.get_flight_info("CommandPreparedStatementQuery", body)).read_all()
    assert rows.to_pydict() == {"n": [2, 3]}


@pytest.mark.parametrize(("name", "schema"), [("orders", None), ('my "orders"', "main")])
def test_to_sql_is_refused_before_it_empties_the_table(start_server, tmp_path, name, schema):
    cursor = start_server(COLDQ_URL=f"s3://coldq/flight/{tmp_path.name}").open_cursor()
    path = '"' + name.replace('"', '""') + '"'
    cursor.execute(f"CREATE TABLE {path} AS SELECT 1 AS n")
    for if_exists in ("append", "replace", "replace", "delete_rows"):
        with pytest.raises(pandas.errors.DatabaseError) as raised:
            pandas.DataFrame({"n": [2]}).to_sql(name, cursor.connection, schema=schema, if_exists=if_exists)
        assert cursor.execute(f"FROM {path}").fetchall() == [(1,)]
        assert "does not support ingestion" in str(raised.value.__cause__)
    cursor.execute(f"DELETE FROM {path}")
    cursor.execute(f"DROP TABLE {path}")


def test_error_names_the_commits_of_earlier_statements(start_server, tmp_path):
    cursor = start_server(COLDQ_URL=f"s3://coldq/flight/{tmp_path.name}").open_cursor()
    for name, failure in [("a", "DROP TABLE missing"), ("b", "SELECT error('bad row') FROM b")]:
        with pytest.raises(dbapi.Error, match=f"committed before this error: .*table `{name}`"):
            cursor.execute(f"CREATE TABLE {name} AS SELECT 1 AS n; {failure}").fetchall()


def test_update_with_no_row_of_parameters_does_not_run(start_server, tmp_path):
    cursor = start_server(COLDQ_URL=f"s3://coldq/flight/{tmp_path.name}").open_cursor()
    cursor.execute("CREATE TABLE t (n INT)")
    for sql in ("INSERT INTO t VALUES (?)", "INSERT INTO t VALUES (1)"):
        cursor.executemany(sql, pa.table({"n": pa.array([], pa.int32())}))
        assert cursor.rowcount == 0
    assert cursor.execute("FROM t").fetchall() == []


def test_schema_of_a_statement_is_right_or_missing(cursor):
    assert cursor.adbc_execute_schema("SELECT id FROM samples").names == ["id"]
    for sql in ("FROM missing", "PIVOT (SELECT id FROM samples) ON id USING count(*)", "EXPLAIN FROM samples"):
        with pytest.raises(dbapi.Error, match="did not provide schema"):
            cursor.adbc_execute_schema(sql)


def test_jdbc_gets_a_column_for_a_query_whose_schema_is_unknown(start_server):
    server = start_server()
    user_agent = ("grpc.primary_user_agent", "JDBC Flight SQL Driver grpc-java-netty")
    request = encode_command("ActionCreatePreparedStatementRequest", encode_field(1, "FROM read_parquet(?)"))
    with flight.connect(server.url, generic_options=[user_agent]) as client:
        options = flight.FlightCallOptions(headers=[client.authenticate_basic_token("anyone", server.token)])
        [response] = client.do_action(("CreatePreparedStatement", request), options)
    assert b"unknown" in response.body.to_pybytes()


def test_adjacent_large_rows_fit_the_message_limit(cursor):
    # Ten rows of 2 MB precede 4,000 small ones. The driver accepts messages of 16 MiB.
    sql = "SELECT n, {'values': range(CASE WHEN n < 10 THEN 250000 ELSE 1 END)} FROM numbers WHERE n < 4010 ORDER BY n"
    table = cursor.execute(sql).fetch_arrow_table()
    assert table["n"].to_pylist() == list(range(4010))
    assert table[1].combine_chunks().field(0).value_lengths().to_pylist() == [250000] * 10 + [1] * 4000


def test_parameter_in_each_arrow_layout_keeps_its_type(cursor):
    identifier = pa.array([uuid.UUID(int=7).bytes], pa.uuid())
    columns = [
        pa.LargeListArray.from_arrays([0, 1], identifier),
        pa.ListViewArray.from_arrays([0], [1], pa.array([5], pa.duration("s"))),
        pa.RunEndEncodedArray.from_arrays(pa.array([1], pa.int32()), pa.array([5], pa.timestamp("s"))),
    ]
    sql = "SELECT (?)[1]::VARCHAR, (?)[1]::VARCHAR, (?)::VARCHAR"
    rows = cursor.execute(sql, pa.record_batch(columns, ["a", "b", "c"])).fetchall()
    assert rows == [(str(uuid.UUID(int=7)), "00:00:05", "1970-01-01 00:00:05")]

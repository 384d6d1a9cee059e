"""The Python package changes no value on its way to or from the engine, and reports no false end of the rows."""

import importlib
import signal
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, time, timedelta

import pandas
import polars
import pyarrow as pa
import pytest
import sqlalchemy

TIMESTAMP = pandas.Timestamp("2026-01-05 14:30:00.123456789", tz="UTC")
ROW_COUNT = 200_000


def raise_interrupt(*_):
    raise KeyboardInterrupt


def test_cursor_keeps_failing_after_exception(coldq, connection, monkeypatch):
    cursor_module = importlib.import_module("coldq.cursor")
    convert_to_rows, batch_count = cursor_module.convert_to_rows, 0

    def interrupt_second_batch(batch):
        nonlocal batch_count
        batch_count += 1
        return raise_interrupt() if batch_count == 2 else convert_to_rows(batch)

    monkeypatch.setattr(cursor_module, "convert_to_rows", interrupt_second_batch)
    cursor = connection.cursor().execute("FROM numbers")
    with pytest.raises(KeyboardInterrupt):
        cursor.fetchall()
    for fetch in (cursor.fetchone, cursor.fetchmany, cursor.fetchall):
        with pytest.raises(coldq.OperationalError, match="read the result again"):
            fetch()
    assert len(cursor.execute("FROM numbers").fetchall()) == ROW_COUNT
    assert cursor.fetchone() is None


def test_cursor_skips_no_row_after_an_interrupt_between_rows(coldq, connection, monkeypatch):
    cursor = connection.cursor().execute("SELECT to_seconds(n) FROM numbers")
    rows = iter(cursor)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(importlib.import_module("coldq.cursor"), "unify_duration_units", raise_interrupt)
        cursor.fetchmany(10)
    for fetch in (cursor.fetchall, rows.__next__):
        with pytest.raises(coldq.OperationalError, match="read the result again"):
            fetch()


def test_batch_reader_keeps_failing_after_download_error(coldq, connection):
    result = connection.sql("SELECT n, md5(n::VARCHAR) FROM numbers")
    connection.delete_result(result.query_id)
    reader = result.to_batches()
    for _ in range(3):
        with pytest.raises(coldq.Error):
            reader.read_all()


@pytest.mark.parametrize(
    "create_table",
    [
        lambda: pandas.DataFrame(
            {"ts": [TIMESTAMP.tz_convert(zone) for zone in ("Asia/Tokyo", "UTC")] + [float("nan")]}
        ),
        lambda: {"ts": pandas.Series([TIMESTAMP]).to_numpy()},
        lambda: {"ts": pandas.Series([TIMESTAMP], dtype=object)},
        lambda: {"ts": polars.Series([TIMESTAMP.value]).cast(polars.Datetime("ns", "UTC"))},
        lambda: pandas.DataFrame({"ts": [TIMESTAMP]}).to_dict(),
        lambda: {"ts": iter([TIMESTAMP])},
    ],
)
def test_local_table_keeps_nanoseconds(connection, create_table):
    result = connection.sql("SELECT max(epoch_ns(ts)) FROM t", tables={"t": create_table()})
    assert result.to_rows() == [(TIMESTAMP.value,)]


def test_nested_values_keep_nanoseconds(connection):
    rows = [{"fills": [{"ts": TIMESTAMP}, None]}, {"fills": None}]
    sql = "SELECT max(epoch_ns(fills[1].ts)), count(fills), max(epoch_ns((?)[2][1])) FROM t"
    result = connection.sql(sql, [[[], [TIMESTAMP]]], tables={"t": rows})
    assert result.to_rows() == [(TIMESTAMP.value, 1, TIMESTAMP.value)]


def test_datetime_after_date_keeps_its_time(connection):
    values = [date(2026, 1, 5), datetime(2026, 1, 6, 9, 30)]
    result = connection.sql("SELECT list_max(?), max(ts) FROM t", [values], tables={"t": {"ts": values}})
    assert result.to_rows() == [(values[1], values[1])]


def test_days_of_timedelta_parameter_are_calendar_days(connection):
    sql = "SELECT (TIMESTAMPTZ '2026-03-09 09:30' - ?)::VARCHAR, (?)::VARCHAR"
    result = connection.sql(sql, [timedelta(days=7), timedelta(minutes=-5)], time_zone="America/New_York")
    assert result.to_rows() == [("2026-03-02 09:30:00-05", "-00:05:00")]


@pytest.mark.parametrize("create_frame", [pandas.DataFrame, polars.DataFrame])
def test_frame_with_one_column_binds_its_values(connection, create_frame):
    assert connection.sql("SELECT 'A' IN ?", [create_frame({"symbol": ["A", "B"]})]).to_rows() == [(True,)]


def test_missing_value_of_series_parameter_is_null(connection):
    result = connection.sql("SELECT max(size) FROM unnest(?) t(size)", [pandas.Series([1, None, 3])])
    assert result.to_rows() == [(3,)]


def test_categories_in_order_of_their_values_are_accepted(connection):
    frame = pandas.DataFrame({"bounds": pandas.cut(range(6), 3), "label": pandas.cut(range(6), 2, labels=["a", "b"])})
    result = connection.sql("SELECT count(DISTINCT bounds), max(label) FROM t", tables={"t": frame})
    assert result.to_rows() == [(3, "b")]


def test_interval_in_row_is_timedelta_unless_it_has_months(connection):
    frame = polars.read_database("SELECT INTERVAL '1 day 1 second' AS delay", connection)
    assert frame.rows() == [(timedelta(days=1, seconds=1),)]
    rows = connection.sql("SELECT INTERVAL 1 MONTH, ?", [pandas.Timedelta(-1)]).to_rows()
    assert rows == [((1, 0, 0), pandas.Timedelta(-1))]


def test_index_labels_become_column(connection):
    def read_columns(table):
        return connection.sql("FROM t", tables={"t": table}).to_arrow().to_pydict()

    frame = pandas.DataFrame({"symbol": ["A", "A", "B"]})
    assert read_columns(frame.groupby("symbol")["symbol"].count()) == {"symbol_index": ["A", "B"], "symbol": [2, 1]}
    assert read_columns(frame.set_index("symbol", drop=False)) == {"symbol": ["A", "A", "B"]}
    assert read_columns({"a": {"x": 1, "y": 2}, "b": {"y": 3}}) == {"index": ["x", "y"], "a": [1, 2], "b": [None, 3]}


@pytest.mark.parametrize(
    "arguments",
    [
        {"params": [[datetime(2026, 1, 5), datetime(2026, 1, 5, tzinfo=UTC)]]},
        {"params": [[datetime(2026, 1, 5), 5]]},
        {"params": [time(9, tzinfo=UTC)]},
        {"params": [pandas.DataFrame({"a": [1], "b": [2]})]},
        {"params": pandas.DataFrame({"a": [1]})},
        {"tables": {"t": {"month": pandas.Series(pandas.period_range("2026-01", periods=2, freq="M"))}}},
        {"tables": {"t": {"symbol": "ABC"}}},
        {"tables": {"t": pandas.DataFrame({"bucket": pandas.qcut(range(6), 3, labels=["low", "medium", "high"])})}},
        {"tables": {"t": polars.Series(["low"], dtype=polars.Enum(["low", "high"]))}},
        {"tables": {"t": polars.Series([object()], dtype=polars.Object)}},
        {"tables": {"t": {"a": pandas.Series([1, 2]), "b": pandas.Series([1, 2], index=[1, 0])}}},
    ],
)
def test_value_that_would_change_is_refused(connection, arguments):
    with pytest.raises(TypeError):
        connection.sql("SELECT ?" if "params" in arguments else "FROM t", **arguments)


@pytest.mark.parametrize(
    ("expression", "method"),
    [
        ("TIME '24:00:00'", "to_rows"),
        ("TIME '24:00:00'", "to_polars"),
        ("[{'t': TIME '24:00:00'}]", "to_rows"),
        ("MAP {'t': TIME_NS '09:30:00.000000001'}", "to_rows"),
    ],
)
def test_time_that_python_cannot_hold_is_refused(connection, expression, method):
    with pytest.raises(ValueError, match="to_arrow"):
        getattr(connection.sql(f"SELECT {expression}"), method)()


def test_registered_table_is_copy_of_frame(connection):
    frame = pandas.DataFrame({"symbol": ["A"], "quantity": [1]})
    connection.register_table("orders", frame)
    frame.loc[0, ["symbol", "quantity"]] = ["B", 2]
    assert connection.sql("FROM orders").to_rows() == [("A", 1)]


def test_concurrent_registrations_are_all_kept(connection):
    names = [f"frame_{index}" for index in range(4)]
    barrier = threading.Barrier(len(names), timeout=60)

    class BlockingTable:
        """Makes the conversions of all threads overlap."""

        def __arrow_c_stream__(self, requested_schema=None):
            barrier.wait()
            return pa.table({"n": [1]}).__arrow_c_stream__()

    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(lambda name: connection.register_table(name, BlockingTable()), names))
    assert set(names) <= set(connection.list_tables())


def test_forked_child_can_replace_inherited_connection(start_process, package_path):
    script = f"""
import os, signal, coldq
connection = coldq.connect()
reader = connection.sql("FROM numbers").to_batches()
row_count = len(reader.read_next_batch())
if os.fork() == 0:
    signal.alarm(60)
    del reader
    connection = coldq.connect()
    os._exit(connection.sql("SELECT 0").to_rows()[0][0])
assert os.wait()[1] != {signal.SIGALRM:d}, "the child hung"
print(row_count + len(reader.read_all()), connection.sql("SELECT 1").to_rows())
"""
    process = start_process(sys.executable, "-c", script, variables={"PYTHONPATH": str(package_path)})
    stdout, stderr = process.communicate()
    assert stdout == f"{ROW_COUNT} [(1,)]\n" and "Error" not in stderr, stderr


@pytest.fixture
def engine(coldq, cloud):
    """Has its own catalog, with the table `ticks`."""
    sqlalchemy.dialects.registry.register("coldq", "coldq.sqlalchemy_dialect", "ColdqDialect")
    url = f"coldq://{cloud.bucket}/catalog-{uuid.uuid4().hex}"
    engine = sqlalchemy.create_engine(url, connect_args={"env_file": cloud.directory / "env"})
    with engine.connect() as connection:
        connection.exec_driver_sql(
            "CREATE TABLE ticks AS SELECT 6 AS flags, 1767623400123456999 AS unix_ns, -7.5::DOUBLE AS change, "
            "TIMESTAMP '2026-01-05 09:30' AS ts, 18446744073709551615::UBIGINT AS order_id"
        )
    return engine


def test_sqlalchemy_operators_give_values_of_python(engine):
    columns = sqlalchemy.Table("ticks", sqlalchemy.MetaData(), autoload_with=engine).c
    cases = [
        (columns.flags.bitwise_xor(3), 6 ^ 3),
        (columns.unix_ns // 1000, 1767623400123456),
        (-columns.unix_ns // 1000, -1767623400123457),
        (-columns.flags // 3, -2),
        (sqlalchemy.column("unix_ns") // 1000, 1767623400123456),
        (sqlalchemy.column("change") // 2, -7.5 // 2),
        (columns.change // 2, -7.5 // 2),
        (columns.ts - timedelta(minutes=5), datetime(2026, 1, 5, 9, 25)),
        (columns.ts - datetime(2026, 1, 3), timedelta(days=2, hours=9, minutes=30)),
        (sqlalchemy.cast(sqlalchemy.literal("5 minutes"), sqlalchemy.Interval), timedelta(minutes=5)),
    ]
    with engine.connect() as connection:
        row = connection.execute(sqlalchemy.select(*(expression for expression, _ in cases))).one()
    assert list(row) == [expected for _, expected in cases]
    assert int(pandas.read_sql("ticks", engine).order_id[0]) == 2**64 - 1


@pytest.mark.parametrize("zone", [None, "UTC"])
def test_to_sql_does_not_append_timestamps_without_their_nanoseconds(coldq, engine, zone):
    frame = pandas.DataFrame({"ts": [TIMESTAMP.tz_convert(zone)]})
    engine.raw_connection().sql("CREATE TABLE fills AS FROM frame", tables={"frame": frame})
    with pytest.raises(coldq.ProgrammingError, match="microseconds"):
        frame.to_sql("fills", engine, if_exists="append", index=False)
    with engine.connect() as connection:
        table = sqlalchemy.Table("fills", sqlalchemy.MetaData(), autoload_with=connection)
        connection.execute(table.insert(), {"ts": frame["ts"][0]})
        assert connection.scalars(sqlalchemy.select(table.c.ts)).all() == [frame["ts"][0]] * 2


def test_failed_to_sql_keeps_table(engine):
    with pytest.raises(sqlalchemy.exc.CompileError, match="was not dropped"):
        pandas.DataFrame({"flags": [1]}).to_sql("ticks", engine, if_exists="replace")
    assert pandas.read_sql("SELECT flags FROM ticks", engine)["flags"].tolist() == [6]

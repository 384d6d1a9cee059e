"""SQLAlchemy and `DataFrame.to_sql` keep each value or refuse first, and their errors fail the transaction."""

import math
import sys
import uuid
from datetime import UTC, date, datetime, time
from decimal import Decimal
from fractions import Fraction
from random import Random

import pandas
import pyarrow as pa
import pytest
import sqlalchemy as sa

from harness.process import CACHE_DIRECTORY

TIMESTAMP = pandas.Timestamp("2026-01-05 14:30:00.123456789", tz="UTC")
SQLALCHEMY_1_SCRIPT = """
import contextlib, coldq, sqlalchemy as sa
assert sa.__version__.startswith("1.4")
engine = sa.create_engine("coldq://")
engine.execute("CREATE TABLE t AS SELECT 1 AS n")
table = sa.Table("t", sa.MetaData(), autoload_with=engine)
for values, end in [([2], "ROLLBACK"), (["text", 3], "COMMIT"), ([4], "COMMIT")]:
    with engine.connect() as client:
        client.execute(sa.text("BEGIN"))
        for statement in [table.delete(), *(table.insert().values(n=value) for value in values), sa.text(end)]:
            with contextlib.suppress(sa.exc.DBAPIError):
                client.execute(statement)
    print(coldq.connect().sql("FROM t").to_rows())
"""
SQLALCHEMY_1_PANDAS_SCRIPT = """
import contextlib, coldq, pandas, sqlalchemy as sa
assert sa.__version__.startswith("1.4")
engine = sa.create_engine("coldq://")
engine.execute("CREATE TABLE t AS SELECT 1 AS n")
sa.__version__ = "2.1.0"  # Only pandas 2.1, which Superset has, accepts version 1.4.
frame = pandas.DataFrame({"n": [2]})
for call, end in [
    (lambda client: frame.to_sql("t", client, index=False, if_exists="append"), "ROLLBACK"),
    (lambda client: frame.to_sql("t", client, index=False), "COMMIT"),
    (lambda client: pandas.read_sql_query("FROM t", client), "ROLLBACK"),
    (lambda client: frame.to_sql("t", client, index=False, if_exists="append"), "COMMIT"),
]:
    with engine.connect() as client:
        client.execute(sa.text("BEGIN"))
        client.execute(sa.text("DELETE FROM t"))
        with contextlib.suppress(ValueError):
            call(client)
        with contextlib.suppress(sa.exc.DBAPIError):
            client.execute(sa.text(end))
    print(coldq.connect().sql("FROM t").to_rows())
"""


@pytest.fixture
def connection(coldq, cloud):
    """Has its own catalog."""
    return coldq.connect(f"s3://{cloud.bucket}/catalog-{uuid.uuid4().hex}", env_file=cloud.directory / "env")


@pytest.fixture
def engine(connection):
    return sa.create_engine("coldq://", creator=lambda: connection)


def reflect_table(engine):
    return sa.Table("t", sa.MetaData(), autoload_with=engine)


@pytest.mark.parametrize(
    "values",
    [
        [TIMESTAMP],
        pandas.Series([TIMESTAMP], dtype=object),
        pandas.Series([TIMESTAMP], dtype=pandas.ArrowDtype(pa.timestamp("ns", "UTC"))),
        pandas.Series(pa.array([1], pa.time64("ns")), dtype=pandas.ArrowDtype(pa.time64("ns"))),
        pandas.Series([datetime(2026, 1, 5, tzinfo=UTC)], dtype=object),
        [date(2026, 1, 5), datetime(2026, 1, 5, 14, 30)],
        pandas.to_timedelta(["5s", None]),
        [Decimal("3.1306")],
        [b"\x00\xff"],
        [[1, 2]],
        pandas.Categorical([10, 9]),
        [7, "n/a"],
    ],
)
@pytest.mark.filterwarnings("ignore:the 'timedelta' type")
def test_to_sql_creates_no_table_whose_values_would_differ(coldq, connection, engine, values):
    with pytest.raises(coldq.ProgrammingError, match="cannot store column 'v' exactly"):
        pandas.DataFrame({"v": values}).to_sql("t", engine)
    assert connection.list_tables() == {}


def test_to_sql_checks_the_index(coldq, engine):
    with pytest.raises(coldq.ProgrammingError, match="cannot store column 'ts' exactly"):
        pandas.DataFrame({"ts": [TIMESTAMP], "n": [1]}).set_index("ts").to_sql("t", engine)


def test_to_sql_stores_values_that_their_types_hold(connection, engine):
    row = {"price": Decimal("3.1306"), "data": b"\x00\xff", "ts": TIMESTAMP.floor("us"), "time": time(1, 2), "s": "a"}
    frame = pandas.DataFrame([row]).astype({"s": "category"}).assign(empty=None)
    frame.to_sql("t", engine, index=False, dtype={"price": sa.Numeric(12, 4), "data": sa.LargeBinary})
    frame.to_sql("t", engine, index=False, if_exists="append", method="multi")
    assert connection.sql("FROM t").to_rows() == [(*row.values(), None)] * 2


def test_to_sql_with_reflected_types_appends_only_whole_microseconds(coldq, connection, engine):
    connection.sql("CREATE TABLE t (ts TIMESTAMPTZ_NS)")
    arguments = {"if_exists": "append", "index": False, "dtype": {"ts": reflect_table(engine).c.ts.type}}
    with pytest.raises(coldq.ProgrammingError, match="has nanoseconds"):
        pandas.DataFrame({"ts": [TIMESTAMP]}).to_sql("t", engine, **arguments)
    pandas.DataFrame({"ts": [TIMESTAMP.floor("us")]}).to_sql("t", engine, **arguments)
    assert connection.sql("FROM t").to_rows() == [(TIMESTAMP.floor("us"),)]


def test_to_sql_stores_a_chunk_whose_times_are_all_null(connection, engine):
    times = pandas.Series([TIMESTAMP.floor("s")] * 2 + [None] * 2)
    assert pandas.DataFrame({"ts": times, "day": times.dt.date}).to_sql("t", engine, index=False, chunksize=2) == 4
    assert connection.sql("SELECT count(*), count(ts), count(day) FROM t").to_rows() == [(4, 2, 2)]


@pytest.mark.parametrize(
    "run_statement",
    [
        lambda client, table: client.execute(table.insert(), [{"n": 7}, {"n": "n/a"}]),
        lambda client, table: client.execute(table.insert().values(unknown=7)),
        lambda client, table: client.execute(sa.text("SELECT :missing")),
        lambda client, table: client.exec_driver_sql("SELECT TIME '24:00:00'").all(),
        lambda client, table: table.drop(client),
        lambda client, table: pandas.DataFrame({"n": [TIMESTAMP]}).to_sql("t", client, if_exists="append", index=False),
        lambda client, table: pandas.DataFrame({"n": [2]}).to_sql("t", client, index=False),
        lambda client, table: pandas.DataFrame({"n": [2]}).to_sql("t", client, if_exists="misspelled"),
        lambda client, table: pandas.DataFrame({"n": [2]}).to_sql("t", client, if_exists="append", chunksize=0),
    ],
    ids=["conversion", "compilation", "binding", "fetch", "drop", "frame", "exists", "if_exists", "chunksize"],
)
def test_error_outside_the_engine_fails_the_transaction(coldq, connection, engine, run_statement):
    connection.sql("CREATE TABLE t AS SELECT 1 AS n")
    table = reflect_table(engine)
    with engine.connect() as client:
        client.exec_driver_sql("BEGIN")
        client.execute(table.delete())
        with pytest.raises((TypeError, ValueError, coldq.Error, sa.exc.SQLAlchemyError)):
            run_statement(client, table)
        with pytest.raises(sa.exc.DBAPIError, match="transaction"):
            client.commit()
    assert connection.sql("FROM t").to_rows() == [(1,)]


def test_interrupt_keeps_the_connection_with_its_settings(engine):
    class InterruptingType(sa.TypeDecorator):
        impl, cache_ok = sa.Integer, True

        def process_bind_param(self, value, dialect):
            raise KeyboardInterrupt

    with engine.connect() as client:
        client.exec_driver_sql("SET TimeZone = 'America/New_York'")
        with pytest.raises(KeyboardInterrupt):
            client.execute(sa.select(sa.literal(1, InterruptingType)))
        assert client.exec_driver_sql("SELECT hour(TIMESTAMPTZ '2026-01-05 14:30:00+00')").scalar() == 9


@pytest.mark.parametrize(
    ("script", "expected_values"),
    [(SQLALCHEMY_1_SCRIPT, [1, 1, 4]), (SQLALCHEMY_1_PANDAS_SCRIPT, [1, 1, 1, 2])],
    ids=["statements", "pandas"],
)
def test_sqlalchemy_1_neither_commits_nor_ends_a_transaction_by_itself(
    start_process, package_path, tmp_path, script, expected_values
):
    variables = {
        "PYTHONPATH": f"{CACHE_DIRECTORY / 'sqlalchemy-1'}:{package_path}",
        "COLDQ_URL": f"s3://coldq/sqlalchemy-1/{tmp_path.name}",
    }
    stdout, stderr = start_process(sys.executable, "-c", script, variables=variables).communicate()
    assert stdout.splitlines() == [f"[({value},)]" for value in expected_values], stderr


@pytest.mark.parametrize("uses_driver_cursor", [False, True])
def test_to_sql_commits_the_transaction_of_a_begin_listener(connection, engine, uses_driver_cursor):
    def execute_begin(client):
        (client.connection.cursor().execute if uses_driver_cursor else client.exec_driver_sql)("BEGIN")

    sa.event.listen(engine, "begin", execute_begin)
    frame = pandas.DataFrame({"n": [2, 3]})
    for if_exists in ("fail", "append"):
        assert frame.to_sql("t", engine, if_exists=if_exists, index=False) == 2
    with engine.connect() as client:
        client.begin()
        frame.to_sql("t", client, if_exists="append", index=False)
        client.rollback()
    assert connection.sql("FROM t ORDER BY n").to_rows() == [(2,), (2,), (3,), (3,)]


def test_pandas_does_not_end_the_failed_transaction_of_a_plain_connection(coldq, connection):
    connection.sql("CREATE TABLE t AS SELECT 1 AS n")
    connection.sql("BEGIN")
    connection.sql("DELETE FROM t")
    # pandas 2 also rolls back after each failed statement, such as that of `read_sql`.
    with pytest.raises(coldq.Error), pandas.io.sql.SQLiteDatabase(connection).run_transaction() as cursor:
        cursor.execute("FROM missing")
    with pytest.raises(coldq.Error, match="transaction"):
        connection.sql("INSERT INTO t VALUES (3)")
    connection.rollback()
    assert connection.sql("FROM t").to_rows() == [(1,)]


@pytest.mark.parametrize("column_type", [sa.Numeric(), sa.DECIMAL(), sa.Numeric(scale=4)])
def test_decimal_without_a_precision_is_refused(engine, column_type):
    with pytest.raises(sa.exc.CompileError, match="give a precision"):
        sa.Table("t", sa.MetaData(), sa.Column("price", column_type)).create(engine)


def test_inserted_decimal_does_not_depend_on_the_other_rows(connection, engine):
    connection.sql("CREATE TABLE t (notional DECIMAL(18, 4))")
    values = [Decimal("12345678901234.5678"), Decimal(1) / 3, None, 7, Decimal("1E+3")]
    with engine.connect() as client:
        client.execute(reflect_table(engine).insert(), [{"notional": value} for value in values])
    expected = [values[0], Decimal("0.3333"), None, 7, 1000]
    assert connection.sql("FROM t").to_arrow()["notional"].to_pylist() == expected


def test_inserted_text_does_not_depend_on_the_other_rows(connection, engine):
    connection.sql('CREATE TABLE t ("a (%).b" VARCHAR)')
    table = reflect_table(engine)
    with engine.connect() as client:
        for values in ([1, 1.5, None], [Decimal("2.5"), Decimal("2.25")]):
            client.execute(table.insert(), [{"a (%).b": value} for value in values])
        with pytest.raises(TypeError, match="mix str and bytes"):
            client.execute(table.insert(), [{"a (%).b": "é"}, {"a (%).b": b"a"}])
    assert connection.sql("FROM t").to_arrow()[0].to_pylist() == ["1", "1.5", None, "2.5", "2.25"]


def test_floor_division_of_decimals_is_exact(connection, engine):
    random = Random(1)
    dividends = [Decimal(cents) / 100 for cents in range(-300, 300)]
    dividends += [Decimal(random.randrange(-3 * 2**53 + 9, 3 * 2**53 - 9)).scaleb(-4) for _ in range(300)]
    connection.sql("CREATE TABLE t AS FROM f", tables={"f": {"price": pa.array(dividends, pa.decimal128(18, 4))}})
    price, divisors = reflect_table(engine).c.price, [Decimal("0.01"), Decimal("-0.0003"), 7]
    quotients = [price // divisor for divisor in divisors] + [sa.column("price") // sa.literal_column("0.01")]
    with engine.connect() as client:
        rows = client.execute(sa.select(price, *quotients)).all()
    divisors.append(divisors[0])
    assert rows == [(a, *(math.floor(Fraction(a) / Fraction(b)) for b in divisors)) for a in dividends]


def test_floor_division_refuses_a_decimal_quotient_that_a_double_would_round(engine):
    dividend = sa.literal(Decimal("99999999999999.9999"))
    with engine.connect() as client:
        for operand in (dividend, sa.func.abs(dividend)):
            with pytest.raises(sa.exc.DBAPIError, match="a DOUBLE would round"):
                client.scalar(sa.select(operand // Decimal("0.0003")))


def test_floor_division_evaluates_each_operand_once(connection, engine):
    connection.sql("CREATE MACRO draw() AS random()")
    with engine.connect() as client:
        for value in (sa.func.random() * 100, sa.func.draw() * 100, sa.cast(sa.func.random() * 99, sa.Integer)):
            quotients = client.scalars(sa.select(value // 10).select_from(sa.func.range(2000)))
            assert set(quotients) == set(range(10))


def test_floor_division_of_calls_can_be_grouped_and_nested(connection, engine):
    connection.sql("CREATE TABLE t AS SELECT 4611686018427387904 + i AS n, i FROM range(4) AS r(i)")
    columns = reflect_table(engine).c
    bucket = sa.func.abs(columns.n) // 1 // 1 // 1 // 1 // 2
    rank = sa.func.rank().over(order_by=sa.func.sum(columns.i)) // 2
    with engine.connect() as client:
        rows = client.execute(sa.select(bucket, sa.func.sum(columns.i) // -2, rank).group_by(bucket).order_by(bucket))
        assert rows.all() == [(2**61, -1, 0), (2**61 + 1, -3, 1)]


def test_floor_division_keeps_infinity_and_nan(connection, engine):
    connection.sql("CREATE TABLE t AS FROM (VALUES (1.5, 0), (-1.5, 0), (0.0, 0), (1.5, 1), (NULL, 0)) v(amount, size)")
    table = reflect_table(engine)
    amount, size = table.c
    quotients = [amount // size, amount / size // 1, sa.func.nullif(amount / size, 7) // 1]
    with engine.connect() as client:
        for quotient in quotients:
            values = [str(value and float(value)) for value in client.scalars(sa.select(quotient))]
            assert values == ["inf", "-inf", "nan", "1.0", "None"]
        assert client.scalar(sa.select(sa.literal(Decimal("1.5")) // 0)) == math.inf
        assert client.scalar(sa.select(sa.literal_column("1e300") // 2)) == 5e299


def test_url_with_a_path_needs_a_bucket(coldq):
    with pytest.raises(ValueError, match="write coldq://bucket/prefix"):
        sa.create_engine("coldq:///bucket/prefix")

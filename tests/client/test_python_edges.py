"""NumPy units, pandas arrays, env files, exception notes, usage, and SQLAlchemy's types and operators."""

import threading
import uuid
from datetime import UTC, date, datetime, timedelta
from functools import cache

import numpy
import pandas
import pytest
import sqlalchemy
from dateutil.relativedelta import relativedelta
from sqlalchemy import cast, select

from harness.proxy import forward_request, start_proxy

ORDER_ID = uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")


@pytest.fixture
def connection(coldq, cloud):
    """Has its own catalog."""
    return coldq.connect(f"s3://{cloud.bucket}/catalog-{uuid.uuid4().hex}", env_file=cloud.directory / "env")


@pytest.fixture
def engine(connection):
    sqlalchemy.dialects.registry.register("coldq", "coldq.sqlalchemy_dialect", "ColdqDialect")
    return sqlalchemy.create_engine("coldq://", creator=lambda: connection)


def select_rows(engine, statement):
    with engine.connect() as connection:
        return [tuple(row) for row in connection.execute(statement)]


def reflect_table(engine):
    return sqlalchemy.Table("t", sqlalchemy.MetaData(), autoload_with=engine)


@pytest.mark.parametrize(
    ("array", "expected"),
    [
        (numpy.array(["2026-01-05T10:00:05"], "datetime64[5s]"), datetime(2026, 1, 5, 10, 0, 5)),
        (numpy.array([1], "datetime64[2D]"), date(1970, 1, 3)),
        (numpy.array([3], "timedelta64[100ms]"), timedelta(milliseconds=300)),
    ],
)
def test_numpy_unit_multiple_keeps_its_value(connection, array, expected):
    tables = {"t": {"a": array, "b": list(array)}}
    rows = connection.sql("SELECT a, b, $1, $2[1] FROM t", [array[0], array], tables=tables).to_rows()
    assert rows == [(expected,) * 4]


def test_float16_beside_an_integer_keeps_its_fraction(connection):
    values = [numpy.float16(0.5), 3]
    tables = {"t": {"a": values, "b": [[{"c": value}] for value in values]}}
    rows = connection.sql("SELECT a, b[1].c, ? FROM t ORDER BY a", [values], tables=tables).to_rows()
    assert rows == [(0.5, 0.5, [0.5, 3]), (3, 3, [0.5, 3])]


def test_relativedelta_arrives_unchanged_or_is_refused(connection):
    assert connection.sql("SELECT ?", [relativedelta(days=1.5)]).to_rows() == [(timedelta(hours=36),)]
    with pytest.raises(TypeError, match="is not an interval"):
        connection.sql("SELECT ?", [relativedelta(day=31, months=1)])


def test_categorical_uuids_are_uuids(connection):
    frame = pandas.DataFrame({"id": pandas.Categorical([ORDER_ID, None])})
    assert connection.sql("FROM t ORDER BY id", tables={"t": frame}).to_rows() == [(str(ORDER_ID),), (None,)]


def test_used_parameter_name_in_two_cases_is_refused(connection):
    parameters = {"a": 1, "A": 2, "ab": 3}
    assert connection.sql("SELECT $ab", parameters).to_rows() == [(3,)]
    with pytest.raises(ValueError, match="twice, in different cases"):
        connection.sql("SELECT $a, $A", parameters)


@pytest.mark.parametrize("dtype", ["str", "string", "category"])
def test_pandas_array_with_a_missing_value_is_a_list(connection, dtype):
    symbols = pandas.Series(["A", None, "A"], dtype=dtype).unique()
    assert connection.sql("SELECT ?", [symbols]).to_rows() == [(["A", None],)]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("s3://b/  # production", "s3://b/"),
        ('"s3://b/" # it is "new"', "s3://b/"),
        ("'a # b'", "a # b"),
        ("a#b", "a#b"),
        (" # unset", ""),
        ('{"a": "b\\\\c"}', '{"a": "b\\\\c"}'),
        ("'{\"a\": 1}'", '{"a": 1}'),
    ],
)
def test_env_file_value_ends_at_its_comment(coldq, tmp_path, text, expected):
    (tmp_path / "env").write_text(f"export NAME={text}\n")
    assert coldq.connection.read_env_file(tmp_path / "env") == {"NAME": expected}


@pytest.mark.parametrize("statement_count", [1, 2])
@pytest.mark.parametrize("invalid_value", [2**40, object()], ids=["overflow", "unbindable"])
def test_failed_executemany_has_a_note_for_each_commit(coldq, connection, statement_count, invalid_value):
    connection.sql("CREATE TABLE t AS SELECT 1 AS n LIMIT 0")
    operation = "; ".join(["INSERT INTO t VALUES (0)", "INSERT INTO t VALUES ($n)"][-statement_count:])
    with pytest.raises((coldq.Error, TypeError)) as raised:
        connection.cursor().executemany(operation, [{"n": n} for n in (1, 2, invalid_value)])
    versions = [int(note.split()[-1]) for note in raised.value.__notes__]
    assert versions == list(range(2, 2 + len(versions))) and len(versions) >= 2 * statement_count
    assert connection.sql("SELECT count(*) FROM t").to_rows() == [(len(versions),)]


def test_failed_append_through_sqlalchemy_names_its_commits(connection, engine):
    connection.sql("CREATE TABLE t AS SELECT 1 AS n LIMIT 0")
    frame = pandas.DataFrame({"n": [1, 2, 2**40]})
    with pytest.raises(sqlalchemy.exc.DBAPIError), engine.connect() as client:
        client.execute(reflect_table(engine).insert(), frame.to_dict("records"))
    assert connection.sql("FROM t").row_count == 0
    with (
        pytest.raises(Exception, match=r"(?s)(committed before this exception.*){2}") as raised,
        engine.connect() as client,
    ):
        client.execute(sqlalchemy.text("INSERT INTO t VALUES (:n)"), frame.to_dict("records"))
    assert len(raised.value.__notes__) == 2


@pytest.mark.parametrize("value", [ORDER_ID, str(ORDER_ID), ORDER_ID.hex, ORDER_ID.bytes], ids=repr)
def test_sqlalchemy_uuid_matches_each_representation(connection, engine, value):
    connection.sql("CREATE TABLE t AS FROM frame", tables={"frame": {"id": [value, None]}})
    reflected = reflect_table(engine).c.id
    conditions = reflected == ORDER_ID, reflected.in_([ORDER_ID])
    assert select_rows(engine, select(*conditions).where(reflected.is_not(None))) == [(True, True)]
    for as_uuid, expected in [(True, ORDER_ID), (False, str(ORDER_ID))]:
        declared = sqlalchemy.table("t", sqlalchemy.column("id", sqlalchemy.Uuid(as_uuid=as_uuid))).c.id
        assert select_rows(engine, select(declared).where(declared == expected)) == [(expected,)]


def test_sqlalchemy_inserts_a_uuid_with_its_hyphens(connection, engine):
    connection.sql("CREATE TABLE t AS SELECT '' AS id LIMIT 0")
    with engine.connect() as client:
        client.execute(sqlalchemy.table("t", sqlalchemy.column("id", sqlalchemy.Uuid())).insert().values(id=ORDER_ID))
    assert connection.sql("FROM t").to_rows() == [(str(ORDER_ID),)]
    column = reflect_table(engine).c.id
    statement = select(cast(column, sqlalchemy.Uuid), sqlalchemy.type_coerce(column, sqlalchemy.UUID))
    literal = sqlalchemy.literal(ORDER_ID, literal_execute=True)
    assert select_rows(engine, statement.where(column == literal)) == [(ORDER_ID, ORDER_ID)]


def test_sqlalchemy_cast_to_a_reflected_type_keeps_the_value(connection, engine):
    timestamp = pandas.Timestamp("2026-01-05 10:00:00.000000001")
    frame = pandas.DataFrame({"naive": [timestamp], "zoned": [timestamp.tz_localize("UTC")], "id": [2**64 - 1]})
    connection.sql("CREATE TABLE t AS FROM frame", tables={"frame": frame})
    statement = select(*(cast(column, column.type) for column in reflect_table(engine).columns))
    assert select_rows(engine, statement) == list(frame.itertuples(index=False, name=None))


def test_sqlalchemy_bitwise_not_has_the_precedence_of_python(connection, engine):
    connection.sql("CREATE TABLE t AS SELECT 7 AS n")
    n = reflect_table(engine).c.n
    statement = select(n.bitwise_not() + 1, 2 * n.bitwise_not() - 1, (n + 1).bitwise_not(), n.bitwise_and(5) + 1)
    assert select_rows(engine, statement) == [(~7 + 1, 2 * ~7 - 1, ~8, (7 & 5) + 1)]


def test_usage_excludes_the_requests_of_other_threads(coldq, cloud, tmp_path):
    """The statement's first request waits until another thread has made 100 requests through the same connection."""
    cloud = cloud.with_catalog(f"usage-{uuid.uuid4().hex}")
    read_histories, lock = cache(lambda: [connection.read_history() for _ in range(100)]), threading.Lock()

    def run_other_thread(request):
        if "versions" in request.target:
            with lock:
                read_histories()
        return forward_request(request)

    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], run_other_thread) as proxy:
        variables = {**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url}
        (tmp_path / "env").write_text("".join(f"{name}={value}\n" for name, value in variables.items()))
        connection = coldq.connect(env_file=tmp_path / "env")
        usage = connection.sql("SELECT 1").statistics["usage"]
    assert usage["read_request_count"] + usage["write_request_count"] < 100


def test_none_option_keeps_the_default_of_the_connection_and_the_environment(coldq, tables, monkeypatch):
    monkeypatch.setenv("COLDQ_TIME_ZONE", "America/New_York")
    url, env_file = tables.variables["COLDQ_URL"], tables.directory / "env"
    connection = coldq.connect(url, env_file=env_file, time_zone=None, max_cost=1e-9)
    sql = "SELECT hour(TIMESTAMPTZ '2026-01-05 14:30:00+00')"
    assert connection.sql(sql, time_zone=None, max_cost=1).to_rows() == [(9,)]
    with pytest.raises(coldq.CostLimitError):
        connection.sql("SELECT sum(n) FROM numbers", max_cost=None)


@pytest.mark.parametrize(
    "write", ["INSERT INTO log VALUES (1)", "DELETE FROM log", "CREATE OR REPLACE TABLE log AS SELECT 1 AS x"]
)
def test_settings_and_temporary_objects_outlast_a_write_in_their_text(connection, write):
    connection.sql("CREATE TABLE log (x INTEGER); CREATE TABLE bars AS SELECT 100 AS x")
    definitions = "CREATE TEMP TABLE bars AS SELECT 1 AS x; SET VARIABLE v = 2; CREATE MACRO twice(x) AS 2 * x"

    connection.sql(f"SET TimeZone = 'America/New_York'; {definitions}; {write}")

    sql = "SELECT x, twice(getvariable('v')), hour(TIMESTAMPTZ '2026-01-05 15:00:00+00') FROM bars"
    assert connection.sql(sql).to_rows() == [(1, 4, 10)]
    connection.sql("DROP TABLE bars")
    assert connection.sql("FROM bars").to_rows() == [(100,)]


def test_view_with_a_parameter_holds_for_the_write_in_its_text(connection):
    connection.sql("CREATE TEMP VIEW v AS SELECT $x AS x; CREATE TABLE t AS FROM v", {"x": 7})
    assert connection.sql("FROM t").to_rows() == [(7,)]


def test_listing_has_the_temporary_tables_of_the_open_transaction(connection):
    for sql in ["CREATE TEMP TABLE dropped AS SELECT 1", "BEGIN", "CREATE TEMP TABLE created AS SELECT 1"]:
        connection.sql(sql)
    connection.sql("DROP TABLE dropped")
    assert list(connection.list_tables()) == ["created"]
    connection.rollback()
    assert list(connection.list_tables()) == ["dropped"]


def test_infinite_dates_are_the_bounds_of_their_python_types(connection):
    result = connection.sql(
        """SELECT v::DATE, v::TIMESTAMP, v::TIMESTAMPTZ
        FROM (VALUES (1, 'infinity'), (2, '-infinity'), (3, NULL), (4, '2026-01-05')) t(k, v) ORDER BY k"""
    )
    times = [datetime.max, datetime.min, None, datetime(2026, 1, 5)]
    assert result.to_rows() == [(time and time.date(), time, time and time.replace(tzinfo=UTC)) for time in times]
    assert "<td>9999-12-31</td>" in result._repr_html_()


def test_preview_shows_times_that_python_lacks(connection):
    html = connection.sql("SELECT TIME '24:00:00', TIME_NS '09:30:00.123456789', TIME '09:30:00.5'")._repr_html_()
    assert "<td>24:00:00</td><td>09:30:00.123456789</td><td>09:30:00.500000</td>" in html


def test_write_reads_the_rows_that_a_temporary_table_of_its_text_keeps(connection):
    connection.sql("CREATE TEMP TABLE batch AS SELECT random() AS x FROM range(3); CREATE TABLE archive AS FROM batch")
    assert connection.sql("FROM archive ORDER BY x").to_rows() == connection.sql("FROM batch ORDER BY x").to_rows()
    connection.sql("CREATE TEMP TABLE saved AS FROM archive; DELETE FROM archive")
    assert connection.sql("FROM saved ORDER BY x").to_rows() == connection.sql("FROM batch ORDER BY x").to_rows()


def test_view_does_not_outlast_the_view_with_a_parameter_that_it_reads(connection):
    views = "CREATE TEMP VIEW few AS FROM range($n); CREATE TEMP VIEW total AS SELECT count(*) AS n FROM few"
    connection.sql(f"{views}; CREATE TABLE t AS FROM total", {"n": 2})
    assert list(connection.list_tables()) == ["t"]

"""Index names, categories, distant times, masks, nested time zones and SQLAlchemy's `DISTINCT ON` keep their values."""

from datetime import date, datetime

import numpy
import pandas
import pytest
import sqlalchemy


def query_table(connection, sql, table):
    return connection.sql(sql, tables={"t": table}).to_rows()


@pytest.mark.parametrize(
    ("index", "column_name", "expected_names"),
    [
        (pandas.Index([1, 2], name="Volume"), "volume", ["Volume_index", "volume"]),
        (pandas.Index([500, 700], name="Volume"), "volume", ["volume"]),
        (pandas.Index([1.5, 2.5]), "Index", ["level_0", "Index"]),
        (pandas.Index([1.5, 2.5]), "volume", ["index", "volume"]),
        (pandas.Index([1, 2], name="É"), "é", ["É", "é"]),
    ],
)
def test_index_does_not_hide_a_column_of_another_case(connection, index, column_name, expected_names):
    frame = pandas.DataFrame({column_name: [500, 700]}, index=index)
    assert query_table(connection, f'SELECT sum("{column_name}") FROM t', frame) == [(1200,)]
    assert [row[0] for row in query_table(connection, "DESCRIBE t", frame)] == expected_names


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([date(2026, 1, 1), None, datetime(2026, 1, 2, 3)], ["2026-01-01 00:00:00", None, "2026-01-02 03:00:00"]),
        (["b", None, "a"], ["b", None, "a"]),
        ([None], [None]),
    ],
)
def test_object_categories_keep_their_values(connection, values, expected):
    frame = pandas.DataFrame({"a": pandas.Series(values, dtype="object").astype("category")})
    assert query_table(connection, "SELECT list(a::VARCHAR) FROM t", frame) == [(expected,)]


@pytest.mark.parametrize("year", [12026, -44])
def test_time_outside_the_years_of_datetime_keeps_its_year(connection, year):
    day = numpy.datetime64(f"{year}-06-01", "D")
    timestamp = pandas.Timestamp(day.astype("datetime64[s]"))
    parameters = [timestamp, timestamp.tz_localize("UTC"), [datetime(2026, 1, 1), timestamp], [day]]
    assert connection.sql("SELECT year($1), year($2), year($3[2]), year($4[1])", parameters).to_rows() == [(year,) * 4]


def test_numpy_mask_and_nul_character_are_kept(connection):
    table = {"a": [numpy.ma.array([1, 2], mask=[False, True])], "b": numpy.array(["x\0y"]), "c": numpy.array([b"x\0y"])}
    assert query_table(connection, "FROM t", table) == [([1, None], "x\0y", b"x\0y")]


def test_nested_instant_has_the_zone_of_the_session(connection):
    connection.sql("SET TimeZone = 'America/New_York'")
    table = {"ts": [pandas.Timestamp("2026-01-05 15:00", tz="UTC")]}
    [(elements, fields, entries)] = query_table(connection, "SELECT [ts], {'a': [ts]}, MAP {ts: ts} FROM t", table)
    assert [value.hour for value in (*elements, *fields["a"], *entries[0])] == [10] * 4


@pytest.fixture
def engine(connection):
    sqlalchemy.dialects.registry.register("coldq", "coldq.sqlalchemy_dialect", "ColdqDialect")
    return sqlalchemy.create_engine("coldq://", creator=lambda: connection)


@pytest.mark.filterwarnings("ignore::sqlalchemy.exc.SADeprecationWarning")
def test_sqlalchemy_distinct_keeps_its_column(engine):
    number = sqlalchemy.table("numbers", sqlalchemy.column("n", sqlalchemy.BigInteger)).c.n
    statement = sqlalchemy.select(number).where(number < 9).distinct(number < 4).order_by(number)
    with engine.connect() as connection:
        assert connection.scalars(statement).all() == [0, 4]


def test_sqlalchemy_negation_of_a_negative_literal_is_no_comment(engine):
    statement = sqlalchemy.select(sqlalchemy.literal(1) + -sqlalchemy.literal(-5))
    with engine.connect() as connection:
        sql = str(statement.compile(engine, compile_kwargs={"literal_binds": True}))
        assert connection.exec_driver_sql(sql).scalar() == 6


def test_sqlalchemy_datetime_literal_keeps_its_time_beside_a_date(engine):
    day = sqlalchemy.literal_column("DATE '2026-01-05'", sqlalchemy.Date)
    times = [datetime(2026, 1, 5, 10), pandas.Timestamp("2026-01-05 00:00:00.000000001", tz="UTC")]
    statement = sqlalchemy.select(*(day < time for time in times))
    with engine.connect() as connection:
        sql = str(statement.compile(engine, compile_kwargs={"literal_binds": True}))
        assert connection.exec_driver_sql(sql).all() == [(True, True)]

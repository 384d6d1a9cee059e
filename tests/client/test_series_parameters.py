"""A series as the positional parameters of a statement."""

from decimal import Decimal

import duckdb
import pandas
import polars as pl
import pyarrow as pa
import pytest


def test_polars_series_as_params_keeps_nanoseconds(connection):
    nanoseconds = 1_772_703_000_123_456_789
    series = pl.Series([nanoseconds, None]).cast(pl.Datetime("ns"))
    assert connection.sql("SELECT epoch_ns(?), ? IS NULL", series).fetchall() == [(nanoseconds, True)]
    for series in [pl.Series([1, None]), pl.Series(["a", "b"], dtype=pl.Categorical), pl.Series([["a"], []])]:
        assert connection.sql("SELECT ?, ?", series).fetchall() == [tuple(series.to_list())]


def test_list_parameter_mixes_decimals_and_integers(connection):
    values = [Decimal("10.15"), 100, None, -123_456]
    assert connection.sql("SELECT ?", [values]).fetchall() == [(values,)]
    with pytest.raises(TypeError, match="cannot bind parameter"):
        connection.sql("SELECT ?", [[Decimal(1) / 3, 2**53 + 1]])


def test_list_parameter_that_mixes_maps_and_lists_is_refused(connection):
    values = [pa.scalar([]), pa.scalar([("k", 1)], pa.map_(pa.string(), pa.int64()))]
    with pytest.raises(TypeError, match="mixes maps and lists"):
        connection.sql("SELECT ?", [values])


def test_pandas_series_of_maps_is_a_list_of_maps(connection):
    map_type = pa.map_(pa.string(), pa.struct({"b": pa.int64()}))
    maps = pandas.Series([[("k", {"b": 2})], None], dtype=pandas.ArrowDtype(map_type))
    assert connection.sql("SELECT $1[1]['k'].b, $1[2] IS NULL", [maps]).to_rows() == [(2, True)]


def test_naive_timestamp_in_nanoseconds_is_compared_with_a_distant_date(connection):
    sql = "SELECT count(*) FROM (VALUES (DATE '9999-12-31'), (DATE '2026-01-05')) t(valid_to) WHERE valid_to >= ?"
    assert connection.sql(sql, [pandas.Timestamp("2026-01-05 10:00").as_unit("ns")]).to_rows() == [(1,)]


NAIVE_TIME = pandas.Timestamp("2026-01-05 10:00:00.123456")


@pytest.mark.parametrize(
    "source",
    [
        "$1::TIMESTAMPTZ_NS",
        "$1::TIMESTAMPTZ",
        "$1::TIMESTAMP_NS::TIMESTAMPTZ_NS",
        "(SELECT ts::TIMESTAMPTZ_NS FROM (VALUES ($1)) v(ts))",
        "least($1::TIMESTAMPTZ_NS, TIMESTAMP_NS '2030-01-01'::TIMESTAMPTZ_NS)",
        "([$1]::TIMESTAMPTZ_NS[])[1]",
    ],
)
def test_zone_of_a_naive_timestamp_depends_on_neither_its_unit_nor_its_last_digits(connection, source):
    sql, reference = f"SELECT epoch_ns({source})", duckdb.connect()
    reference.execute("SET TimeZone = 'America/New_York'")
    [(expected,)] = reference.execute(sql, [NAIVE_TIME.as_unit("ns")]).fetchall()
    for time in [NAIVE_TIME.as_unit("us"), NAIVE_TIME.as_unit("ns"), NAIVE_TIME + pandas.Timedelta(1)]:
        nanoseconds = 0 if source == "$1::TIMESTAMPTZ" else time.nanosecond
        assert connection.sql(sql, [time], time_zone="America/New_York").to_rows() == [(expected + nanoseconds,)]


ZONED_ROWS_SQL = """SELECT TIMESTAMPTZ '2026-01-04 00:00:30+00' + to_minutes(range * 10) AS loaded_at,
    loaded_at::TIMESTAMPTZ_NS AS ts FROM range(432)"""


@pytest.mark.parametrize(
    "condition",
    [
        "loaded_at BETWEEN DATE '2026-01-05' AND $1",
        "loaded_at BETWEEN TIMESTAMP '2026-01-05' AND $1 AND ts > DATE '2026-01-04'",
        "ts BETWEEN DATE '2026-01-05' AND $1",
        "ts BETWEEN TIMESTAMP '2026-01-05 10:00:00.123456' AND $1 + INTERVAL 1 HOUR",
        "ts >= DATE '2026-01-05' AND loaded_at > $1",
    ],
)
def test_nanoseconds_of_a_parameter_move_no_other_bound(connection, condition):
    sql, reference = f"SELECT count(*) FROM ({ZONED_ROWS_SQL}) WHERE {condition}", duckdb.connect()
    reference.execute("SET TimeZone = 'America/New_York'")
    expected_rows = reference.execute(sql, [NAIVE_TIME]).fetchall()
    time = NAIVE_TIME + pandas.Timedelta(1)
    assert connection.sql(sql, [time], time_zone="America/New_York").to_rows() == expected_rows


@pytest.mark.parametrize("condition", ["loaded_at < $1", "loaded_at BETWEEN DATE '2020-01-01' AND $1"])
def test_parameter_with_nanoseconds_that_would_be_two_instants_is_refused(coldq, connection, condition):
    sql = f"SELECT count(*) FROM ({ZONED_ROWS_SQL}) WHERE ts < $1 AND {condition}"
    with pytest.raises(coldq.Error, match="give it a time zone"):
        connection.sql(sql, [NAIVE_TIME + pandas.Timedelta(1)], time_zone="America/New_York")


def test_naive_timestamps_in_a_series_have_the_zone_of_single_ones(connection):
    times = pandas.Series([NAIVE_TIME, NAIVE_TIME + pandas.Timedelta(1)])
    sql = "SELECT epoch_ns(unnest($times)::TIMESTAMPTZ_NS) ORDER BY 1"
    rows = connection.sql(sql, {"times": times}, time_zone="America/New_York").to_rows()
    assert rows == [(time.value,) for time in times]


@pytest.mark.parametrize("time", [NAIVE_TIME.as_unit("us"), NAIVE_TIME.as_unit("ns"), NAIVE_TIME + pandas.Timedelta(1)])
def test_naive_timestamps_of_numpy_and_polars_have_the_zone_of_those_of_pandas(connection, time):
    series = pandas.Series([time])
    for source, params in [
        ("$1", [series.to_numpy()[0]]),
        ("$1", series.to_numpy()),
        ("$1", pl.from_pandas(series)),
        ("$1[1]", [series.to_numpy()]),
        ("$1[1]", [pl.from_pandas(series)]),
        ("$1[1]", [pl.from_pandas(series).to_frame("ts")]),
    ]:
        result = connection.sql(f"SELECT epoch_ns({source}::TIMESTAMPTZ_NS)", params, time_zone="America/New_York")
        assert result.to_rows() == [(time.value,)], params


def test_arrow_timestamp_in_nanoseconds_is_local_time(connection):
    value = pa.scalar(NAIVE_TIME, pa.timestamp("ns"))
    result = connection.sql("SELECT epoch_ns(?::TIMESTAMPTZ_NS)", [value], time_zone="America/New_York")
    assert result.to_rows() == [(NAIVE_TIME.tz_localize("America/New_York").value,)]


@pytest.mark.parametrize("time_zone", ["UTC", "America/New_York"])
@pytest.mark.parametrize(
    "clause",
    [
        "JOIN (SELECT $1 AS as_of) ON valid_to >= as_of",
        "WHERE valid_to NOT IN (SELECT $1)",
        "WHERE date_diff('day', $1, valid_to) > 0",
        "WHERE coalesce(valid_to, $1) > $1",
    ],
)
def test_nanosecond_parameter_is_combined_with_the_year_9999(connection, clause, time_zone):
    sql = f"SELECT count(*) FROM (VALUES (TIMESTAMP '2026-02-01'), (TIMESTAMP '9999-12-31')) t(valid_to) {clause}"
    assert connection.sql(sql, [NAIVE_TIME.as_unit("ns")], time_zone=time_zone).to_rows() == [(2,)]


@pytest.mark.parametrize("time_zone", ["UTC", "America/New_York"])
def test_type_of_a_stored_timestamp_does_not_depend_on_its_last_digits(connection, time_zone):
    sql = "CREATE OR REPLACE TEMP TABLE stored AS SELECT $1 AS ts"
    connection.sql(sql, [NAIVE_TIME.as_unit("ns")], time_zone=time_zone)
    assert connection.sql("SELECT typeof(ts) FROM stored").to_rows() == [("TIMESTAMP_NS",)]


def test_nanosecond_parameter_is_accepted_beside_a_date_filter(connection):
    sql = "SELECT count(*) FROM samples WHERE ts >= DATE '2026-01-05' AND ts::TIMESTAMPTZ < $1"
    assert connection.sql(sql, [NAIVE_TIME + pandas.Timedelta(1)], time_zone="America/New_York").to_rows() == [(1,)]


STORED_FORMS = {
    "variable": (["SET VARIABLE p = $1"], "(SELECT getvariable('p') AS as_of)"),
    "list_variable": (["SET VARIABLE p = [$1]"], "(SELECT getvariable('p')[1] AS as_of)"),
    "table": (["CREATE OR REPLACE TEMP TABLE p AS SELECT 1 AS id, $1 AS as_of"], "p"),
    "struct_table": (["CREATE OR REPLACE TEMP TABLE p AS SELECT {'a': $1} AS pair"], "(SELECT pair.a AS as_of FROM p)"),
    "copies": (
        [
            "CREATE OR REPLACE TEMP TABLE p AS SELECT $1 AS as_of",
            "SET VARIABLE p = (SELECT max(as_of) FROM p)",
            "CREATE OR REPLACE TEMP TABLE q AS SELECT getvariable('p') + INTERVAL 1 HOUR AS as_of",
        ],
        "q",
    ),
}
STORED_CONDITIONS = [
    "ts < as_of",
    "loaded_at < as_of",
    "ts >= DATE '2026-01-05' AND loaded_at < as_of",
    "loaded_at BETWEEN DATE '2026-01-05' AND as_of",
    "ts >= loaded_at::DATE + INTERVAL 8 HOUR AND loaded_at > loaded_at::DATE + INTERVAL 2 HOUR AND ts < as_of",
]


@pytest.mark.parametrize("storing_zone", ["UTC", "America/New_York"])
@pytest.mark.parametrize("name", STORED_FORMS)
def test_zone_of_a_stored_naive_timestamp_depends_on_neither_its_unit_nor_its_digits(connection, name, storing_zone):
    (statements, source), reference = STORED_FORMS[name], duckdb.connect()
    reference.execute("SET TimeZone = 'America/New_York'")
    for time in [NAIVE_TIME.as_unit("us"), NAIVE_TIME.as_unit("ns"), NAIVE_TIME + pandas.Timedelta(1)]:
        for sql in statements:
            reference.execute(sql, [NAIVE_TIME] if "$1" in sql else [])
            connection.sql(sql, [time] if "$1" in sql else [], time_zone=storing_zone)
        for condition in STORED_CONDITIONS:
            sql = f"SELECT count(*) FROM ({ZONED_ROWS_SQL}), {source} WHERE {condition}"
            assert connection.sql(sql, time_zone="America/New_York").to_rows() == reference.execute(sql).fetchall(), sql
        sql = f"SELECT epoch_ns(as_of::TIMESTAMPTZ_NS) FROM {source}"
        [(expected,)] = reference.execute(sql).fetchall()
        assert connection.sql(sql, time_zone="America/New_York").to_rows() == [(expected + time.nanosecond,)]


def test_stored_cast_to_nanoseconds_is_local_time_beside_a_stored_parameter(connection):
    sql = "CREATE OR REPLACE TEMP TABLE p AS SELECT $1 AS plain, $1::TIMESTAMP_NS AS wide"
    connection.sql(sql, [NAIVE_TIME.as_unit("ns")])
    sql = "SELECT epoch_ns(plain::TIMESTAMPTZ_NS), epoch_ns(wide::TIMESTAMPTZ_NS) FROM p"
    expected_row = (NAIVE_TIME.value, NAIVE_TIME.tz_localize("America/New_York").value)
    assert connection.sql(sql, time_zone="America/New_York").to_rows() == [expected_row]


def test_stored_parameter_in_a_subquery_is_accepted_beside_both_kinds_of_date_bounds(connection):
    connection.sql("CREATE OR REPLACE TEMP TABLE p AS SELECT $1 AS as_of", [NAIVE_TIME.as_unit("ns")])
    sql = f"""SELECT count(*) FROM (SELECT day IN (FROM p) FROM (VALUES (TIMESTAMP '2026-01-05')) v(day)),
        (SELECT *, DATE '2026-01-05' + 0 * hour(loaded_at)::INT AS day FROM ({ZONED_ROWS_SQL}))
        WHERE ts > day AND loaded_at < day"""
    assert connection.sql(sql, time_zone="America/New_York").to_rows() == [(30,)]


def test_variable_that_is_read_with_and_without_a_cast_to_nanoseconds_is_refused(coldq, connection):
    connection.sql("SET VARIABLE p = $1", [NAIVE_TIME.as_unit("ns")])
    sql = "SELECT getvariable('p')::TIMESTAMPTZ_NS, getvariable('p')::TIMESTAMP_NS::TIMESTAMPTZ_NS"
    with pytest.raises(coldq.Error, match="give it a time zone"):
        connection.sql(sql, time_zone="America/New_York")


def test_selected_parameter_that_is_read_with_and_without_a_cast_to_nanoseconds_is_refused(coldq, connection):
    sql = f"SELECT count(*), $1 FROM ({ZONED_ROWS_SQL}) WHERE ts < $1 AND ts < $1::TIMESTAMP_NS"
    with pytest.raises(coldq.Error, match="give it a time zone"):
        connection.sql(sql, [NAIVE_TIME.as_unit("ns")], time_zone="America/New_York")

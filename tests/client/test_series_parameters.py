"""A series as the positional parameters of a statement."""

from decimal import Decimal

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


def test_zone_of_a_naive_timestamp_does_not_depend_on_its_last_digits(connection):
    times = pandas.to_datetime(["2026-01-05 10:00:00.123456000", "2026-01-05 10:00:00.123456001"])
    for time in times:
        result = connection.sql("SELECT epoch_ns(?::TIMESTAMPTZ_NS)", [time], time_zone="America/New_York")
        assert result.to_rows() == [(time.tz_localize("America/New_York").value,)]


def test_naive_timestamp_in_nanoseconds_is_compared_with_a_distant_date(connection):
    sql = "SELECT count(*) FROM (VALUES (DATE '9999-12-31'), (DATE '2026-01-05')) t(valid_to) WHERE valid_to >= ?"
    assert connection.sql(sql, [pandas.Timestamp("2026-01-05 10:00").as_unit("ns")]).to_rows() == [(1,)]

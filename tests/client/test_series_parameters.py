"""A series as the positional parameters of a statement."""

from decimal import Decimal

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

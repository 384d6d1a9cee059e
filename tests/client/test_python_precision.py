"""Values that the conversions of other libraries could change."""

from datetime import timedelta

import polars as pl
import pytest
import sqlalchemy as sa


@pytest.mark.parametrize("values", [[{"a": 1}, None, {"a": None}], [{"a": {"b": 1}}, {"a": None}]])
def test_null_struct_of_a_series_parameter_stays_null(connection, values):
    for parameter in (pl.Series(values), pl.Series(values).to_arrow()):
        assert connection.sql("SELECT ?", [parameter]).to_rows() == [(values,)]


@pytest.mark.parametrize(
    "values", [[[1], None], [None, [{"a": 1}, None], []], [{"a": [1]}, None, {"a": None}], [[[1], None], None, [None]]]
)
def test_null_list_of_a_series_parameter_stays_null(connection, values):
    for parameter in (pl.Series(values), pl.Series(values).to_arrow()):
        assert connection.sql("SELECT ?", [parameter]).to_rows() == [(values,)]


@pytest.mark.parametrize("other_lists", [[], [None]])
def test_day_in_a_nested_series_is_a_calendar_day(connection, other_lists):
    parameter = pl.Series([[timedelta(days=1)], *other_lists])
    assert connection.sql("SELECT (?)[1][1]::VARCHAR", [parameter]).to_rows() == [("1 day",)]


def test_series_of_only_null_structs_keeps_its_fields(connection):
    parameter = pl.Series([None], dtype=pl.Struct({"a": pl.Int64}))
    assert connection.sql("SELECT s IS NULL, s.a FROM (SELECT unnest(?) AS s)", [parameter]).to_rows() == [(True, None)]
    for columns in ("unnest(s)", "s.*"):
        assert connection.sql(f"SELECT {columns} FROM (SELECT unnest(?) AS s)", [parameter]).to_rows() == [(None,)]


@pytest.mark.parametrize("row_count", [202, 200_000])
def test_polars_reads_nanoseconds_that_only_the_last_interval_has(connection, row_count):
    sql = f"""SELECT if(i = {row_count - 1}, '2026-01-05 00:00:00.000000400', '2026-01-05')::TIMESTAMPTZ_NS
        - TIMESTAMPTZ_NS '2026-01-05' AS delay FROM range({row_count}) r(i) ORDER BY i"""
    assert pl.read_database(sql, connection)["delay"].dt.total_nanoseconds().sum() == 400


@pytest.mark.parametrize(("precision", "expected"), [(24, 712345.6875), (53, 712345.6789)])
def test_sqlalchemy_float_has_its_precision(connection, precision, expected):
    from coldq.sqlalchemy_dialect import ColdqDialect

    statement = sa.select(sa.cast(sa.literal_column("712345.6789"), sa.FLOAT(precision)).label("price"))
    assert connection.sql(str(statement.compile(dialect=ColdqDialect()))).to_rows() == [(expected,)]

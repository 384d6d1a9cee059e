"""Values that the conversions of other libraries could change."""

from datetime import datetime, timedelta
from decimal import Decimal
from uuid import UUID

import polars as pl
import pyarrow as pa
import pytest
import sqlalchemy as sa
from pyarrow import compute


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


@pytest.mark.parametrize("values", [[[], None], [None]])
def test_series_of_duration_lists_without_a_value_keeps_its_type(connection, values):
    parameter = pl.Series(values, dtype=pl.List(pl.Duration))
    assert connection.sql("SELECT typeof($1), $1", [parameter]).to_rows() == [("INTERVAL[][]", values)]


def test_fixed_size_list_of_non_nullable_elements_can_be_null(connection):
    values = [[1, 2], None, [3, 4]]
    parameter = pa.array(values, pa.list_(pa.field("item", pa.int8(), nullable=False), 2))
    assert connection.sql("SELECT typeof($1), $1", [parameter]).to_rows() == [("TINYINT[][]", values)]


@pytest.mark.parametrize("layout", ["large", "fixed_size", "view"])
def test_uuid_in_each_list_layout_of_a_parameter_stays_a_uuid(connection, layout):
    uuids = pa.array([UUID(int=5).bytes], pa.uuid())
    lists = {
        "large": pa.LargeListArray.from_arrays([0, 1], uuids),
        "fixed_size": pa.FixedSizeListArray.from_arrays(uuids, 1),
        "view": pa.ListViewArray.from_arrays([0], [1], uuids),
    }[layout]
    nested_lists = pa.ListArray.from_arrays([0, 1], pa.StructArray.from_arrays([lists], ["a"]))
    rows = connection.sql("SELECT ($1)[1][1]::VARCHAR, ($2)[1][1].a[1]::VARCHAR", [lists, nested_lists]).to_rows()
    assert rows == [(str(UUID(int=5)),) * 2]


@pytest.mark.parametrize(
    ("value_type", "value", "expected"),
    [
        (pa.string(), "b", "b"),
        (pa.duration("us"), timedelta(days=1), "1 day"),
        (pa.timestamp("ms"), 1500, "'1970-01-01 00:00:01.5'"),
        (pa.large_list(pa.string()), ["b"], "[b]"),
    ],
)
@pytest.mark.parametrize("key_type", [pa.string(), pa.large_string()])
def test_map_parameter_can_be_cast_to_text(connection, key_type, value_type, value, expected):
    parameter = pa.array([None, [("a", value)], [], None], pa.map_(key_type, value_type))
    assert connection.sql("SELECT ?::VARCHAR", [parameter]).to_rows() == [(f"[NULL, {{a={expected}}}, {{}}, NULL]",)]


@pytest.mark.parametrize(
    "values",
    [
        pa.array([1500], pa.timestamp("ms")),
        pa.array([1], pa.timestamp("s", "Asia/Tokyo")),
        pa.array([UUID(int=5).bytes], pa.uuid()),
        pa.array([7]).dictionary_encode(),
    ],
    ids=lambda values: str(values.type),
)
def test_value_in_a_map_parameter_equals_that_in_a_list(connection, values):
    sql = "SELECT $1, map_values($1)::VARCHAR, ($2)[1], $2::VARCHAR"
    parameters = [pa.MapArray.from_arrays([0, 1], [1], values)[0], values]
    [(entries, text, expected_value, expected_text)] = connection.sql(sql, parameters).to_rows()
    assert (entries, text) == ([(1, expected_value)], expected_text)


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


def encode_runs(values):
    return pa.RunEndEncodedArray.from_arrays(pa.array(range(1, len(values) + 1), pa.int32()), values)


def create_list_view(array_class):
    def create_lists(values):
        indexes = list(reversed(range(len(values))))
        return array_class.from_arrays(indexes, [1] * len(values), values)

    return create_lists


@pytest.mark.parametrize(
    "create_layout",
    [
        encode_runs,
        create_list_view(pa.ListViewArray),
        create_list_view(pa.LargeListViewArray),
        lambda values: pa.StructArray.from_arrays([encode_runs(values)], ["a"]),
        lambda values: encode_runs(create_list_view(pa.ListViewArray)(values)),
    ],
    ids=["runs", "list_view", "large_list_view", "runs_in_struct", "runs_of_list_views"],
)
def test_time_in_each_arrow_layout_keeps_its_type(connection, create_layout):
    times = pa.array([datetime(2026, 1, day) for day in (5, 6, 7)] + [None], pa.timestamp("s"))
    durations = compute.subtract(times, times[0]).cast(pa.duration("ms"))
    table = pa.table({"ts": create_layout(times), "duration": create_layout(durations)}).slice(1)
    plain_table = pa.Table.from_pylist(table.to_pylist())
    sql = "SELECT typeof(ts), ts, typeof(duration), duration FROM t"
    assert (
        connection.sql(sql, tables={"t": table}).to_rows() == connection.sql(sql, tables={"t": plain_table}).to_rows()
    )


def test_narrow_decimal256_parameter_stays_a_decimal(connection):
    amount = Decimal("12345678901234.5678")
    values = pa.array([amount], pa.decimal256(18, 4))
    assert connection.sql("SELECT ?, ?", [values[0], values]).to_rows() == [(amount, [amount])]


def test_decimal_is_not_rounded_because_of_its_neighbors(connection):
    values = [Decimal("12345678901234.5678"), Decimal(1) / 3]
    for arguments in ({"params": [values]}, {"tables": {"t": {"v": values}}}):
        with pytest.raises(TypeError, match="more than 38 digits together"):
            connection.sql("SELECT 1", **arguments)


def test_integer_sum_is_an_integer_in_polars(connection):
    frame = connection.sql("SELECT sum(n) AS narrow, sum(n) * 1e20::HUGEINT AS wide FROM numbers").to_polars()
    assert frame.dtypes == [pl.Int64, pl.Decimal(38, 0)]

"""Converts results to Python values and data frames without losing precision."""

from contextlib import suppress
from datetime import UTC, date, datetime, timedelta
from typing import TYPE_CHECKING, Any

import pyarrow as pa

if TYPE_CHECKING:
    import pandas
    import polars

HUGEINT_TYPE = pa.decimal128(38, 0)
NANOSECONDS_PER_DAY = 86_400 * 10**9
NANOSECONDS_BY_UNIT = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}


def convert_to_unix_ms(value: date | str) -> int:
    time = datetime.fromisoformat(str(value))
    return max(0, int(time.replace(tzinfo=time.tzinfo or UTC).timestamp() * 1000))


def check_times(table: pa.Table | pa.RecordBatch, resolution_nanoseconds: int) -> None:
    """Raises ValueError for a time of day that is outside the day, or no multiple of `resolution_nanoseconds`."""

    def check_array(name: str, array: pa.Array) -> None:
        if pa.types.is_struct(array.type):
            for field_values in array.flatten():
                check_array(name, field_values)
        elif pa.types.is_map(array.type):
            check_array(name, array.view(pa.list_(array.type.field(0))))
        elif pa.types.is_nested(array.type):
            check_array(name, array.flatten())
        elif pa.types.is_time(array.type):
            from pyarrow import compute

            unit_nanoseconds = NANOSECONDS_BY_UNIT[array.type.unit]
            counts = array.view(pa.int64() if pa.types.is_time64(array.type) else pa.int32())
            if (compute.max(counts).as_py() or 0) * unit_nanoseconds >= NANOSECONDS_PER_DAY:
                raise ValueError(f"column {name!r} has the time 24:00:00: use to_arrow(), or cast it to VARCHAR")
            if (compute.min(counts).as_py() or 0) < 0:
                raise ValueError(f"column {name!r} has a negative time: use to_arrow(), or cast it to VARCHAR")
            if unit_nanoseconds < resolution_nanoseconds:
                rounded_counts = compute.multiply(
                    compute.divide(counts, resolution_nanoseconds), resolution_nanoseconds
                )
                if not rounded_counts.equals(counts):
                    raise ValueError(f"column {name!r} has a time with nanoseconds: use to_arrow(), or cast it to TIME")

    for name, column in zip(table.schema.names, table.columns, strict=True):
        for array in getattr(column, "chunks", [column]):
            check_array(name, array)


def convert_intervals(table: pa.Table) -> pa.Table:
    """Turns intervals into durations with days of 24 hours, since data frames have no interval type."""
    for index, field in enumerate(table.schema):
        if field.type == pa.month_day_nano_interval():
            chunks = [convert_interval_array(field.name, chunk) for chunk in table.column(index).chunks]
            table = table.set_column(index, field.name, pa.chunked_array(chunks, pa.duration("ns")))
    return table


def convert_interval_array(name: str, intervals: pa.Array) -> pa.Array:
    from pyarrow import compute

    def read_part(data_type: pa.DataType, part_index: int) -> pa.Array:
        """PyArrow has no accessor for the parts. An interval is int32 months, int32 days and int64 nanoseconds."""
        part_count = 16 // data_type.byte_width
        buffers = [None, intervals.buffers()[1]]
        words = pa.Array.from_buffers(data_type, len(intervals) * part_count, buffers, 0, intervals.offset * part_count)
        part = compute.list_element(pa.FixedSizeListArray.from_arrays(words, part_count), part_index)
        return compute.if_else(intervals.is_valid(), part.cast(pa.int64()), None)

    if compute.any(compute.not_equal(read_part(pa.int32(), 0), 0)).as_py():
        raise ValueError(f"column {name!r} has an interval with months, which is not a duration: use to_arrow()")
    day_nanoseconds = compute.multiply_checked(read_part(pa.int32(), 1), NANOSECONDS_PER_DAY)
    return compute.add_checked(day_nanoseconds, read_part(pa.int64(), 1)).cast(pa.duration("ns"))


def convert_decimals(table: pa.Table, decimals_as_floats: bool) -> pa.Table:
    """A sum of integers has 38 digits, which pandas cannot compute with. It becomes `int64` if all its values fit."""
    for index, field in enumerate(table.schema):
        if field.type == HUGEINT_TYPE:
            with suppress(pa.ArrowInvalid):
                table = table.set_column(index, field.name, table.column(index).cast(pa.int64()))
        if decimals_as_floats and pa.types.is_decimal(table.column(index).type):
            # A direct cast multiplies by a rounded power of ten, and often misses the nearest float.
            table = table.set_column(index, field.name, table.column(index).cast(pa.string()).cast(pa.float64()))
    return table


def convert_interval(interval: pa.MonthDayNano | None) -> timedelta | pa.MonthDayNano | None:
    """Like a timestamp, a duration with nanoseconds needs pandas."""
    if interval is None or interval.months:
        return interval
    microseconds, nanoseconds = divmod(interval.nanoseconds, 1000)
    if nanoseconds:
        return pa.scalar(interval.days * NANOSECONDS_PER_DAY + interval.nanoseconds, pa.duration("ns")).as_py()
    return timedelta(days=interval.days, microseconds=microseconds)


def convert_infinite_dates(column: pa.ChunkedArray | pa.Array) -> list[Any]:
    """As in DuckDB, `infinity` becomes the largest value of the Python type, and `-infinity` the smallest."""
    is_date = pa.types.is_date32(column.type)
    max_count = 2**31 - 1 if is_date else 2**63 - 1
    bounds: list[date] = [date.min, date.max]
    if not is_date:
        bounds = [bound.replace(tzinfo=column.type.tz and UTC) for bound in (datetime.min, datetime.max)]
    return [
        bounds[scalar.value > 0] if scalar.is_valid and abs(scalar.value) == max_count else scalar.as_py()
        for scalar in column
    ]


def convert_to_rows(table: pa.Table | pa.RecordBatch) -> list[tuple[Any, ...]]:
    """A `HUGEINT`, such as a sum of integers, becomes `int`, and an interval without months `timedelta`."""

    def convert_column(column: pa.ChunkedArray | pa.Array) -> list[Any]:
        try:
            values: list[Any] = column.to_pylist()
        except OverflowError:
            if not (pa.types.is_date32(column.type) or pa.types.is_timestamp(column.type)):
                raise
            return convert_infinite_dates(column)
        if column.type == HUGEINT_TYPE:
            return [None if value is None else int(value) for value in values]
        if column.type == pa.month_day_nano_interval():
            return [convert_interval(value) for value in values]
        return values

    check_times(table, NANOSECONDS_BY_UNIT["us"])
    return list(zip(*map(convert_column, table.columns), strict=True))


def format_values(column: pa.Array) -> list[str]:
    """Keeps a time's nanoseconds and `24:00:00`, which Python's `time` lacks."""

    def format_time(count: int) -> str:
        seconds, nanoseconds = divmod(count * NANOSECONDS_BY_UNIT[column.type.unit], 10**9)
        fraction = f".{nanoseconds:09}".removesuffix("000") if nanoseconds else ""
        return f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}{fraction}"

    if pa.types.is_time(column.type):
        return [format_time(scalar.value) if scalar.is_valid else "NULL" for scalar in column]
    if pa.types.is_date32(column.type) or pa.types.is_timestamp(column.type):
        return ["NULL" if value is None else str(value) for value in convert_infinite_dates(column)]
    return [str(scalar) if scalar.is_valid else "NULL" for scalar in column]


def unify_duration_units(rows: list[tuple[Any, ...]], column_index: int) -> list[tuple[Any, ...]]:
    """If one duration of a column has nanoseconds, gives all that unit. Polars takes the unit of the first rows."""

    def convert_value(value: Any) -> Any:
        if type(value) is timedelta and abs(value) // timedelta(microseconds=1) * 1000 < 2**63:
            return pa.scalar(value, pa.duration("ns")).as_py()
        return value

    durations = (row[column_index] for row in rows if isinstance(row[column_index], timedelta))
    if not any(getattr(duration, "nanoseconds", 0) for duration in durations):
        return rows
    return [(*row[:column_index], convert_value(row[column_index]), *row[column_index + 1 :]) for row in rows]


def convert_to_pandas(table: pa.Table, decimals_as_floats: bool) -> "pandas.DataFrame":
    """Keeps a column in Arrow if NumPy would round it or hold it as Python objects."""
    import pandas

    def needs_arrow_type(column: pa.ChunkedArray) -> bool:
        if pa.types.is_integer(column.type) or pa.types.is_boolean(column.type):
            return bool(column.null_count)
        checks = pa.types.is_decimal, pa.types.is_time, pa.types.is_nested
        return any(check(column.type) for check in checks)

    check_times(table, resolution_nanoseconds=1)
    table = convert_decimals(table, decimals_as_floats)
    arrow_types = {column.type: pandas.ArrowDtype(column.type) for column in table.columns if needs_arrow_type(column)}
    return convert_intervals(table).to_pandas(types_mapper=arrow_types.get, date_as_object=False)


def convert_to_polars(table: pa.Table) -> "polars.DataFrame":
    import polars

    check_times(table, resolution_nanoseconds=1)
    return polars.DataFrame(convert_intervals(convert_decimals(table, decimals_as_floats=False)))

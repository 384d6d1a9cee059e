"""Converts Python values and data frames to and from Arrow without losing precision."""

import sys
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta
from itertools import chain
from typing import TYPE_CHECKING, Any

import pyarrow as pa

if TYPE_CHECKING:
    import pandas

INT64_RANGE = range(-(2**63), 2**63)
HUGEINT_TYPE = pa.decimal128(38, 0)
SCALAR_COLLECTIONS = (str, bytes, bytearray, memoryview, Mapping, pa.Scalar, pa.MonthDayNano)
NANOSECONDS_PER_DAY = 86_400 * 10**9


def convert_parameter(name: str, value: Any) -> pa.Table:
    """Returns a table whose only cell holds `value`."""
    try:
        return pa.table([convert_values([value])], ["value"])
    except (pa.ArrowException, OverflowError, TypeError) as error:
        raise TypeError(f"cannot bind parameter {name} of type {type(value).__name__}: {error}") from error


def convert_to_unix_ms(value: date | str) -> int:
    time = datetime.fromisoformat(str(value))
    return max(0, int(time.replace(tzinfo=time.tzinfo or UTC).timestamp() * 1000))


def convert_values(values: Iterable[Any]) -> pa.Array:
    """Like `pyarrow.array`, which infers microseconds for pandas' Timestamp and Timedelta as for their base classes."""
    values = [unwrap_value(value) for value in values]
    if len(values) == 1 and isinstance(values[0], Collection) and not isinstance(values[0], SCALAR_COLLECTIONS):
        elements = convert_values(values[0])
        return pa.ListArray.from_arrays([0, len(elements)], elements)
    for value in values:
        if getattr(value, "nanosecond", 0) > 0:
            return pa.array(values, pa.timestamp("ns", pa.scalar(value).type.tz))
        if isinstance(value, timedelta) and getattr(value, "nanoseconds", 0) > 0:
            return pa.array(values, pa.duration("ns"))
        if isinstance(value, int) and int(value) not in INT64_RANGE:
            return pa.array(values, HUGEINT_TYPE)
    return pa.array(values)


def unwrap_value(value: Any) -> Any:
    """Replaces the wrappers of pandas, Polars, NumPy and PyArrow that `pyarrow.array` rejects as elements."""
    if type(value).__name__ in ("NaTType", "NAType"):
        return None
    if type(value).__name__ == "datetime64" and value.dtype == "datetime64[D]":
        return value.item()
    if hasattr(value, "to_arrow") and hasattr(value, "dtype"):
        # Iterating over a Polars series would drop nanoseconds.
        value = value.to_arrow()
    return list(value) if isinstance(value, pa.Array | pa.ChunkedArray) else value


def convert_table(name: str, table: Any) -> pa.Table:
    """Accepts a pandas or Polars frame or series, an Arrow table or stream, a dict of columns, or a list of dicts."""
    pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")
    try:
        if polars is not None and isinstance(table, polars.LazyFrame):
            table = table.collect()
        if any(module is not None and isinstance(table, module.Series) for module in (pandas, polars)):
            table = table.to_frame()
        if pandas is not None and isinstance(table, pandas.DataFrame):
            return convert_pandas_frame(table)
        if isinstance(table, list) and all(isinstance(row, Mapping) for row in table):
            table = {key: [row.get(key) for row in table] for key in dict.fromkeys(chain.from_iterable(table))}
        if isinstance(table, Mapping):
            table = {key: convert_values(column) if is_time_list(column) else column for key, column in table.items()}
        return pa.table(table)
    except (pa.ArrowException, TypeError, ValueError) as error:
        raise TypeError(f"cannot use {name!r} of type {type(table).__name__} as a table: {error}") from error


def is_time_list(column: Any) -> bool:
    return isinstance(column, list | tuple) and any(isinstance(value, datetime | timedelta) for value in column)


def convert_pandas_frame(frame: "pandas.DataFrame") -> pa.Table:
    """An index that is not just row numbers becomes columns, named as `reset_index` names them."""
    import pandas

    if frame.index.names != [None] or not pandas.api.types.is_integer_dtype(frame.index):
        frame = frame.reset_index(drop=frame.index.name in frame.columns)
    for column_name, dtype in frame.dtypes.items():
        # Arrow stores a period as its ordinal number.
        if isinstance(dtype, pandas.PeriodDtype):
            raise TypeError(f"column {column_name!r} has the type {dtype}; convert it with to_timestamp()")
    return pa.Table.from_pandas(frame, preserve_index=False)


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


def convert_to_rows(table: pa.Table | pa.RecordBatch) -> list[tuple[Any, ...]]:
    """A `HUGEINT`, such as a sum of integers, becomes `int`."""

    def convert_column(column: pa.ChunkedArray | pa.Array) -> list[Any]:
        values: list[Any] = column.to_pylist()
        if column.type == HUGEINT_TYPE:
            return [None if value is None else int(value) for value in values]
        return values

    return list(zip(*map(convert_column, table.columns), strict=True))


def convert_to_pandas(table: pa.Table, decimals_as_floats: bool) -> "pandas.DataFrame":
    """Keeps a column in Arrow if NumPy would round it or hold it as Python objects."""
    import pandas

    def needs_arrow_type(column: pa.ChunkedArray) -> bool:
        if pa.types.is_integer(column.type) or pa.types.is_boolean(column.type):
            return bool(column.null_count)
        checks = pa.types.is_decimal, pa.types.is_time, pa.types.is_nested
        return any(check(column.type) for check in checks)

    table = convert_decimals(table, decimals_as_floats)
    arrow_types = {column.type: pandas.ArrowDtype(column.type) for column in table.columns if needs_arrow_type(column)}
    return convert_intervals(table).to_pandas(types_mapper=arrow_types.get, date_as_object=False)

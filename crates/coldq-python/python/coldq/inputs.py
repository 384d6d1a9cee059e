"""Converts parameters and local tables to Arrow. A value arrives unchanged, or raises `TypeError`."""

import re
import sys
from collections.abc import Collection, Iterable, Mapping
from copy import deepcopy
from datetime import MAXYEAR, MINYEAR, date, datetime, time, timedelta
from decimal import Decimal
from itertools import accumulate, chain
from math import isnan
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from coldq.conversion import HUGEINT_TYPE, NANOSECONDS_BY_UNIT, NANOSECONDS_PER_DAY

if TYPE_CHECKING:
    import pandas

INT64_RANGE = range(-(2**63), 2**63)
SCALAR_COLLECTIONS = (str, bytes, bytearray, memoryview, Mapping, pa.Scalar, pa.MonthDayNano)
LIST_ARRAYS = (pa.ListArray, pa.LargeListArray, pa.FixedSizeListArray, pa.ListViewArray, pa.LargeListViewArray)
OFFSET_UNITS = (
    "years",
    "months",
    "weeks",
    "days",
    "hours",
    "minutes",
    "seconds",
    "milliseconds",
    "microseconds",
    "nanoseconds",
)
ABSOLUTE_DELTA_FIELDS = ("year", "month", "day", "weekday", "hour", "minute", "second", "microsecond")
CONVERSION_ERRORS = (pa.ArrowException, OverflowError, TypeError, ValueError)


def is_instance(value: Any, class_name: str, module_names: Iterable[str] = ("pandas", "polars")) -> bool:
    """Imports nothing: no value has a class of a module that is not loaded."""
    return any(isinstance(value, getattr(sys.modules.get(name), class_name, ())) for name in module_names)


def is_pandas_column(value: Any) -> bool:
    class_names, module_names = ("Series", "Index", "ExtensionArray"), ("pandas", "pandas.api.extensions")
    return hasattr(value, "dtype") and any(is_instance(value, name, module_names) for name in class_names)


def remove_unit_multiple(times: Any) -> Any:
    """Converts a NumPy array or scalar of a type such as `datetime64[5s]`, which PyArrow reads as `datetime64[s]`."""
    match = re.fullmatch(r"(datetime64|timedelta64)\[\d+(\w+)\]", str(times.dtype))
    return times.astype(f"{match[1]}[{match[2]}]") if match else times


def replace_nan(values: list[Any]) -> list[Any]:
    """pandas stores a missing value as NaN."""
    return [None if isinstance(value, float) and isnan(value) else value for value in values]


def convert_parameter(name: str, value: Any) -> pa.Table:
    """Returns a table whose only cell holds `value`."""
    try:
        return pa.table([convert_values([value], has_calendar_days=True)], ["value"])
    except CONVERSION_ERRORS as error:
        raise TypeError(f"cannot bind parameter {name} of type {type(value).__name__}: {error}") from error


def has_naive_nanosecond_type(data_type: pa.DataType) -> bool:
    child_types = (data_type.field(index).type for index in range(data_type.num_fields))
    return data_type == pa.timestamp("ns") or any(map(has_naive_nanosecond_type, child_types))


def has_naive_nanoseconds(value: Any, data_type: pa.DataType) -> bool:
    """Returns true if `value`, which was converted to `data_type`, has a naive timestamp in nanoseconds.

    Only those of pandas, NumPy and Polars count. An Arrow value keeps its declared type.
    """
    if any(is_instance(value, class_name, ["polars"]) for class_name in ("Series", "DataFrame")):
        return has_naive_nanosecond_type(data_type)
    if pa.types.is_struct(data_type):
        fields = [field for field in data_type if isinstance(value, Mapping) and field.name in value]
        return any(has_naive_nanoseconds(value[field.name], field.type) for field in fields)
    if not pa.types.is_list(data_type):
        is_timestamp = is_instance(value, "Timestamp", ["pandas"]) or is_instance(value, "datetime64", ["numpy"])
        return data_type == pa.timestamp("ns") and is_timestamp
    if not (pa.types.is_nested(data_type.value_type) or data_type.value_type == pa.timestamp("ns")):
        return False
    elements = unwrap_value(value)
    is_list = isinstance(elements, Collection) and not isinstance(elements, SCALAR_COLLECTIONS)
    return is_list and any(has_naive_nanoseconds(element, data_type.value_type) for element in elements)


def convert_values(values: Iterable[Any], has_calendar_days: bool = False, is_nan_null: bool = False) -> pa.Array:
    """Like `pyarrow.array`, which converts all times to the type of the first, and pandas' times to microseconds.

    With `has_calendar_days`, the whole days of a duration are those of an `INTERVAL`, which follow the time zone.
    """
    values = [unwrap_value(value) for value in values]
    values = replace_nan(values) if is_nan_null else values
    present_values = [value for value in values if value is not None]
    if not present_values:
        return pa.nulls(len(values))
    if all(isinstance(value, pa.ListScalar) for value in present_values):
        if len({isinstance(value, pa.MapScalar) for value in present_values}) > 1:
            raise TypeError("it mixes maps and lists")
        return convert_list_scalars(values, present_values[0].type, has_calendar_days)
    if all(isinstance(value, Collection) and not isinstance(value, SCALAR_COLLECTIONS) for value in present_values):
        offsets = list(accumulate((0 if value is None else len(value) for value in values), initial=0))
        elements = convert_values(chain.from_iterable(present_values), has_calendar_days, is_nan_null)
        return pa.ListArray.from_arrays(offsets, elements, mask=create_null_mask(values))
    if all(isinstance(value, Mapping) and value for value in present_values):
        columns = transpose_rows([value or {} for value in values])
        fields = [convert_values(column, has_calendar_days, is_nan_null) for column in columns.values()]
        return pa.StructArray.from_arrays(fields, list(columns), mask=create_null_mask(values))
    if any(isinstance(value, date | time | timedelta) for value in present_values):
        array = convert_times(values)
    elif any(isinstance(value, int) and int(value) not in INT64_RANGE for value in present_values):
        array = pa.array(values, HUGEINT_TYPE)
    else:
        if any(isinstance(value, Decimal) and value.is_finite() for value in present_values):
            # PyArrow infers the precision from the decimals alone.
            decimals = [Decimal(value) if type(value) is int else value for value in values]
            # A `decimal256` would become a `DOUBLE`, and round the integers.
            if pa.types.is_decimal128(pa.infer_type(decimals, from_pandas=is_nan_null)):
                values = decimals
        array = pa.array(values, from_pandas=is_nan_null)
        if pa.types.is_decimal256(array.type):
            check_narrow_decimals(present_values)
    return split_days(array) if has_calendar_days and pa.types.is_duration(array.type) else array


def check_narrow_decimals(values: list[Any]) -> None:
    """Decimals that need more than 38 digits together become `DOUBLE`s. That must not round one that alone fits."""
    for value in values:
        is_rounded = isinstance(value, Decimal) and value.is_finite() and Decimal(str(float(value))) != value
        if is_rounded and pa.types.is_decimal128(pa.infer_type([value])):
            raise TypeError(
                f"its decimals need more than 38 digits together, and a DOUBLE would round {value}; quantize them"
            )


def convert_list_scalars(values: list[Any], list_type: pa.DataType, has_calendar_days: bool) -> pa.Array:
    """Returns maps or plain lists: in a parameter's other list layouts, the engine would read a UUID as a `BLOB`."""
    field = list_type.field(0)
    arrays = [() if is_null_value(value) else value.values for value in values]
    offsets = list(accumulate(map(len, arrays), initial=0))
    elements = pa.concat_arrays([array for array in arrays if len(array) > 0] or [pa.nulls(0, field.type)])
    elements = convert_elements(elements, has_calendar_days)
    if pa.types.is_map(list_type):
        # A null offset marks a null map. PyArrow 16 has no `mask` for maps.
        starts = [None if is_null_value(value) else offsets[index] for index, value in enumerate(values)]
        return pa.MapArray.from_arrays([*starts, offsets[-1]], *elements.flatten())
    plain_type = pa.list_(field.with_nullable(True).with_type(elements.type))
    return pa.ListArray.from_arrays(offsets, elements, plain_type, mask=create_null_mask(values))


def convert_elements(elements: pa.Array, has_calendar_days: bool) -> pa.Array:
    if isinstance(elements, LIST_ARRAYS):
        return convert_list_scalars(list(elements), elements.type, has_calendar_days)
    if isinstance(elements, pa.StructArray) and elements.type.num_fields > 0:
        columns = [convert_elements(column, has_calendar_days) for column in elements.flatten()]
        fields = [
            field.with_nullable(True).with_type(column.type)
            for field, column in zip(elements.type, columns, strict=True)
        ]
        return pa.StructArray.from_arrays(columns, fields=fields, mask=elements.is_null())
    return split_days(elements) if has_calendar_days and pa.types.is_duration(elements.type) else elements


def is_null_value(value: Any) -> bool:
    return value is None or (isinstance(value, pa.Scalar) and not value.is_valid)


def create_null_mask(values: list[Any]) -> pa.Array:
    return pa.array([is_null_value(value) for value in values], pa.bool_())


def transpose_rows(rows: Collection[Mapping[Any, Any]]) -> dict[Any, list[Any]]:
    return {key: [row.get(key) for row in rows] for key in dict.fromkeys(chain.from_iterable(rows))}


def unwrap_value(value: Any) -> Any:
    """Replaces the wrappers of pandas, Polars, NumPy and PyArrow that `pyarrow.array` rejects as elements."""
    type_name = type(value).__name__
    if type_name in ("NaTType", "NAType"):
        return None
    if type_name in ("datetime64", "timedelta64"):
        value = remove_unit_multiple(value)
        if value.dtype != "datetime64[D]":
            return value
        # Outside the years of `date`, the item is the number of days.
        return pa.scalar(value.item(), pa.date32()) if isinstance(value.item(), int) else value.item()
    if type_name == "MaskedArray":
        return [None if type(item).__name__ == "MaskedConstant" else item for item in value]
    if type_name == "float16":
        # Beside an integer, PyArrow truncates it.
        return value.astype("float32")
    if type_name == "relativedelta":
        if value.leapdays or any(getattr(value, name) is not None for name in ABSOLUTE_DELTA_FIELDS):
            raise TypeError(f"{value!r} is not an interval; use only plural units")
        return value.normalized()
    if type_name == "DateOffset":
        return convert_date_offset(value)
    if type_name.endswith("DataFrame"):
        # Iterating over a pandas frame would give its column names.
        if len(value.columns) != 1:
            raise TypeError(f"the frame has {len(value.columns)} columns; pass one column, or use `tables`")
        return unwrap_value(value[value.columns[0]])
    if is_pandas_column(value):
        # `tolist` would turn a map into a list of tuples.
        is_nested = pa.types.is_nested(getattr(value.dtype, "pyarrow_dtype", pa.null()))
        return list(pa.array(value)) if is_nested else replace_nan(value.tolist())
    if hasattr(value, "to_arrow") and hasattr(value, "dtype"):
        # Iterating over a Polars series would drop nanoseconds.
        value = value.to_arrow()
    return list(value) if isinstance(value, pa.Array | pa.ChunkedArray) else value


def convert_date_offset(offset: "pandas.DateOffset") -> pa.MonthDayNano:
    """PyArrow ignores the multiplier, fractions, and the arguments that replace a part, such as `month`."""
    if offset.normalize or any(unit not in OFFSET_UNITS or count % 1 != 0 for unit, count in offset.kwds.items()):
        raise TypeError(f"{offset!r} is not an interval; use whole numbers of plural units, and no `normalize`")
    parts = pa.array([offset])[0].as_py() if offset.kwds else (0, 1, 0)
    return pa.MonthDayNano([offset.n * part for part in parts])


def convert_times(values: list[Any]) -> pa.Array:
    """Takes values that include a date, a time or a duration. Among timestamps, a date is its midnight."""
    present_values = [value for value in values if value is not None]
    if not any(all(isinstance(value, base) for value in present_values) for base in (date, time, timedelta)):
        type_names = sorted({type(value).__name__ for value in present_values})
        raise TypeError(f"the values have the incompatible types {', '.join(type_names)}")
    has_zones = {getattr(value, "tzinfo", None) is not None for value in present_values}
    if len(has_zones) > 1:
        raise TypeError("some of the times have a time zone, and others have none")
    if isinstance(present_values[0], time) and any(has_zones):
        raise TypeError("a time of day with a time zone is not supported")
    if any(isinstance(value, datetime) for value in present_values):
        values = [
            value if isinstance(value, datetime | None) else datetime.combine(value, time.min) for value in values
        ]
    for value in present_values:
        if needs_nanosecond_type(value):
            return convert_timestamps(values, pa.timestamp("ns", pa.scalar(value).type.tz))
        if isinstance(value, timedelta) and getattr(value, "nanoseconds", 0) > 0:
            return pa.array(values, pa.duration("ns"))
    if any(map(is_distant_timestamp, present_values)):
        return convert_timestamps(values, pa.timestamp("us", "UTC" if any(has_zones) else None))
    return pa.array(values)


def needs_nanosecond_type(value: Any) -> bool:
    """A naive `pandas.Timestamp` gets the type of its unit, since a stored value's type decides its zone."""
    is_naive = isinstance(value, datetime) and value.tzinfo is None
    return (is_naive and getattr(value, "unit", "") == "ns") or getattr(value, "nanosecond", 0) > 0


def is_distant_timestamp(value: Any) -> bool:
    """Only a `pandas.Timestamp` can be outside the years of `datetime`. PyArrow reads it as a time in 1970 or 1972."""
    return isinstance(value, datetime) and not MINYEAR <= value.year <= MAXYEAR


def convert_timestamps(values: list[Any], data_type: pa.TimestampType) -> pa.Array:
    def count_ticks(timestamp: "pandas.Timestamp") -> int:
        return int(timestamp.as_unit(data_type.unit).asm8.astype("int64"))

    return pa.array([count_ticks(value) if is_distant_timestamp(value) else value for value in values], data_type)


def split_days(durations: pa.Array) -> pa.Array:
    """Both parts of each interval have the duration's sign, so that minus 5 minutes involve no calendar day."""
    unit_nanoseconds = NANOSECONDS_BY_UNIT[durations.type.unit]

    def split_duration(unit_count: int) -> tuple[int, int, int]:
        day_count, nanoseconds = divmod(abs(unit_count) * unit_nanoseconds, NANOSECONDS_PER_DAY)
        return (0, day_count, nanoseconds) if unit_count >= 0 else (0, -day_count, -nanoseconds)

    unit_counts = durations.view(pa.int64()).to_pylist()
    intervals = [None if unit_count is None else split_duration(unit_count) for unit_count in unit_counts]
    return pa.array(intervals, pa.month_day_nano_interval())


def convert_table(name: str, table: Any) -> pa.Table:
    """Accepts a pandas or Polars frame or series, an Arrow table or stream, a dict of columns, or a list of dicts."""
    try:
        arrow_table = convert_frame(table)
        for index, (field, column) in enumerate(zip(arrow_table.schema, arrow_table.columns, strict=True)):
            check_category_order(field, column)
            if (
                pa.types.is_dictionary(field.type)
                and getattr(field.type.value_type, "extension_name", None) == "arrow.uuid"
            ):
                # The engine would read a dictionary of UUIDs as its storage, a BLOB.
                chunks = [chunk.dictionary.take(chunk.indices) for chunk in column.chunks]
                arrow_table = arrow_table.set_column(index, field.name, pa.chunked_array(chunks, field.type.value_type))
        return arrow_table
    except CONVERSION_ERRORS as error:
        raise TypeError(f"cannot use {name!r} of type {type(table).__name__} as a table: {error}") from error


def convert_frame(table: Any) -> pa.Table:
    if is_instance(table, "Result", ["coldq"]):
        return table._to_local_table()
    if is_instance(table, "LazyFrame", ["polars"]):
        table = table.collect()
    if is_instance(table, "Series"):
        table = table.to_frame()
    if is_instance(table, "DataFrame", ["pandas"]):
        return convert_pandas_frame(table)
    if is_instance(table, "DataFrame", ["polars"]):
        for name, dtype in table.schema.items():
            check_has_arrow_values(name, dtype)
    if isinstance(table, list) and all(isinstance(row, Mapping) for row in table):
        table = transpose_rows(table)
    return convert_columns(table) if isinstance(table, Mapping) else pa.table(table)


def check_category_order(field: pa.Field, column: pa.ChunkedArray) -> None:
    """The engine has no `ENUM`. It would compare ordered categories, such as low, medium and high, by their text."""
    if not (pa.types.is_dictionary(field.type) and field.type.ordered):
        return
    for chunk in column.chunks:
        # The intervals of `pandas.cut` are structs of their bounds.
        categories = getattr(chunk.dictionary, "storage", chunk.dictionary).to_pylist()
        keys = [tuple(category.values()) if isinstance(category, dict) else category for category in categories]
        if keys != sorted(keys):
            raise TypeError(
                f"column {field.name!r} has ordered categories that SQL would order by value; pass their codes to keep "
                "the order, or cast the column to strings"
            )


def copy_table(table: pa.Table) -> pa.Table:
    """Returns a table that shares no buffer with the frame or the arrays from which `table` was made."""
    return pa.Table.from_arrays([copy_column(column) for column in table.columns], schema=table.schema)


def copy_column(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """IPC copies only the rows of a slice, but cannot read a dictionary of an extension type, as `pandas.cut` gives."""
    if pa.types.is_dictionary(column.type):
        return deepcopy(column)
    sink, table = pa.BufferOutputStream(), pa.table([column], ["value"])
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return pa.ipc.open_stream(sink.getvalue()).read_all().column(0)


def convert_columns(columns: Mapping[Any, Any]) -> pa.Table:
    """Columns that are dicts, as `DataFrame.to_dict` gives, map index labels to values."""
    if columns and all(isinstance(column, Mapping) for column in columns.values()):
        labels = list(dict.fromkeys(chain.from_iterable(columns.values())))
        index = {} if all(isinstance(label, int) for label in labels) else {find_unused_name("index", columns): labels}
        columns = index | {name: [column.get(label) for label in labels] for name, column in columns.items()}
    indexes = [column.index for column in columns.values() if is_instance(column, "Series", ["pandas"])]
    if any(not index.equals(indexes[0]) for index in indexes[1:]):
        raise TypeError("its series differ in their index labels or in their order; make a DataFrame, or reset them")
    return pa.table({name: convert_column(name, column) for name, column in columns.items()})


def fold_name(name: Any) -> bytes:
    """In SQL names, only ASCII letters match without regard to case."""
    return str(name).encode().lower()


def find_unused_name(name: str, used_names: Collection[Any]) -> str:
    return find_unused_name(f"{name}_", used_names) if fold_name(name) in map(fold_name, used_names) else name


def convert_column(name: Any, column: Any) -> pa.Array | pa.ChunkedArray:
    if isinstance(column, SCALAR_COLLECTIONS) or is_instance(column, "DataFrame"):
        raise TypeError(f"column {name!r} is a {type(column).__name__}, and not a sequence of values")
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return column
    if is_instance(column, "Series", ["polars"]):
        check_has_arrow_values(name, column.dtype)
        return column.to_arrow()
    dtype = getattr(column, "dtype", None)
    check_has_arrow_values(name, dtype)
    if str(dtype) == "category" and str(column.dtype.categories.dtype) == "object":
        return convert_object_categories(column)
    # PyArrow ends a NumPy string at its first NUL.
    has_inner_nul = getattr(dtype, "char", None) in ("U", "S") and has_nul_character(column.tolist())
    if dtype is not None and str(dtype) != "object" and not has_inner_nul:
        return pa.array(remove_unit_multiple(column))
    return convert_objects(column.tolist() if hasattr(column, "tolist") else list(column), is_pandas_column(column))


def has_nul_character(texts: list[str | bytes | None]) -> bool:
    return any("\0" in text if isinstance(text, str) else b"\0" in text for text in texts if text)


def convert_object_categories(column: Any) -> pa.Array:
    import pandas

    values = pandas.Categorical(column)
    categories = convert_objects(values.categories.tolist(), is_nan_null=True)
    return pa.DictionaryArray.from_arrays(values.codes, categories, mask=values.codes < 0, ordered=values.ordered)


def check_has_arrow_values(name: Any, dtype: Any) -> None:
    """Arrow stores a pandas period as its ordinal number, and a Polars object as its address."""
    if is_instance(dtype, "Object", ["polars"]):
        raise TypeError(f"column {name!r} has the type Object; convert it to a native Polars type")
    value_type = getattr(getattr(dtype, "categories", None), "dtype", dtype)
    if is_instance(value_type, "PeriodDtype", ["pandas"]):
        raise TypeError(f"column {name!r} has the type {value_type}; convert it with to_timestamp()")


def convert_objects(values: list[Any], is_nan_null: bool) -> pa.Array | pa.ChunkedArray:
    """PyArrow's own conversion is faster than `convert_values`, and exact for most values.

    The exceptions are times, wide decimals, `float16` and masks.
    """
    try:
        array = pa.array(values, from_pandas=is_nan_null)
        if not has_inexact_type(array.type) and not has_inexact_numpy_value(values):
            return array
    except CONVERSION_ERRORS:
        # `convert_values` accepts some of these values, and raises the error again for the others.
        pass
    return convert_values(values, is_nan_null=is_nan_null)


def has_inexact_numpy_value(values: Collection[Any]) -> bool:
    value_types = set(map(type, values))
    if any(issubclass(value_type, list | tuple | dict) for value_type in value_types):
        containers = (
            value.values() if isinstance(value, dict) else value
            for value in values
            if isinstance(value, list | tuple | dict)
        )
        if has_inexact_numpy_value(list(chain.from_iterable(containers))):
            return True
    return any(value_type.__name__ in ("float16", "MaskedArray") for value_type in value_types)


def has_inexact_type(data_type: pa.DataType) -> bool:
    child_types = (data_type.field(index).type for index in range(data_type.num_fields))
    return (
        pa.types.is_temporal(data_type) or pa.types.is_decimal256(data_type) or any(map(has_inexact_type, child_types))
    )


def convert_pandas_frame(frame: "pandas.DataFrame") -> pa.Table:
    """An index that is not just row numbers becomes columns, named as `reset_index` names them."""
    import pandas

    if frame.index.names != [None] or not pandas.api.types.is_integer_dtype(frame.index):
        frame = move_index_to_columns(frame)
    if not frame.columns.is_unique:
        raise TypeError(f"it repeats the column names {list(frame.columns[frame.columns.duplicated()])}")
    # PyArrow names the columns, which also covers labels that are not strings.
    names = pa.Schema.from_pandas(frame.head(0), preserve_index=False).names
    return pa.table([convert_column(name, column) for name, column in frame.items()], names)


def move_index_to_columns(frame: "pandas.DataFrame") -> "pandas.DataFrame":
    """A level that has a column's name is dropped if it has that column's values, and otherwise gets `_index`."""
    import pandas

    names, kept_levels = list(frame.index.names), []
    labels = {fold_name(label): label for label in frame.columns}
    for level, name in enumerate(frame.index.names):
        if name is None:
            default_name = "index" if len(names) == 1 and b"index" not in labels else f"level_{level}"
            names[level] = find_unused_name(default_name, [*frame.columns, *names])
        elif name in frame.columns or fold_name(name) in labels:
            names[level] = find_unused_name(f"{name}_index", [*frame.columns, *names])
            column = frame[name if name in frame.columns else labels[fold_name(name)]]
            if frame.index.get_level_values(level).equals(pandas.Index(column)):
                continue
        kept_levels.append(level)
    return frame.rename_axis(names).reset_index(level=kept_levels) if kept_levels else frame

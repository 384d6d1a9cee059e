"""Gives the rows of an Ibis expression the types that Ibis has inferred, where those can hold the engine's values."""

import ibis
import pyarrow as pa

from coldq.conversion import NANOSECONDS_PER_DAY, convert_decimals, convert_intervals


def is_lossy_conversion(source: pa.DataType, target: pa.DataType) -> bool:
    """Returns whether PyArrow's checked cast changes a value without an error, as from `'007'` to 7, or 5 to true."""
    if pa.types.is_timestamp(source):
        return bool(pa.types.is_date(target) or pa.types.is_time(target))
    text_types = pa.string(), pa.large_string(), pa.string_view()
    if source in text_types:
        return target not in text_types
    return bool(pa.types.is_boolean(target)) and source not in (pa.null(), pa.bool_())


def choose_type(actual: pa.DataType, inferred: pa.DataType) -> pa.DataType:
    """Ibis gives arithmetic the type of an operand: `price * 0.5` the price's scale, and `ts - ts` whole seconds."""
    if pa.types.is_decimal(inferred) and (pa.types.is_decimal(actual) or pa.types.is_floating(actual)):
        return actual
    if pa.types.is_floating(inferred) and pa.types.is_float64(actual):
        return actual
    if pa.types.is_timestamp(inferred) and pa.types.is_timestamp(actual):
        # Ibis infers no zone for `truncate`. As a literal, the naive UTC time would be read in the session's zone.
        return pa.timestamp(actual.unit, inferred.tz or (None if actual.tz == "UTC" else actual.tz))
    if pa.types.is_list(inferred) and pa.types.is_list(actual):
        return pa.list_(choose_type(actual.value_type, inferred.value_type))
    return actual if pa.types.is_nested(actual) or is_lossy_conversion(actual, inferred) else inferred


def convert_to_dates(name: str, timestamps: pa.ChunkedArray) -> pa.ChunkedArray:
    """The engine computes a `TIMESTAMP` where Ibis infers a date, as for `day + interval`."""
    dates = timestamps.cast(pa.date32())
    if not dates.cast(timestamps.type).equals(timestamps):
        raise ValueError(f"column {name!r} has a time of day, but its Ibis type is date; build the expression again")
    return dates


def convert_result(table: pa.Table, schema: ibis.Schema) -> pa.Table:
    """The result's types depend only on the two schemas. A value that does not fit raises an error."""
    from pyarrow import compute

    columns = []
    for column, (name, dtype) in zip(convert_intervals(table).columns, schema.items(), strict=True):
        if dtype.is_date() and pa.types.is_timestamp(column.type) and column.type.tz is None:
            column = convert_to_dates(name, column)
        if dtype.is_interval():
            # The difference of two dates is a number of days.
            if pa.types.is_integer(column.type) and dtype.unit.short == "D":
                column = compute.multiply_checked(column, NANOSECONDS_PER_DAY).cast(pa.duration("ns"))
            columns.append(column)
            continue
        if dtype.is_floating():
            column = convert_decimals(pa.table([column], ["value"]), decimals_as_floats=True).column(0)
        columns.append(column.cast(choose_type(column.type, dtype.to_pyarrow())))
    return pa.table(columns, list(schema.names))

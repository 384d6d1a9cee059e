"""Keeps or refuses the nanoseconds of literals and frames, which Ibis discards while it builds an expression."""

import re
from collections.abc import Mapping
from datetime import datetime
from typing import Any

import ibis
import ibis.expr.operations as ops
import numpy
import pandas
from ibis.common import temporal
from ibis.common.exceptions import IbisInputError, UnsupportedOperationError
from ibis.expr.datatypes import DataType


def normalize_datetime(value: Any) -> datetime:
    """Is Ibis's function, except that a fraction whose nanoseconds are known, even as 0, gives a `pandas.Timestamp`."""
    if isinstance(value, pandas.Timestamp | numpy.datetime64):
        timestamp = pandas.Timestamp(value)
        if timestamp.microsecond > 0 or timestamp.nanosecond > 0:
            return timestamp  # type: ignore[no-any-return]
    normalized: datetime = temporal.normalize_datetime(value)
    match = re.search(r"\d[.,]\d{6}(\d{1,3})", value) if isinstance(value, str) else None
    if match and (nanoseconds := int(match[1].ljust(3, "0"))):
        return pandas.Timestamp(normalized).as_unit("ns").replace(nanosecond=nanoseconds)  # type: ignore[no-any-return]
    return pandas.Timestamp(normalized) if isinstance(value, str) and normalized.microsecond > 0 else normalized


def install_normalization() -> None:
    """Ibis has no extension point before a literal is cut, so this replaces the function in its two callers."""
    ibis.expr.api.normalize_datetime = ibis.expr.datatypes.value.normalize_datetime = normalize_datetime


def check_timestamp_literals(expression: ibis.Expr) -> None:
    """A literal that was built before `install_normalization` is cut already."""

    def may_be_cut(operand: ops.Value) -> bool:
        value = operand.value if isinstance(operand, ops.Literal) else None
        return value is not None and value.microsecond > 0 and not isinstance(value, pandas.Timestamp)

    for node in expression.op().find(ops.Value):
        operands = [child for child in node.__children__ if isinstance(child, ops.Value) and child.dtype.is_timestamp()]
        if any((operand.dtype.scale or 0) > 6 for operand in operands) and any(map(may_be_cut, operands)):
            raise UnsupportedOperationError(
                "a timestamp with a fraction may have lost its nanoseconds in Ibis; "
                """write ibis.literal(text).cast("timestamp('UTC', 9)")"""
            )


def has_nanoseconds(value: Any, dtype: DataType) -> bool:
    """Returns true if `value` has a timestamp with nanoseconds, at a position where `dtype` has none."""
    if isinstance(value, pandas.Timestamp):
        return value.nanosecond > 0 and getattr(dtype, "scale", None) != 9
    if not (dtype.is_nested() and pandas.api.types.is_list_like(value)):
        return False
    if dtype.is_struct():
        fields = map(value.get, dtype.names) if isinstance(value, Mapping) else value
        return any(map(has_nanoseconds, fields, dtype.types))
    if dtype.is_map():
        entries = value.items() if isinstance(value, Mapping) else value
        return any(any(map(has_nanoseconds, entry, [dtype.key_type, dtype.value_type])) for entry in entries)
    return any(has_nanoseconds(element, dtype.value_type) for element in value)


def column_has_nanoseconds(column: pandas.Series, dtype: DataType) -> bool:
    """An Arrow-backed column is not checked, because its cast fails instead of cutting."""
    if isinstance(column.dtype, pandas.CategoricalDtype):
        return any(has_nanoseconds(value, dtype) for value in column.unique())
    if pandas.api.types.is_object_dtype(column):
        return "timestamp" in str(dtype) and any(has_nanoseconds(value, dtype) for value in column)
    is_numpy_timestamp = column.dtype.kind == "M" and not isinstance(column.dtype, pandas.ArrowDtype)
    return is_numpy_timestamp and dtype.is_timestamp() and dtype.scale != 9 and bool(column.dt.nanosecond.gt(0).any())


def check_frame_timestamps(table: ops.InMemoryTable) -> None:
    """Refuses a column of a pandas frame that has nanoseconds, but for which Ibis has inferred microseconds."""
    frame = getattr(table.data, "obj", None)
    if not isinstance(frame, pandas.DataFrame):
        return
    for name, dtype in table.schema.items():
        if name in frame and column_has_nanoseconds(frame[name], dtype):
            raise IbisInputError(
                f"column {name!r} has nanoseconds, but Ibis gives the timestamps of a pandas frame microseconds; "
                "pass ibis.memtable(frame, schema=...) with the type timestamp('UTC', 9), or timestamp(9) if naive"
            )

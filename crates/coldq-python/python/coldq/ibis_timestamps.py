"""Keeps or refuses the nanoseconds of literals and frames, which Ibis discards while it builds an expression."""

import re
from datetime import datetime
from typing import Any

import ibis
import ibis.expr.operations as ops
import numpy
import pandas
from ibis.common import temporal
from ibis.common.exceptions import IbisInputError, UnsupportedOperationError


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


def has_nanoseconds(column: pandas.Series) -> bool:
    if pandas.api.types.is_object_dtype(column):
        return any(isinstance(value, pandas.Timestamp) and value.nanosecond for value in column)
    return pandas.api.types.is_datetime64_any_dtype(column) and bool(column.dt.nanosecond.gt(0).any())


def check_frame_timestamps(table: ops.InMemoryTable) -> None:
    """Refuses a column of a pandas frame that has nanoseconds, but for which Ibis has inferred microseconds."""
    frame = getattr(table.data, "obj", None)
    if not isinstance(frame, pandas.DataFrame):
        return
    for name, dtype in table.schema.items():
        if dtype.is_timestamp() and dtype.scale != 9 and name in frame and has_nanoseconds(frame[name]):
            raise IbisInputError(
                f"column {name!r} has nanoseconds, but Ibis gives the timestamps of a pandas frame microseconds; "
                "pass pyarrow.table(frame), after pandas.to_datetime(column, utc=True) for a column of objects"
            )

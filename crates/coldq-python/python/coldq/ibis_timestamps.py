"""Keeps the nanoseconds of timestamp literals and frames, which Ibis discards while it builds an expression."""

import re
from datetime import datetime
from typing import Any

import ibis
import ibis.expr.operations as ops
import numpy
import pandas
from ibis.common import temporal
from ibis.common.exceptions import UnsupportedOperationError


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


def list_nanosecond_columns(table: ops.Relation) -> list[str]:
    """Returns the zoned columns of a pandas frame that have nanoseconds, but for which Ibis has inferred microseconds.

    A naive column is left out, because its last digits would then decide its zone.
    """
    frame = getattr(table.data, "obj", None) if isinstance(table, ops.InMemoryTable) else None
    if not isinstance(frame, pandas.DataFrame):
        return []
    names = [name for name, dtype in table.schema.items() if dtype.is_timestamp() and dtype.scale is None]
    zoned_names = [name for name in names if isinstance(frame.dtypes.get(name), pandas.DatetimeTZDtype)]
    return [name for name in zoned_names if frame[name].dt.nanosecond.max() > 0]

"""The type objects and constructors of DB-API 2.0."""

import datetime
from collections.abc import Callable

import pyarrow as pa


class TypeCategory:
    """Equals the type code of each column of its category. A type code is an Arrow type."""

    def __init__(self, *checks: Callable[[pa.DataType], bool]) -> None:
        self._checks = checks

    def __eq__(self, other: object) -> bool:
        return other is self or (isinstance(other, pa.DataType) and any(check(other) for check in self._checks))

    def __hash__(self) -> int:
        return id(self)


STRING = TypeCategory(pa.types.is_string)
BINARY = TypeCategory(pa.types.is_binary)
NUMBER = TypeCategory(pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
DATETIME = TypeCategory(pa.types.is_timestamp, pa.types.is_date, pa.types.is_time)
ROWID = TypeCategory()

Date = datetime.date
Time = datetime.time
Timestamp = datetime.datetime
Binary = bytes
DateFromTicks = datetime.date.fromtimestamp
TimestampFromTicks = datetime.datetime.fromtimestamp


def TimeFromTicks(ticks: float) -> datetime.time:
    return TimestampFromTicks(ticks).time()

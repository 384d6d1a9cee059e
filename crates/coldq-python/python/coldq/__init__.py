"""Serverless SQL over Parquet in an object store.

>>> connection = coldq.connect()
>>> connection.sql("SELECT count(*) FROM trades WHERE symbol = ?", ["AAPL"]).to_pandas()
"""

from coldq.connection import Connection, connect
from coldq.cursor import Cursor
from coldq.dbapi_types import (
    BINARY,
    DATETIME,
    NUMBER,
    ROWID,
    STRING,
    Binary,
    Date,
    DateFromTicks,
    Time,
    TimeFromTicks,
    Timestamp,
    TimestampFromTicks,
)
from coldq.errors import (
    CostLimitError,
    DatabaseError,
    DataError,
    Error,
    IntegrityError,
    InterfaceError,
    InternalError,
    NotSupportedError,
    OperationalError,
    ProgrammingError,
    QueryCancelledError,
    Warning,
)
from coldq.options import QueryOptions
from coldq.progress import Progress, StageProgress
from coldq.result import Result

apilevel = "2.0"
threadsafety = 2
paramstyle = "qmark"

__all__ = [
    "BINARY",
    "DATETIME",
    "NUMBER",
    "ROWID",
    "STRING",
    "Binary",
    "Connection",
    "CostLimitError",
    "Cursor",
    "DataError",
    "DatabaseError",
    "Date",
    "DateFromTicks",
    "Error",
    "IntegrityError",
    "InterfaceError",
    "InternalError",
    "NotSupportedError",
    "OperationalError",
    "ProgrammingError",
    "Progress",
    "QueryCancelledError",
    "QueryOptions",
    "Result",
    "StageProgress",
    "Time",
    "TimeFromTicks",
    "Timestamp",
    "TimestampFromTicks",
    "Warning",
    "apilevel",
    "connect",
    "paramstyle",
    "threadsafety",
]

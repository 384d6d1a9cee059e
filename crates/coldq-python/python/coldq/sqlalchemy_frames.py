"""Refuses a frame whose values `DataFrame.to_sql` would change, before its first statement.

pandas cuts times to microseconds, turns durations into integers, and declares every type that it does not know as text.
Its statements carry no trace of that, so the check reads the frame from the `SQLTable` on the call stack.
"""

from collections.abc import Iterator, Mapping
from functools import cache, wraps
from typing import Any

import pyarrow as pa
from sqlalchemy import types
from sqlalchemy.engine import Connection

from coldq.call_stack import iterate_pandas_stack_frames
from coldq.errors import ProgrammingError
from coldq.inputs import CONVERSION_ERRORS, convert_column, is_instance


def find_pandas_table(table_name: str) -> Any:
    """Returns the `SQLTable` of the `to_sql` that is writing `table_name` in this thread, or `None`."""
    for stack_frame in iterate_pandas_stack_frames():
        table: Any = stack_frame.f_locals.get("self")
        if is_instance(table, "SQLTable", ["pandas.io.sql"]) and table.name == table_name:
            return None if table.frame is None else table
    return None


@cache
def install_to_sql_guard() -> None:
    """Makes pandas' own errors in `to_sql` fail the transaction. pandas does not report them to the connection."""
    try:
        from pandas.io import sql
    except ImportError:
        return
    write_frame = sql.to_sql

    @wraps(write_frame)
    def guard_to_sql(frame: Any, name: str, con: Any, *arguments: Any, **options: Any) -> Any:
        try:
            return write_frame(frame, name, con, *arguments, **options)
        except BaseException:
            if isinstance(con, Connection) and con.dialect.name == "coldq" and not (con.closed or con.invalidated):
                con.connection._native.fail_transaction()
            raise

    sql.to_sql = guard_to_sql


def iterate_columns(table: Any) -> Iterator[tuple[Any, Any]]:
    """Yields each written index level and column with its SQLAlchemy `Column`."""
    levels = [table.frame.index.get_level_values(index) for index in range(len(table.index or []))]
    return zip([*levels, *(column for _, column in table.frame.items())], table.table.columns, strict=True)


def has_nanoseconds(values: pa.Array | pa.ChunkedArray) -> bool:
    from pyarrow import compute

    is_time = pa.types.is_timestamp(values.type) or pa.types.is_time(values.type)
    return is_time and values.type.unit == "ns" and bool(compute.any(compute.nanosecond(values).cast("bool")).as_py())


def can_store(declared_type: Any, values: pa.Array | pa.ChunkedArray) -> bool:
    """`declared_type` is one that pandas has inferred."""
    value_type = values.type.value_type if pa.types.is_dictionary(values.type) else values.type
    if values.null_count == len(values):
        return True
    if isinstance(declared_type, types.String):
        # The engine represents a UUID by its text.
        return str(value_type) in ("string", "large_string", "string_view", "extension<arrow.uuid>")
    if isinstance(declared_type, types.Date):
        return bool(pa.types.is_date(value_type))
    if isinstance(declared_type, types.DateTime) and pa.types.is_timestamp(value_type):
        return declared_type.timezone == (value_type.tz is not None) and not has_nanoseconds(values)
    return True


def check_column(column: Any, inferred_type: types.TypeEngine[Any] | None) -> None:
    """`inferred_type` is `None` if the table exists, or if the caller has chosen the type."""
    if column.dtype.kind == "m":
        raise ValueError("pandas turns durations, and also NaT, into integers without a unit; convert them to numbers")
    if str(column.dtype).startswith(("datetime64", "timestamp", "time64")) and has_nanoseconds(pa.array(column)):
        raise ValueError("pandas passes only microseconds, and the column has nanoseconds; round them")
    # The other types that pandas infers hold their values.
    is_uncertain = isinstance(inferred_type, types.String | types.Date | types.DateTime)
    if is_uncertain and not can_store(inferred_type, values := convert_column(column.name, column)):
        raise ValueError(f"pandas declares its values of the type {values.type} as {inferred_type}; pass `dtype`")


def check_written_frame(table_name: str, table_exists: bool) -> None:
    """Has no effect outside `to_sql`."""
    table = find_pandas_table(table_name)
    if table is None:
        return
    chosen_types = table.dtype if isinstance(table.dtype, Mapping) else {}
    for column, declaration in iterate_columns(table):
        try:
            check_column(column, None if table_exists or column.name in chosen_types else declaration.type)
        except CONVERSION_ERRORS as error:
            raise ProgrammingError(
                f"table {table_name!r} was not changed, because to_sql cannot store column {declaration.name!r} "
                f"exactly: {error}, or run CREATE TABLE .. AS or INSERT with `tables`"
            ) from None

"""Makes every error of a SQLAlchemy statement fail the transaction, also one that never reaches the cursor."""

import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from sqlalchemy import event
from sqlalchemy.engine import Connection, ExceptionContext

from coldq.call_stack import iterate_pandas_stack_frames

# SQLAlchemy gives a compiler no connection, and has no event for its errors.
executing_connection: ContextVar["weakref.ref[Connection] | None"] = ContextVar("executing_connection", default=None)
# True between an error and the rollback that SQLAlchemy runs by itself if the error was outside its own transactions.
is_rollback_implicit = ContextVar("is_rollback_implicit", default=False)


def register_listeners(engine: Any) -> None:
    event.listen(engine, "before_execute", record_execution_start)
    event.listen(engine, "after_execute", record_execution_end)
    event.listen(engine, "handle_error", handle_error)


def record_execution_start(connection: Connection, *arguments: Any) -> None:
    executing_connection.set(weakref.ref(connection))


def record_execution_end(*arguments: Any) -> None:
    executing_connection.set(None)


def is_usable(connection: Connection) -> bool:
    return not connection.closed and not connection.invalidated


@contextmanager
def guard_compilation() -> Iterator[None]:
    try:
        yield
    except BaseException:
        reference = executing_connection.get()
        if reference is not None and (connection := reference()) is not None and is_usable(connection):
            connection.connection._native.fail_transaction()
        raise


def handle_error(context: ExceptionContext) -> None:
    record_execution_end()
    copy_exception_notes(context)
    # After KeyboardInterrupt, SQLAlchemy would replace the connection by one without its transaction and settings.
    context.is_disconnect = False
    connection = context.connection
    if connection is not None and is_usable(connection):
        connection.connection._native.fail_transaction()
        is_rollback_implicit.set(not connection.in_transaction())


def record_transaction_start(dbapi_connection: Any) -> None:
    """SQLAlchemy 1.4 does not know that `BEGIN` has opened a transaction, so pandas begins and ends another in it.

    A `BEGIN` that a listener has executed during pandas' call opens pandas' own transaction, which pandas must commit.
    """
    dbapi_connection.info["is_nested"] = dbapi_connection._has_transaction_outside_pandas()


def is_nested_pandas_transaction(dbapi_connection: Any) -> bool:
    """Is called once, when the transaction ends. The pool also rolls back connections that have no `info`."""
    try:
        is_nested = dbapi_connection.info.pop("is_nested", False)
    except (AttributeError, NotImplementedError):
        return False
    return is_nested and any(iterate_pandas_stack_frames())


def commit_transaction(dbapi_connection: Any) -> None:
    if not is_nested_pandas_transaction(dbapi_connection):
        dbapi_connection.commit()


def roll_back_transaction(dbapi_connection: Any) -> None:
    """An implicit rollback leaves the transaction open and failed. Otherwise later statements would each commit."""
    if is_nested_pandas_transaction(dbapi_connection) or is_rollback_implicit.get():
        is_rollback_implicit.set(False)
        dbapi_connection._native.fail_transaction()
    else:
        dbapi_connection.rollback()


def copy_exception_notes(context: ExceptionContext) -> None:
    """The notes name committed changes. pandas wraps the exception once more, and keeps only its message."""
    if context.sqlalchemy_exception is not None:
        for note in getattr(context.original_exception, "__notes__", []):
            context.sqlalchemy_exception.add_note(note)
            context.sqlalchemy_exception.add_detail(note)

"""The cursor of DB-API 2.0."""

from collections.abc import Callable, Iterable, Iterator
from itertools import chain, islice
from typing import TYPE_CHECKING, Any, Self, TypeVar

import pyarrow as pa

from coldq.conversion import convert_to_rows, unify_duration_units
from coldq.errors import InterfaceError, ProgrammingError
from coldq.iteration import create_interruption_error
from coldq.result import Result

if TYPE_CHECKING:
    from coldq.connection import Connection, Parameters

Row = tuple[Any, ...]
Fetched = TypeVar("Fetched")


class Cursor:
    """Created by `Connection.cursor`. It streams the rows of its last statement, and belongs to one thread."""

    def __init__(self, connection: "Connection") -> None:
        self.connection = connection
        self.arraysize = 1
        self._is_closed = False
        self._reset_result()

    def _reset_result(self) -> None:
        self.result: Result | None = None
        """The last statement's result, whose `to_arrow` and `to_pandas` are far faster than fetching rows."""
        self.description: list[tuple[str, pa.DataType, None, None, int | None, int | None, None]] | None = None
        self.rowcount = -1
        self._rows: Iterator[Row] | None = None
        self._has_unfinished_fetch = False

    def _check_is_open(self) -> None:
        if self._is_closed or self.connection.is_closed:
            raise InterfaceError("the cursor or its connection is closed")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Keeps `rowcount`, which SQLAlchemy reads after it has closed the cursor of an insertion."""
        self.result = self.description = self._rows = None
        self._is_closed = True

    def execute(self, operation: str, parameters: "Parameters" = None) -> Self:
        with self.connection._guard_call():
            self._check_is_open()
        self._reset_result()
        self.result = self.connection.sql(operation, parameters)
        with self.connection._guard_call(self.result._change_notes):
            self.rowcount = -1 if self.result.row_count is None else self.result.row_count
            batches = self.result.to_batches()
        if batches.schema.names:
            self.description = [
                (
                    name,
                    type_code,
                    None,
                    None,
                    getattr(type_code, "precision", None),
                    getattr(type_code, "scale", None),
                    None,
                )
                for name, type_code in zip(batches.schema.names, batches.schema.types, strict=True)
            ]
            self._rows = chain.from_iterable(map(convert_to_rows, batches))
        return self

    def executemany(self, operation: str, seq_of_parameters: Iterable["Parameters"]) -> Self:
        """Runs the statement once for each set of parameters. An exception has a note for each commit."""
        row_counts: list[int] = []
        change_notes: list[str] = []
        with self.connection._guard_call(change_notes):
            for parameters in seq_of_parameters:
                row_counts.append(self.execute(operation, parameters).rowcount)
                change_notes += self.result._change_notes if self.result is not None else []
        self._reset_result()
        self.rowcount = -1 if -1 in row_counts else sum(row_counts)
        return self

    def __iter__(self) -> Iterator[Row]:
        self._get_rows()
        return iter(self.fetchone, None)

    def _get_rows(self) -> Iterator[Row]:
        self._check_is_open()
        if self._rows is None:
            # JupySQL fetches after every statement, and ignores only an error with the first four words.
            raise ProgrammingError("no results to fetch: the cursor's last statement was not a query")
        if self._has_unfinished_fetch:
            raise create_interruption_error()
        return self._rows

    def _run_fetch(self, read_rows: Callable[..., Fetched], *arguments: Any) -> Fetched:
        """After an exception, the rows that `read_rows` has consumed are gone, so no later fetch may succeed."""
        rows = self._get_rows()
        self._has_unfinished_fetch = True
        try:
            fetched = read_rows(rows, *arguments)
        except BaseException:
            self.connection._native.fail_transaction()
            raise
        self._has_unfinished_fetch = False
        return fetched

    def fetchone(self) -> Row | None:
        row: Row | None = self._run_fetch(next, None)
        return row

    def fetchmany(self, size: int | None = None) -> list[Row]:
        return self._run_fetch(self._read_rows, self.arraysize if size is None else size)

    def fetchall(self) -> list[Row]:
        return self._run_fetch(self._read_rows, None)

    def _read_rows(self, remaining_rows: Iterator[Row], max_row_count: int | None) -> list[Row]:
        rows = list(islice(remaining_rows, max_row_count))
        for index, (_, type_code, *_) in enumerate(self.description or []):
            if type_code == pa.month_day_nano_interval():
                rows = unify_duration_units(rows, index)
        return rows

    def setinputsizes(self, sizes: object) -> None:
        """Has no effect, as DB-API allows."""

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        """Has no effect, as DB-API allows."""

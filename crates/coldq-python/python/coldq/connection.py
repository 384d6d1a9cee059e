"""Runs statements on one installation."""

import json
import os
import re
import sys
import threading
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from datetime import date
from pathlib import Path
from typing import Any, Self, Unpack

import pyarrow as pa

from coldq import _native
from coldq.call_stack import iterate_pandas_stack_frames
from coldq.conversion import convert_to_unix_ms
from coldq.cursor import Cursor
from coldq.errors import InterfaceError, ProgrammingError
from coldq.inputs import convert_parameter, convert_table, copy_table, has_naive_nanoseconds, is_instance, unwrap_value
from coldq.options import QueryOptions, Settings
from coldq.progress import Progress, ProgressCallback, StageProgress, is_interactive, show_progress_line
from coldq.result import Result

Parameters = Sequence[Any] | Mapping[str, Any] | None
Tables = Mapping[str, Any] | None


class Connection:
    """Created by `connect`. It holds nothing on any server, needs no closing, and may be shared between threads."""

    def __init__(self, variables: Mapping[str, str], settings: Settings) -> None:
        self._native = _native.Connection(dict(variables))
        self._settings = settings
        self._thread_state = threading.local()
        self.is_closed = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        """Rolls back a transaction that this thread has left open, which is an error."""
        try:
            has_transaction = self._native.has_transaction()
        except ProgrammingError:  # It is another thread's.
            return
        if has_transaction:
            self._native.discard_transaction()
            if exception_type is None:
                raise ProgrammingError(
                    "the `with` block ended inside a transaction, which was rolled back; call commit()"
                )

    def close(self) -> None:
        """Rolls back an open transaction, and makes later statements fail, as DB-API requires."""
        self.is_closed = True
        self._native.mark_closed()
        self._native.discard_transaction()

    def commit(self) -> None:
        """Commits the transaction that `BEGIN` has opened. Without one it has no effect."""
        has_transaction = self._native.has_transaction()
        # Checked second, because `close` may have discarded the transaction just now.
        self._check_is_open()
        # JupySQL calls this after each statement, also after `BEGIN`, to get the autocommit that is the default here.
        if has_transaction and sys._getframe(1).f_globals.get("__name__") != "sql.connection.connection":
            self.sql("COMMIT", progress=False)

    def rollback(self) -> None:
        """Rolls back the transaction that `BEGIN` has opened. Without one it has no effect."""
        # pandas calls this after an error of its statement. The later statements would then each commit.
        if sys._getframe(1).f_globals.get("__name__") == "pandas.io.sql":
            self._native.fail_transaction()
        elif self._native.has_transaction():
            self.sql("ROLLBACK", progress=False)

    def _has_transaction_outside_pandas(self) -> bool:
        """Returns true if this thread has an open transaction whose `BEGIN` did not run within a call of pandas."""
        return self._native.has_transaction() and not getattr(self._thread_state, "is_begun_in_pandas", False)

    def _check_is_open(self) -> None:
        if self.is_closed:
            raise InterfaceError("the connection is closed")

    @contextmanager
    def _guard_call(self, change_notes: Sequence[str] = ()) -> Iterator[None]:
        """An exception fails this thread's transaction, and gets the notes that `change_notes` has by then."""
        try:
            yield
        except BaseException as error:
            self._native.fail_transaction()
            if change_notes:
                error.__notes__ = [*change_notes, *getattr(error, "__notes__", [])]
            raise

    def cursor(self) -> Cursor:
        return Cursor(self)

    def list_tables(self, catalog: str | None = None) -> dict[str, str]:
        """Returns `table`, `view` or `temporary` for each name, or each in an attached `catalog`. Launches nothing."""
        with self._guard_call():
            return dict(self._native.list_tables(catalog, self._settings.dataset_version))

    def _create_statement(
        self, text: str, params: Parameters, tables: Tables, options: QueryOptions
    ) -> _native.Statement:
        self._check_is_open()
        if isinstance(params, str | bytes) or not isinstance(params, Iterable | None):
            raise TypeError(f"params must be a list or a dict, not a single {type(params).__name__}")
        if is_instance(params, "DataFrame") or (isinstance(params, set | frozenset) and len(params) > 1):
            raise TypeError(f"params must be a list or a dict; write [params] to bind a {type(params).__name__}")
        named_values = params if isinstance(params, Mapping) else {}
        for name, count in Counter(str(name).lower() for name in named_values).items():
            if count > 1 and re.search(rf"\${re.escape(name)}\b", text, re.IGNORECASE):
                raise ValueError(f"params has the name `{name}` twice, in different cases")
        positional_values = [] if params is None or isinstance(params, Mapping) else params
        if hasattr(positional_values, "to_arrow"):
            positional_values = unwrap_value(positional_values)
        numbered_values = {str(number): value for number, value in enumerate(positional_values, 1)}
        values = {**numbered_values, **named_values}
        columns = {name: convert_parameter(f"${name}", value) for name, value in values.items()}
        # The elements of a Polars series have become Arrow values.
        origins = dict.fromkeys(values, params) if is_instance(params, "Series", ["polars"]) else values
        statement = _native.Statement(
            text,
            replace(self._settings.apply_options(options), has_own_time_zone=bool(options.get("time_zone"))),
            [columns[number] for number in numbered_values],
            {name: columns[name] for name in named_values},
            {name: convert_table(name, table) for name, table in (tables or {}).items()},
            [name for name, value in origins.items() if has_naive_nanoseconds(value, columns[name].field(0).type)],
        )
        # Another thread may have called `close` during the conversions, and so have ended the statement's transaction.
        self._check_is_open()
        return statement

    def sql(
        self,
        text: str,
        params: Parameters = None,
        *,
        tables: Tables = None,
        progress: bool | ProgressCallback | None = None,
        **options: Unpack[QueryOptions],
    ) -> Result:
        """Runs one statement, and returns once its result is saved. KeyboardInterrupt cancels the query.

        `params` is a list for `?` and `$1`, or a dict for `$name`. `tables` maps names to local data frames.
        `progress` is a callback, or whether to show a line on stderr; by default, a terminal or a notebook gets one.
        """
        with self._guard_call(), ExitStack() as stack:
            statement = self._create_statement(text, params, tables, options)
            if not self._native.has_transaction():
                self._thread_state.is_begun_in_pandas = any(iterate_pandas_stack_frames())
            if progress is True or (progress is None and is_interactive()):
                progress = stack.enter_context(show_progress_line())
            if not callable(progress):
                return Result(*self._native.run_statement(statement, None))
            callback = progress

            def report_progress(
                description: str, stages: list[tuple[str, int, int]], worker_count: int, byte_count: int, dollars: float
            ) -> None:
                stage_progress = [StageProgress(*stage) for stage in stages]
                callback(Progress(description, stage_progress, worker_count, byte_count, dollars))

            return Result(*self._native.run_statement(statement, report_progress))

    def submit_query(
        self, text: str, params: Parameters = None, *, tables: Tables = None, **options: Unpack[QueryOptions]
    ) -> str:
        """Launches a query and returns its ID. The query finishes even if this process ends."""
        with self._guard_call():
            return self._native.submit_query(self._create_statement(text, params, tables, options))

    def estimate_query(
        self, text: str, params: Parameters = None, *, tables: Tables = None, **options: Unpack[QueryOptions]
    ) -> dict[str, Any]:
        """Returns the estimated bytes, workers, seconds and dollars, and launches nothing."""
        with self._guard_call():
            statement = self._create_statement(text, params, tables, options)
            estimate: dict[str, Any] = json.loads(self._native.estimate_query(statement))
        return estimate

    def get_result(self, query_id: str) -> Result:
        """Waits for the outcome of any client's query. KeyboardInterrupt only stops the wait."""
        return Result(None, *self._native.wait_for_result(query_id))

    def cancel_query(self, query_id: str) -> bool:
        """Returns false if the query had already succeeded or failed, or is a write whose client is committing it."""
        return self._native.cancel_query(query_id)

    def delete_result(self, query_id: str) -> bool:
        """The query stays in the history. Returns false if it has no result."""
        return self._native.delete_result(query_id)

    def read_history(
        self,
        limit: int | None = None,
        *,
        user: str | None = None,
        since: date | str | None = None,
        before: date | str | None = None,
    ) -> pa.Table:
        """Returns the latest queries, newest first: 20 by default, or all with `since`. A naive time is in UTC."""
        if limit is None:
            limit = 20 if since is None else sys.maxsize
        time_range = convert_to_unix_ms(since) if since else 0, convert_to_unix_ms(before) if before else 2**64 - 1
        return pa.table(self._native.read_history(limit, user, *time_range))

    def register_table(self, name: str, table: Any) -> None:
        """Makes a copy of a local data frame a table. Each statement that reads it uploads it to scratch."""
        with self._guard_call():
            self._native.register_table(name, copy_table(convert_table(name, table)))


def read_env_file(path: Path) -> dict[str, str]:
    """Reads `KEY=VALUE` lines, with optional `export`, quotes and blank lines. An unquoted ` #` starts a comment."""
    variables = {}
    for line_number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
        assignment = line.strip().removeprefix("export ")
        if not assignment or assignment.startswith("#"):
            continue
        name, separator, value = assignment.partition("=")
        if not separator:
            raise ValueError(f"line {line_number} of {path} is not KEY=VALUE")
        quoted = re.fullmatch(r"""\s*(['"])(.*?)\1(\s+#.*)?""", value)
        variables[name.strip()] = quoted[2] if quoted else re.sub(r"\s#.*", "", value).strip().strip("'\"")
    return variables


def connect(
    url: str | None = None, *, env_file: str | os.PathLike[str] | None = None, **options: Unpack[QueryOptions]
) -> Connection:
    """Returns a connection that uses the AWS environment variables or profile. It sends no request.

    `url` overrides COLDQ_URL. `env_file` names a file, such as the `env` of `coldq cloud up`, whose variables override
    those of the environment. `options` are the defaults of the connection's statements.
    """
    variables = dict(os.environ)
    if env_file is not None:
        file_variables = read_env_file(Path(env_file))
        if "AWS_ACCESS_KEY_ID" in file_variables:
            # A session token belongs to the environment's key.
            variables.pop("AWS_SESSION_TOKEN", None)
        variables |= file_variables
    if url is not None:
        variables["COLDQ_URL"] = url
    max_cost = variables.get("COLDQ_MAX_COST")
    settings = Settings(max_cost=float(max_cost) if max_cost else None, time_zone=variables.get("COLDQ_TIME_ZONE"))
    return Connection(variables, settings.apply_options(options))

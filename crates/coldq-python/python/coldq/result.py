"""The result of a statement."""

import html
import json
from collections.abc import Iterable, Iterator
from itertools import chain, islice
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from coldq import _native
from coldq.conversion import convert_to_pandas, convert_to_polars, convert_to_rows, format_values
from coldq.errors import ProgrammingError
from coldq.iteration import require_complete_iteration

if TYPE_CHECKING:
    import pandas
    import polars

PREVIEW_ROW_COUNT = 10


def format_html_row(tag: str, cells: Iterable[str]) -> str:
    return f"<tr>{''.join(f'<{tag}>{html.escape(cell)}</{tag}>' for cell in cells)}</tr>"


class Result:
    """The rows stay in the store. Each `to_*` method reads them from their start.

    The result of an `EXPLAIN` has one column, `plan`, with a row for each line. Printing it shows the text. The
    result of a statement that defines or writes something has no columns.
    """

    def __init__(
        self,
        explanation: str | None,
        saved_result: _native.SavedResult | None,
        change: _native.Change | None = None,
        change_notes: Iterable[str] = (),
    ) -> None:
        self._change_notes = list(change_notes)
        self._change = change
        self._explanation = explanation
        self._saved_result = saved_result

    def _get_saved_result(self) -> _native.SavedResult:
        if self._saved_result is None:
            raise ProgrammingError(
                "the statement ran no query" if self._change else "EXPLAIN runs no query: use EXPLAIN ANALYZE"
            )
        return self._saved_result

    @property
    def statistics(self) -> dict[str, Any]:
        """The document that `coldq query --stats` writes."""
        statistics: dict[str, Any] = json.loads(self._get_saved_result().get_statistics())
        return statistics

    @property
    def query_id(self) -> str:
        return str(self.statistics["query_id"])

    @property
    def row_count(self) -> int | None:
        """The rows that the query returned, or that the statement wrote."""
        if self._explanation is not None:
            return len(self._explanation.splitlines())
        return self._change.row_count if self._change else int(self.statistics["row_count"])

    @property
    def dataset_version(self) -> int | None:
        """The version that the query read, or that the statement committed."""
        return self._change.dataset_version if self._change else self.statistics["dataset_version"]

    @property
    def table_name(self) -> str:
        """The name under which later statements can read this result."""
        return self._get_saved_result().get_table_name()

    @property
    def schema(self) -> pa.Schema:
        return self._open_batches()[0]

    def _open_batches(self) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
        if self._change:
            return pa.schema([]), iter([])
        if self._explanation is not None:
            table = pa.table({"plan": self._explanation.splitlines()})
            return table.schema, iter(table.to_batches())
        reader = self._get_saved_result().open_reader()
        # `pyarrow.table` would import pandas, which takes longer than a small query.
        import_stream = pa.RecordBatchReader.from_stream
        batches = chain.from_iterable(map(import_stream, iter(reader.read_next_batch, None)))
        return import_stream(reader.get_schema()).schema, require_complete_iteration(batches)

    def to_batches(self) -> pa.RecordBatchReader:
        """Streams the rows in order, in bounded memory."""
        return pa.RecordBatchReader.from_batches(*self._open_batches())

    def to_arrow(self) -> pa.Table:
        schema, batches = self._open_batches()
        return pa.Table.from_batches(batches, schema)

    def _to_local_table(self) -> pa.Table:
        """Like `to_arrow`, but a query of the table sees the result's UUIDs and zoned times."""
        table = self.to_arrow()
        if self._change or self._explanation is not None:
            return table
        fields = map(pa.Field.with_metadata, table.schema, self._get_saved_result().list_column_metadata())
        return pa.Table.from_arrays(table.columns, schema=pa.schema(fields))

    def to_pandas(self, *, decimals_as_floats: bool = False) -> "pandas.DataFrame":
        """Decimals, times, lists and integers with NULLs become Arrow-backed columns, which are exact.

        `decimals_as_floats` rounds decimals to `float64`, which all of pandas and NumPy can compute with.
        """
        return convert_to_pandas(self.to_arrow(), decimals_as_floats)

    def to_polars(self) -> "polars.DataFrame":
        return convert_to_polars(self.to_arrow())

    def to_rows(self) -> list[tuple[Any, ...]]:
        """Returns Python values. A timestamp with nanoseconds needs pandas."""
        return convert_to_rows(self.to_arrow())

    # DuckDB's names.
    df = to_pandas
    pl = to_polars
    fetchall = to_rows

    def write_timeline(self, path: str | PathLike[str]) -> None:
        """Writes the HTML timeline of a query that ran with `timeline=True` or as `EXPLAIN ANALYZE`."""
        Path(path).write_text(self._get_saved_result().render_timeline(), encoding="utf-8")

    def __arrow_c_stream__(self, requested_schema: object | None = None) -> object:
        """Lets any library that knows the Arrow PyCapsule interface read the rows."""
        return self.to_batches().__arrow_c_stream__(requested_schema)

    def _repr_html_(self) -> str:
        """A notebook shows the first rows above the summary."""
        summary = f"<pre>{html.escape(repr(self))}</pre>"
        if self._change or self._explanation is not None:
            return summary
        schema, batches = self._open_batches()
        rows = [format_html_row("th", schema.names)]
        batch_rows = (
            zip(*map(format_values, batch.slice(0, PREVIEW_ROW_COUNT).columns), strict=True) for batch in batches
        )
        for values in islice(chain.from_iterable(batch_rows), PREVIEW_ROW_COUNT):
            rows.append(format_html_row("td", values))
        return f"<table>{''.join(rows)}</table>{summary}"

    def __repr__(self) -> str:
        if self._change:
            return self._change.summary
        if self._explanation is not None:
            return self._explanation
        return f"<coldq.Result {self.query_id}: {self._get_saved_result().describe_summary()}>"

"""Compares a result with the reference's: exact but for float rounding, and in order only where SQL fixes it."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from pyarrow import compute, types

# A float sum may differ by 1e-9 of the sum of its absolute inputs. A result does not show its inputs, so the bound
# is 1e-9 of the result itself, which is never looser, plus a small constant for sums that cancel to about zero.
RELATIVE_TOLERANCE = 1e-9
ABSOLUTE_TOLERANCE = 1e-11


def assert_tables_equal(actual: pa.Table, expected: pa.Table, ordered_columns: Sequence[int] = ()) -> None:
    """Raises `AssertionError` unless both tables hold the same rows, with `ordered_columns` in the same sequence."""
    column_names = expected.column_names
    if actual.column_names != column_names:
        raise AssertionError(f"columns are {actual.column_names}, expected {column_names}")
    if actual.num_rows != expected.num_rows:
        raise AssertionError(
            f"row_count={actual.num_rows}, expected {expected.num_rows}\n"
            f"first actual rows: {_format_rows(actual, 0, 3)}\nfirst expected rows: {_format_rows(expected, 0, 3)}"
        )
    pairs = [_unify_types(*columns) for columns in zip(column_names, actual.columns, expected.columns, strict=True)]
    # Result columns may share a name.
    unique_names = [f"{index + 1}:{name}" for index, name in enumerate(column_names)]
    actual, expected = (pa.table(list(columns), names=unique_names) for columns in zip(*pairs, strict=True))
    # Equality in the given order is the usual case, and spares sorting a large result.
    if _find_difference(actual, expected, range(len(column_names))) is None:
        return
    difference = _find_difference(_sort_rows(actual), _sort_rows(expected), range(len(column_names)))
    if difference is not None:
        raise AssertionError(f"rows differ after sorting both results: {difference}")
    difference = _find_difference(actual, expected, ordered_columns)
    if difference is not None:
        raise AssertionError(f"rows are in the wrong order: {difference}")


def _get_type_family(data_type: pa.DataType) -> str:
    if types.is_dictionary(data_type):
        return _get_type_family(data_type.value_type)
    if types.is_integer(data_type) or types.is_decimal(data_type):
        return "exact number"
    if types.is_timestamp(data_type):
        return "timestamp with time zone" if data_type.tz else "timestamp"
    if types.is_floating(data_type):
        return "float"
    if types.is_time(data_type):
        return "time"
    if types.is_nested(data_type) or types.is_interval(data_type):
        return "composite"
    return str(data_type).removeprefix("large_").removesuffix("_view")


def _unify_types(name: str, actual: pa.ChunkedArray, expected: pa.ChunkedArray) -> tuple[pa.Array, pa.Array]:
    """Converts both columns to one sortable type without changing a value."""
    if actual.null_count == expected.null_count == len(expected):
        return pa.nulls(len(actual), pa.int8()), pa.nulls(len(actual), pa.int8())
    family = _get_type_family(expected.type)
    if _get_type_family(actual.type) != family:
        raise AssertionError(f"column `{name}` has type {actual.type}, expected {expected.type}")
    if family == "composite":
        return _format_values(actual), _format_values(expected)
    common_type = {"string": pa.large_string(), "float": pa.float64()}.get(family, expected.type)
    try:
        return actual.cast(common_type), expected.cast(common_type)
    except pa.ArrowInvalid as error:
        raise AssertionError(f"column `{name}` has a value outside the expected {expected.type}: {error}") from error


def _format_values(column: pa.ChunkedArray) -> pa.Array:
    values = column.to_pylist()
    if types.is_interval(column.type):
        # A Parquet result stores an interval as a struct of these fields.
        values = [value and dict(zip(("months", "days", "nanoseconds"), value, strict=True)) for value in values]
    return pa.array((repr(_round_floats(value)) for value in values), pa.large_string())


def _round_floats(value: object) -> object:
    """Floats inside lists, structs and maps are compared as text, to 10 significant digits."""
    if isinstance(value, list | tuple):
        return [_round_floats(element) for element in value]
    if isinstance(value, dict):
        return {name: _round_floats(field) for name, field in value.items()}
    return float(f"{value:.10g}") if isinstance(value, float) else value


def _sort_rows(table: pa.Table) -> pa.Table:
    """Sorts by the exact columns first and by rounded floats last, so that rounding does not reorder rows."""
    keys = {}
    for field in sorted(table.schema, key=lambda field: types.is_floating(field.type)):
        column = table[field.name]
        keys[field.name] = column.cast(pa.float32(), safe=False) if types.is_floating(field.type) else column
    keys |= {f"exact {field.name}": table[field.name] for field in table.schema if types.is_floating(field.type)}
    return table.take(compute.sort_indices(pa.table(keys), [(name, "ascending") for name in keys]))


def _find_difference(actual: pa.Table, expected: pa.Table, column_indexes: Sequence[int]) -> str | None:
    for column_index in column_indexes:
        left, right = actual.column(column_index), expected.column(column_index)
        if types.is_floating(right.type):
            is_close = np.isclose(left.to_numpy(), right.to_numpy(), RELATIVE_TOLERANCE, ABSOLUTE_TOLERANCE, True)
            is_equal = is_close & compute.equal(left.is_null(), right.is_null()).to_numpy()
        else:
            is_equal = compute.coalesce(compute.equal(left, right), compute.and_(left.is_null(), right.is_null()))
            is_equal = is_equal.to_numpy()
        row_indexes = np.flatnonzero(~is_equal)
        if len(row_indexes) > 0:
            row_index = int(row_indexes[0])
            return (
                f"column `{expected.column_names[column_index]}` differs in {len(row_indexes)} of {len(expected)} "
                f"rows, first at index {row_index}\nactual:   {_format_rows(actual, row_index, 1)}\n"
                f"expected: {_format_rows(expected, row_index, 1)}"
            )
    return None


def _format_rows(table: pa.Table, start: int, row_count: int) -> str:
    # Python's datetime cannot hold nanoseconds or infinities.
    columns = [
        column.cast(pa.string()) if types.is_temporal(column.type) and not types.is_interval(column.type) else column
        for column in table.slice(start, row_count).columns
    ]
    rows = zip(*(column.to_pylist() for column in columns), strict=True)
    return "; ".join("(" + ", ".join(map(str, row)) + ")" for row in rows)

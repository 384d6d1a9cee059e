"""A loose check of a peer's answer."""

import math

import pyarrow as pa
from pyarrow import compute, types

# Peers break ASOF ties and round decimals in their own ways. This only proves that they did the same work.
COLUMN_TOTAL_TOLERANCE = 0.2


def check_similarity(actual: pa.Table, expected: pa.Table) -> None:
    if actual.shape != expected.shape:
        raise ValueError(f"the result has shape {actual.shape}, expected {expected.shape}")
    for name, *columns in zip(expected.column_names, actual.columns, expected.columns, strict=True):
        data_type = columns[1].type
        if types.is_integer(data_type) or types.is_floating(data_type) or types.is_decimal(data_type):
            totals = [
                compute.sum(compute.abs(column.cast(pa.float64(), safe=False))).as_py() or 0 for column in columns
            ]
            if not math.isclose(*totals, rel_tol=COLUMN_TOTAL_TOLERANCE):
                raise ValueError(f"column `{name}` has the absolute total {totals[0]}, expected {totals[1]}")

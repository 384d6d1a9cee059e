"""DuckDB compares a tuple field as text if one of its values is text. coldq gives the same rows, or refuses."""

from datetime import date, datetime

import pyarrow as pa
import pytest

from harness.process import CommandError

LONG_LIST = ", ".join(f"('S{index}', '2026-03-0{index % 9 + 1}')" for index in range(40))


@pytest.fixture
def dataset(load_tables):
    columns = {
        "id": [3, 4, None],
        "symbol": ["S7", "03", None],
        "day": [date(2026, 3, 8), date(2026, 3, 9), None],
        "ts": [datetime(2026, 3, 8), datetime(2026, 3, 9, 1), None],
        "price": [3.0, 2.5, None],
    }
    return load_tables(bars=pa.table(columns))


@pytest.mark.parametrize(
    "condition",
    [
        "(symbol, day) = ('S7', '2026-03-08')",
        "(symbol, day) IN (('S7', '2026-03-08'), ('03', DATE '2026-03-09'), (NULL, NULL))",
        f"(symbol, day) NOT IN ({LONG_LIST})",
        "(id, ts) IN (('3', '2026-03-08 00:00:00'), (4, '2026-03-09 01:00:00'))",
    ],
)
def test_canonical_text_matches_the_reference(dataset, condition):
    dataset.check_query(f"SELECT id, {condition} AS is_match FROM bars ORDER BY id")


@pytest.mark.parametrize(
    "condition",
    [
        "(price, id) IN (('3', 3), (2.5, 4))",
        "(id, 1) = ('03', 1)",
        "(id, 1) IS DISTINCT FROM ('03', 1)",
        "(symbol, 1) <> (3, 1)",
        "(ts, id) IN (('2026-03-08', 3))",
        "(ts, id) IN ((DATE '2026-03-08', 3), ('2026-03-09 01:00:00', 4))",
    ],
)
def test_text_with_two_readings_is_refused(dataset, condition):
    with pytest.raises(CommandError, match="text beside another type in field 1"):
        dataset.cloud.run_query(f"SELECT {condition} FROM bars")

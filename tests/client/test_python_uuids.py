"""UUIDs in a data frame are UUIDs in SQL."""

import uuid

import pandas
import pyarrow as pa
import pytest

ORDER_ID = uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
UUIDS = pa.array([ORDER_ID.bytes, None], pa.uuid())


@pytest.mark.parametrize(
    ("frame", "value"),
    [
        (pandas.DataFrame({"id": [ORDER_ID, None]}), "id"),
        (pa.table({"id": UUIDS}), "id"),
        (pa.table({"ids": pa.ListArray.from_arrays([0, 2], UUIDS)}), "ids[1]"),
    ],
    ids=["pandas", "arrow", "nested"],
)
def test_a_uuid_column_matches_any_spelling(connection, frame, value):
    connection.register_table("orders", frame)
    cursor = connection.cursor()
    cursor.execute(f"SELECT {value} FROM orders WHERE {value} = '{str(ORDER_ID).upper()}'")
    assert cursor.fetchall() == [(str(ORDER_ID),)]

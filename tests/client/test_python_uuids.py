"""UUIDs in a data frame are UUIDs in SQL."""

import uuid

import duckdb
import pandas
import pyarrow as pa
import pytest

ORDER_ID = uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
UUIDS = pa.array([ORDER_ID.bytes, None], pa.uuid())


@pytest.fixture
def tables(cloud):
    """An empty catalog for each test, since some tests change it."""
    return cloud.with_catalog(f"catalog-{uuid.uuid4().hex}")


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


@pytest.mark.parametrize(
    "column", [UUIDS, [str(ORDER_ID).upper(), None], [ORDER_ID.bytes, None]], ids=["uuid", "text", "blob"]
)
@pytest.mark.parametrize(
    ("condition", "parameter"), [("id = ?", ORDER_ID), ("id IN ?", [ORDER_ID]), ("id IN (VALUES (?))", ORDER_ID)]
)
def test_a_uuid_parameter_matches_its_row(connection, column, condition, parameter):
    sql = f"SELECT count(*) FROM orders WHERE {condition}"
    assert connection.sql(sql, [parameter], tables={"orders": {"id": column}}).to_rows() == [(1,)]


def test_a_uuid_parameter_is_inserted_in_the_type_of_its_column(connection):
    name, columns = f"orders_{uuid.uuid4().hex}", {"id": UUIDS, "text": ["", ""], "bytes": [b"", b""]}
    connection.sql(f"CREATE TABLE {name} AS FROM orders LIMIT 0", tables={"orders": columns})
    connection.sql(f"INSERT INTO {name} VALUES ($1, $1, $1)", [ORDER_ID])
    assert connection.sql(f"FROM {name}").to_rows() == [(str(ORDER_ID), str(ORDER_ID), ORDER_ID.bytes)]
    connection.sql(f"DROP TABLE {name}")


@pytest.mark.parametrize("entry", ["$1", "(SELECT id FROM orders WHERE id = $1)"])
def test_an_inserted_uuid_does_not_change_the_text_of_other_rows(connection, entry):
    name, digest = f"labels_{uuid.uuid4().hex}", "d41d8cd98f00b204e9800998ecf8427e"
    connection.sql(f"CREATE TABLE {name} AS SELECT '' AS label LIMIT 0")
    connection.sql(f"INSERT INTO {name} VALUES ({entry}), ('{digest}')", [ORDER_ID], tables={"orders": {"id": UUIDS}})
    assert connection.sql(f"FROM {name} ORDER BY label").to_rows() == [(str(ORDER_ID),), (digest,)]
    connection.sql(f"DROP TABLE {name}")


def test_a_uuid_default_of_lag_over_blobs_has_16_bytes(connection):
    sql = "SELECT lag(id, 1, ?) OVER () FROM orders"
    assert connection.sql(sql, [ORDER_ID], tables={"orders": {"id": [b""]}}).to_rows() == [(ORDER_ID.bytes,)]


@pytest.mark.parametrize("column", [[ORDER_ID.bytes], [str(ORDER_ID).upper()], UUIDS[:1]], ids=["blob", "text", "uuid"])
@pytest.mark.parametrize(
    ("condition", "parameter"),
    [
        ("len(list_filter([id], lambda x: x = ?)) = 1", ORDER_ID),
        ("[[x = ? FOR x IN ids] FOR ids IN [[id]]][1][1]", ORDER_ID),
        ("TRY(id = ?)", ORDER_ID),
        ("list_has_any([id], ?)", [ORDER_ID]),
        ("list_has_all([id], ?)", [ORDER_ID]),
        ("len(list_intersect(?, [id])) = 1", [ORDER_ID]),
        ("[id] = ?", [ORDER_ID]),
        ("[?] = [id]", ORDER_ID),
    ],
)
def test_a_nested_uuid_parameter_matches_its_row(connection, column, condition, parameter):
    sql = f"SELECT {condition} FROM orders"
    assert connection.sql(sql, [parameter], tables={"orders": {"id": column}}).to_rows() == [(True,)]


def test_a_uuid_parameter_in_a_lambda_matches_a_constant_list(connection):
    sql = f"SELECT len(list_filter(['{str(ORDER_ID).upper()}'], lambda x: x = ?))"
    assert connection.sql(sql, [ORDER_ID]).to_rows() == [(1,)]


def test_result_in_tables_keeps_its_uuids_and_zoned_times(connection, tables, tmp_path):
    duckdb.execute(f"COPY (SELECT UUID '{ORDER_ID}' AS id, TIMETZ '09:30:00+00' AS clock) TO '{tmp_path}/0.parquet'")
    orders = {"orders": connection.sql(f"FROM '{tables.upload_directory(tmp_path, tmp_path.name)}0.parquet'")}
    sql = f"SELECT count(*) FROM orders WHERE id = '{str(ORDER_ID).upper()}'"
    assert connection.sql(sql, tables=orders).to_rows() == [(1,)]
    with pytest.raises(Exception, match="is stored as TIME WITH TIME ZONE"):
        connection.sql("SELECT clock::VARCHAR FROM orders", tables=orders)

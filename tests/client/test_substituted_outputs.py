"""UUIDs and zoned times in Arrow files, partition directories and hashes."""

import uuid

import duckdb
import pyarrow as pa
import pytest

from harness.process import CommandError
from tests.support.substituted_types import FIRST, UUID_CONDITIONS, expand_uuid, load_orders


@pytest.fixture
def orders(cloud, tmp_path):
    return load_orders(cloud.with_catalog(f"catalogs/{uuid.uuid4().hex}"), tmp_path).cloud


def test_arrow_file_keeps_uuids_and_zoned_times(coldq, connection, orders, tmp_path):
    path = tmp_path / "orders.arrow"
    sql = "SELECT *, if(id = 1, u, 'none') AS label FROM orders UNION ALL BY NAME SELECT 3 AS id ORDER BY id"
    orders.run_command("query", sql, "--output", path)
    tables = {"exported": pa.ipc.open_file(path).read_all()}
    assert tables["exported"]["u"].to_pylist()[::2] == [uuid.UUID(FIRST), None]
    assert tables["exported"]["label"].to_pylist() == [FIRST.lower(), "none", None]
    counts = ", ".join(f"count(*) FILTER ({condition})" for condition in [*UUID_CONDITIONS, "parent.note = lower(@)"])
    assert connection.sql(expand_uuid(f"SELECT {counts} FROM exported"), tables=tables).to_rows() == [(1, 1, 1, 1, 0)]
    for value in ["clock", "parent.clock"]:
        with pytest.raises(coldq.Error, match="is stored as TIME WITH TIME ZONE"):
            connection.sql(f"SELECT {value}::VARCHAR FROM exported", tables=tables)


def test_zoned_time_is_refused_as_a_partition_key(orders):
    prefix = f"exports/{uuid.uuid4().hex}"
    with pytest.raises(CommandError, match="`CLOCK` is a TIME WITH TIME ZONE"):
        orders.run_command("query", f"COPY orders TO 's3://{orders.bucket}/{prefix}' (PARTITION_BY (CLOCK))")
    assert orders.create_client().list_objects_v2(Bucket=orders.bucket, Prefix=prefix)["KeyCount"] == 0


def test_hash_of_uuids_and_zoned_times_matches_the_reference(orders, tmp_path):
    values = ["u", "clock", "items[2]", "id, u, NULL, parent.note, parent.clock", "u::VARCHAR", "clock::TIME"]
    sql = f"SELECT [{', '.join(f'hash({value})' for value in values)}] AS hashes FROM {{}} ORDER BY id"
    expected = duckdb.sql(sql.format(f"'{tmp_path}/orders/0.parquet'")).to_arrow_table()
    assert orders.run_query(sql.format("orders")).table.to_pylist() == expected.to_pylist()

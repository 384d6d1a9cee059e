"""UUIDs and zoned times in Arrow files, partition directories and hashes."""

import hashlib
import uuid

import duckdb
import pandas
import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.process import CommandError
from tests.support.parquet_files import add_files
from tests.support.substituted_types import FIRST, UUID_CONDITIONS, expand_uuid, load_orders

ROW_COUNT = 20_000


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


@pytest.fixture
def uuid_cloud(cloud, tmp_path):
    """A cloud with the table `t`, whose `id` is NULL only in the last row."""
    path = tmp_path / "source.parquet"
    columns = f"i, if(i < {ROW_COUNT - 1}, md5(i::VARCHAR)::UUID, NULL) AS id, 'unknown' AS note"
    duckdb.execute(f"COPY (SELECT {columns} FROM range({ROW_COUNT}) r(i)) TO '{path}'")
    return add_files(cloud, tmp_path / "files", {"0.parquet": path.read_bytes()})[0]


@pytest.mark.parametrize(
    ("sql", "expected_type"),
    [
        ("SELECT coalesce(id, note) AS label FROM t ORDER BY i", "string"),
        ("SELECT id AS label FROM t WHERE i > 0 UNION ALL SELECT 'none'", "string"),
        ("CREATE TEMP TABLE u AS SELECT i, coalesce(id, note) AS label FROM t; FROM u ORDER BY i", "string"),
        ("SELECT id AS label, id = note AS is_equal FROM t WHERE id IS DISTINCT FROM note", "extension<arrow.uuid>"),
    ],
)
def test_files_of_one_result_have_the_same_column_types(uuid_cloud, tmp_path, sql, expected_type):
    query_id = uuid_cloud.run_command("query", sql, "--detach", "--workers=1").stdout.strip()
    client, tables = uuid_cloud.create_client(), []
    for url in uuid_cloud.run_command("result", query_id, "--urls").stdout.split():
        bucket, key = url.removeprefix("s3://").split("/", 1)
        tables.append(parquet.read_table(pa.BufferReader(client.get_object(Bucket=bucket, Key=key)["Body"].read())))
    uuid_cloud.run_command("result", query_id, "--output", tmp_path / "rows.arrow")
    assert sum(table.num_rows for table in tables) == len(pandas.read_feather(tmp_path / "rows.arrow")) == ROW_COUNT
    assert {str(table["label"].type).removesuffix("_view") for table in tables} == {expected_type}


def test_parquet_output_has_text_only_for_uuids_that_are_merged_with_other_text(uuid_cloud, tmp_path):
    sql = f"""SELECT id, coalesce(id, note) AS label, [coalesce(id, note)] AS labels,
        coalesce(id, '{FIRST}') AS filled FROM t ORDER BY i"""
    uuid_cloud.run_command("query", sql, "--output", tmp_path / "rows.parquet")
    rows = duckdb.sql(f"FROM '{tmp_path}/rows.parquet'").fetchall()
    first_id = uuid.UUID(hashlib.md5(b"0").hexdigest())
    assert len(rows) == ROW_COUNT
    assert rows[0] == (first_id, str(first_id), [str(first_id)], first_id)
    assert rows[-1] == (None, "unknown", ["unknown"], uuid.UUID(FIRST))


def test_pandas_reads_an_arrow_file_with_nested_uuids(uuid_cloud, tmp_path):
    sql = "SELECT list(id) AS ids, {'id': min(id)} AS pair, min(id)::VARCHAR AS text FROM t WHERE i = 1"
    uuid_cloud.run_command("query", sql, "--output", tmp_path / "rows.arrow")
    row = pandas.read_feather(tmp_path / "rows.arrow").iloc[0]
    assert (list(row["ids"]), row["pair"]) == ([row["text"]], {"id": row["text"]})


def test_uuid_partition_key_is_read_back_as_text_as_in_duckdb(orders, tmp_path):
    url, local_url = f"s3://{orders.bucket}/exports/{uuid.uuid4().hex}", tmp_path / "export"
    orders.run_command("query", f"COPY (SELECT id, u FROM orders) TO '{url}' (PARTITION_BY (u))")
    query = f"SELECT id, u FROM '{tmp_path}/orders/0.parquet'"
    duckdb.execute(f"COPY ({query}) TO '{local_url}' (FORMAT parquet, PARTITION_BY (u))")
    sql = f"SELECT id, u, typeof(u) AS name, u = '{FIRST.upper()}' AS is_equal FROM '{{}}/*/*.parquet' ORDER BY id"
    expected = duckdb.sql(sql.format(local_url)).to_arrow_table()
    assert orders.run_query(sql.format(url)).table.to_pylist() == expected.to_pylist()

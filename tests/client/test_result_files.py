"""The files of a saved result: their checksums, and the types that they declare."""

import json
from contextlib import suppress

import duckdb
import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.objects import get_root_key, read_object, write_object
from tests.support.substituted_types import FIRST, assert_types_are_kept, load_orders

# XOR with the generator polynomial of CRC-32, at any offset, does not change a message's checksum.
CRC32_POLYNOMIAL = 0x1DB710641
LARGE_SQL = "SELECT random() AS x FROM range(200000)"


def save_result(cloud, sql):
    """Returns the query's ID, and the URLs of its result's files."""
    query_id = cloud.run_command("query", sql, "--detach").stdout.strip()
    return query_id, cloud.run_command("result", query_id, "--urls").stdout.split()


def get_path(cloud, url):
    return url.removeprefix(f"s3://{cloud.bucket}/{get_root_key(cloud)}")


def change_values_and_keep_crc(body):
    """Returns a readable Parquet file with other values than `body`, and with the same size and CRC-32."""
    table, number = parquet.read_table(pa.BufferReader(body)), int.from_bytes(body, "little")
    for offset in range(1000, len(body), 5000):
        changed_body = (number ^ CRC32_POLYNOMIAL << 8 * offset).to_bytes(len(body), "little")
        with suppress(OSError, pa.ArrowException):
            if not parquet.read_table(pa.BufferReader(changed_body)).equals(table):
                return changed_body
    pytest.fail("no changed file is readable")


def test_replaced_file_with_the_same_crc_fails_its_readers(cloud):
    query_id, [url, *_] = save_result(cloud, LARGE_SQL)
    write_object(cloud, get_path(cloud, url), change_values_and_keep_crc(read_object(cloud, get_path(cloud, url))))
    for arguments in [("result", query_id), ("query", f"SELECT sum(x) FROM result_{query_id}")]:
        assert "it has checksum=" in cloud.run_command(*arguments, check=False).stderr


def test_result_of_an_earlier_release_is_verified_by_its_crc(cloud):
    query_id, [url, *_] = save_result(cloud, LARGE_SQL)
    rows, outcome = cloud.run_command("result", query_id).stdout, json.loads(read_object(cloud, f"outcomes/{query_id}"))
    for part in outcome["content"]["result"]["Ok"]["parts"]:
        del part["digest"]
    write_object(cloud, f"outcomes/{query_id}", json.dumps(outcome).encode())
    assert cloud.run_command("result", query_id).stdout == rows
    write_object(cloud, get_path(cloud, url), b"\0" + read_object(cloud, get_path(cloud, url))[1:])
    assert "it has checksum=" in cloud.run_command("result", query_id, check=False).stderr


def test_files_declare_uuids_and_zoned_times(cloud, tmp_path):
    cloud, path = load_orders(cloud, tmp_path).cloud, tmp_path / "result.parquet"
    _, [url] = save_result(cloud, "FROM orders")
    assert_types_are_kept(cloud, f"read_parquet('{url}')")
    path.write_bytes(read_object(cloud, get_path(cloud, url)))
    with duckdb.connect() as reference:
        for template in ["SELECT column_type FROM (DESCRIBE FROM '{}')", "SELECT columns(*)::VARCHAR FROM '{}'"]:
            actual, expected = (reference.sql(template.format(file)) for file in [path, tmp_path / "orders/0.parquet"])
            assert actual.fetchall() == expected.fetchall()


@pytest.mark.parametrize("text_index", [0, 20_000])
def test_uuid_column_with_other_text_keeps_all_its_values(cloud, tmp_path, text_index):
    cloud = load_orders(cloud, tmp_path).cloud
    sql = f"""SELECT CASE range WHEN {text_index} THEN 'row ' || range ELSE u END AS u
        FROM range(30000), orders WHERE id = 1 ORDER BY range"""
    expected = [f"row {index}" if index == text_index else FIRST.lower() for index in range(30_000)]
    query_id, urls = save_result(cloud, sql)
    for arguments in [("result", query_id), ("query", f"FROM result_{query_id} LIMIT 30000")]:
        assert cloud.run_command(*arguments).stdout.splitlines()[1:] == expected
    for table in [f"result_{query_id}", f"read_parquet({urls})"]:
        assert cloud.run_query(f"FROM {table} WHERE u = '{FIRST}'").table.num_rows == 29_999

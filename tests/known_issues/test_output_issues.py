"""Known issues of exported files, saved results, and what the clients print or return."""

import os
import pty
import subprocess
from contextlib import suppress

import duckdb
import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.process import build_environment
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import create_s3_error, forward_request
from tests.support.export_requests import format_copy, is_completion
from tests.support.substituted_types import FIRST, load_orders

# XOR with the generator polynomial of CRC-32, at any offset, does not change a message's checksum.
CRC32_POLYNOMIAL = 0x1DB710641


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def save_result(cloud, sql):
    """Returns the query's ID, and the URL of its result's first file."""
    query_id = cloud.run_query(sql).statistics["query_id"]
    return query_id, cloud.run_command("result", query_id, "--urls").stdout.split()[0]


def change_values_and_keep_checksum(body):
    """Returns a readable Parquet file with other values than `body`, and with the same size and CRC-32."""
    table, number = parquet.read_table(pa.BufferReader(body)), int.from_bytes(body, "little")
    for offset in range(1000, len(body), 5000):
        changed_body = (number ^ CRC32_POLYNOMIAL << 8 * offset).to_bytes(len(body), "little")
        with suppress(OSError, pa.ArrowException):
            if not parquet.read_table(pa.BufferReader(changed_body)).equals(table):
                return changed_body
    pytest.fail("no changed file is readable")


@mark_issue("the footer declares IEEE_754_TOTAL_ORDER, which Polars 1.41 and DataFusion 50 cannot parse")
def test_float_column_has_a_column_order_that_older_readers_know(cloud, tmp_path):
    path = tmp_path / "prices.parquet"
    cloud.run_command("query", "SELECT range / 4 AS price FROM range(5)", "--output", path)
    [(column_orders,)] = duckdb.sql(f"SELECT column_orders FROM parquet_file_metadata('{path}')").fetchall()
    assert [order for order in column_orders or [] if "TypeDefinedOrder" not in order] == []


@mark_issue("the completion is repeated with the same upload ID, but S3 requires a new upload")
def test_copy_does_not_complete_an_upload_again_after_a_conflict(tmp_path):
    completion_targets = []

    def refuse_first_completion(request):
        if is_completion(request, "exports/"):
            completion_targets.append(request.target)
            if len(completion_targets) == 1:
                return create_s3_error(409, "ConditionalRequestConflict")
        return forward_request(request)

    with start_proxied_cloud(tmp_path) as proxied:
        proxied.client_proxy.handler = refuse_first_completion
        proxied.cloud.run_command("query", format_copy(proxied.cloud, "exports/numbers.parquet"), check=False)
    assert completion_targets.count(completion_targets[0]) == 1


@mark_issue("a result's file is identified by its CRC-32, which is no cryptographic hash")
def test_replaced_result_file_with_the_same_checksum_fails_its_reader(cloud):
    query_id, url = save_result(cloud, "SELECT random() AS x FROM range(200000)")
    bucket, key = url.removeprefix("s3://").split("/", 1)
    client = cloud.create_client()
    body = client.get_object(Bucket=bucket, Key=key)["Body"].read()
    client.put_object(Bucket=bucket, Key=key, Body=change_values_and_keep_checksum(body))

    assert cloud.run_command("result", query_id, check=False).returncode == 1


@mark_issue("a result's files declare a UUID as text, and a zoned time as a plain one")
def test_file_of_a_result_keeps_the_type_of_a_uuid(cloud, tmp_path):
    cloud = load_orders(cloud, tmp_path).cloud
    _, url = save_result(cloud, "SELECT u FROM orders")
    assert cloud.run_query(f"FROM read_parquet('{url}') WHERE u = '{FIRST}'").table.num_rows == 1


@mark_issue("a plan is printed without escaping")
def test_explain_escapes_the_control_characters_of_a_view_on_a_terminal(cloud, tmp_path):
    cloud, escape_sequence = cloud.with_catalog(f"catalogs/{tmp_path.name}"), "\x1b[2J"
    cloud.run_command("query", f"CREATE VIEW labels AS SELECT range || '{escape_sequence}' AS label FROM range(3)")
    reader_descriptor, terminal_descriptor = pty.openpty()
    command, output = [cloud.binary_path, "query", "EXPLAIN FROM labels"], bytearray()
    with os.fdopen(reader_descriptor, "rb", buffering=0) as reader:
        subprocess.run(command, env=build_environment(cloud.variables), stdout=terminal_descriptor, check=True)
        os.close(terminal_descriptor)
        # A read fails with EIO once the closed terminal is empty.
        with suppress(OSError):
            while chunk := reader.read(4096):
                output += chunk
    assert escape_sequence not in output.decode()

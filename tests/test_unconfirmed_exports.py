"""Readers whose URL matches the published files of an unconfirmed export, but not its marker."""

import uuid

import pytest

from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request

ROWS = "SELECT i AS id, i % 2 AS day FROM range(100) r(i)"


def count_rows(cloud, url):
    return cloud.run_query(f"SELECT count(*) FROM '{url}'").table[0][0].as_py()


@pytest.mark.parametrize("option", ["", ", APPEND"], ids=["empty_directory", "append"])
@pytest.mark.parametrize(("path", "row_count"), [("day=*/*.parquet", 100), ("*/*.parquet", 100), ("day=1", 50)])
def test_published_files_are_refused_until_the_marker_is_deleted(cloud, option, path, row_count):
    cloud, url = cloud.with_catalog(uuid.uuid4().hex), f"s3://{cloud.bucket}/exports/{uuid.uuid4().hex}"
    readers = []

    def read_before_confirmation(request, _):
        is_deletion = request.method == "DELETE" or b"<Key>" in request.body
        if is_deletion and "coldq_incomplete_export" in request.path + request.body.decode() and not readers:
            for arguments in [("table", "add", "days", f"{url}/{path}"), ("query", f"FROM '{url}/{path}'")]:
                readers.append(cloud.run_command(*arguments, check=False))
        return forward_request(request)

    sql = f"COPY ({ROWS}) TO '{url}' (PARTITION_BY (day){option})"
    assert run_proxied_command(cloud, read_before_confirmation, "query", sql).returncode == 0

    assert [(reader.returncode, "has not finished" in reader.stderr) for reader in readers] == [(1, True)] * 2
    assert count_rows(cloud, f"{url}/{path}") == row_count


@pytest.mark.parametrize(
    ("directory", "marker_name"),
    [("", "coldq_incomplete_export_data_1_00000000.parquet"), ("/other", "coldq_incomplete_export.parquet")],
    ids=["other_append", "other_destination"],
)
def test_marker_of_another_export_does_not_hide_confirmed_files(cloud, directory, marker_name):
    key = f"exports/{uuid.uuid4().hex}"
    url = f"s3://{cloud.bucket}/{key}{directory}"
    cloud.run_command("query", f"COPY ({ROWS}) TO '{url}' (PARTITION_BY (day))")
    cloud.create_client().put_object(Bucket=cloud.bucket, Key=f"{key}/{marker_name}", Body=b"text")
    assert count_rows(cloud, f"{url}/day=1") == 50

"""Known issues: files that a table has or lacks wrongly. Commit e11a78a wrote `catalog-version-2-unrepaired`."""

import re
from dataclasses import replace
from pathlib import Path
from uuid import uuid4

import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.cloud import start_cloud
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request


@pytest.fixture(scope="module")
def upgraded_cloud(tmp_path_factory):
    """The records name the keys of the files, so no other test may share the bucket."""
    with start_cloud(tmp_path_factory.mktemp("cloud"), node_count=1) as cloud:
        cloud.upload_directory(Path(__file__).parents[1] / "data/catalog-version-2-unrepaired", "version-2-unrepaired")
        yield cloud.with_catalog("version-2-unrepaired/coldq")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pinned version stays readable after its log expires")
def test_pinned_delta_version_that_was_indexed_without_its_first_commit_and_whose_last_has_expired(upgraded_cloud):
    key = f"version-2-unrepaired/pinned/_delta_log/{1:020}.json"
    upgraded_cloud.create_client().delete_object(Bucket=upgraded_cloud.bucket, Key=key)
    process = upgraded_cloud.run_command("query", "FROM pinned ORDER BY id", check=False)
    assert process.returncode != 0 or process.stdout.split()[1:] == ["1", "2"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 2 recorded only the ETag of an original")
def test_original_of_a_format_2_copy_with_inserted_rows_is_restored(upgraded_cloud):
    client = upgraded_cloud.create_client()
    location = {"Bucket": upgraded_cloud.bucket, "Key": "version-2-unrepaired/optimized/0.parquet"}
    body = client.get_object(**location)["Body"].read()
    # A multipart upload gives the same bytes another ETag.
    location["UploadId"] = client.create_multipart_upload(**location)["UploadId"]
    etag = client.upload_part(**location, PartNumber=1, Body=body)["ETag"]
    client.complete_multipart_upload(**location, MultipartUpload={"Parts": [{"ETag": etag, "PartNumber": 1}]})
    assert upgraded_cloud.run_command("table", "refresh", "optimized", check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the name looks like that of a symbol such as `_NDX`")
def test_hidden_copy_whose_name_shows_nothing_of_its_original(cloud, tmp_path):
    for name in ("AAPL", "_SAVED"):
        (tmp_path / name).mkdir()
        parquet.write_table(pa.table({"id": [1]}), tmp_path / name / "0.parquet")
    url = cloud.upload_directory(tmp_path, uuid4().hex)
    process = cloud.run_command("query", f"SELECT count(*) FROM '{url}'", check=False)
    assert process.returncode != 0 or process.stdout.split()[1:] == ["1"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a footer shows which columns are categoricals")
def test_archived_fastparquet_file_that_an_earlier_release_indexed_is_refreshed(upgraded_cloud):
    def archive_files(request, _):
        response = forward_request(request)
        if "list-type" not in request.target or "lots" not in request.target:
            return response
        body = re.sub(rb"<StorageClass>\w*</StorageClass>", b"", response.body)
        return replace(response, body=body.replace(b"</Contents>", b"<StorageClass>GLACIER</StorageClass></Contents>"))

    name = "version-2-misindexed"
    upgraded_cloud.upload_directory(Path(__file__).parents[1] / f"data/catalog-{name}", name)
    cloud = upgraded_cloud.with_catalog(f"{name}/coldq")
    process = run_proxied_command(cloud, archive_files, "table", "refresh", "lots")
    assert process.returncode == 0, process.stderr

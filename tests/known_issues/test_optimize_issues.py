"""Known issues: changes of an optimized table's files that no listing can tell from documented ones."""

from uuid import uuid4

import pyarrow as pa
import pytest
from pyarrow import parquet


def encode_ids(ids):
    sink = pa.BufferOutputStream()
    parquet.write_table(pa.table({"id": pa.array(ids, pa.int64())}), sink)
    return sink.getvalue().to_pybytes()


@pytest.mark.xfail(strict=True, reason="the copy of an unfinished compaction that adds rows keeps its input rows twice")
def test_compaction_with_new_rows_that_is_optimized_before_its_input_is_deleted(cloud):
    prefix = f"data/{uuid4().hex}"
    cloud, client = cloud.with_catalog(f"catalogs/{uuid4().hex}"), cloud.create_client()
    for name, ids in {"input": [1], "output": [1, 2]}.items():
        client.put_object(Bucket=cloud.bucket, Key=f"{prefix}/{name}.parquet", Body=encode_ids(ids))
    cloud.add_tables({"t": f"s3://{cloud.bucket}/{prefix}"})
    cloud.run_command("table", "optimize", "t", "--sort-by", "id", check=False)
    client.delete_object(Bucket=cloud.bucket, Key=f"{prefix}/input.parquet")
    is_refused = cloud.run_command("table", "refresh", check=False).returncode != 0
    assert is_refused or cloud.run_query("FROM t ORDER BY id").table["id"].to_pylist() == [1, 2]


@pytest.mark.xfail(strict=True, reason="only some groups of files are tested for a compaction")
@pytest.mark.parametrize(
    "files",
    [
        {"a": [1, 10], "b": [3, 4, 5, 6, 7], "c": [2, 9], "output": [1, 10, 2, 9]},
        {"a": [1, 2, 3], "b": [4, 5, 6], "c": [7, 8], "output1": [1, 2, 3, 4], "output2": [5, 6, 7, 8], "z": [100]},
        {"a": [1, 10], "b": [], "output": [1, 10]},
    ],
    ids=["inputs_not_consecutive", "later_file", "empty_input"],
)
def test_optimize_refuses_an_unfinished_compaction(cloud, files):
    prefix = f"data/{uuid4().hex}"
    cloud, client = cloud.with_catalog(f"catalogs/{uuid4().hex}"), cloud.create_client()
    for name, ids in files.items():
        client.put_object(Bucket=cloud.bucket, Key=f"{prefix}/{name}.parquet", Body=encode_ids(ids))
    cloud.add_tables({"t": f"s3://{cloud.bucket}/{prefix}"})
    assert cloud.run_command("table", "optimize", "t", "--sort-by", "id", check=False).returncode != 0


@pytest.mark.xfail(strict=True, reason="an original with the same bytes and another ETag is taken for overwritten")
def test_optimized_table_with_inserted_rows_is_refreshed_after_a_restore_of_its_originals(cloud):
    prefix = f"data/{uuid4().hex}"
    cloud, client = cloud.with_catalog(f"catalogs/{uuid4().hex}"), cloud.create_client()
    location, body = {"Bucket": cloud.bucket, "Key": f"{prefix}/original.parquet"}, encode_ids([1, 2])
    client.put_object(**location, Body=body)
    cloud.add_tables({"t": f"s3://{cloud.bucket}/{prefix}"})
    cloud.run_command("query", "INSERT INTO t VALUES (3)")
    cloud.run_command("table", "optimize", "t", "--sort-by", "id")
    # A multipart upload gives the same bytes another ETag.
    location["UploadId"] = client.create_multipart_upload(**location)["UploadId"]
    etag = client.upload_part(**location, PartNumber=1, Body=body)["ETag"]
    client.complete_multipart_upload(**location, MultipartUpload={"Parts": [{"ETag": etag, "PartNumber": 1}]})
    assert cloud.run_command("table", "refresh", check=False).returncode == 0

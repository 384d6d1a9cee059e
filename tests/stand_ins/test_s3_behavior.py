"""S3 behavior that this store and MinIO must share, and the refusals that only this store is held to."""

import base64
import hashlib
import os
import subprocess
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from urllib.parse import urlsplit

import pytest

from harness.tools import require_packages
from tests.support.s3_objects import MIB, Bucket, create_body, create_bucket, create_client

# Below and above the size at which this store moves a body from the index to blocks, and several blocks.
SIZES = [0, 1, 65_535, 65_536, 9 * MIB + 1]


@pytest.fixture
def coldq_bucket(cloud):
    return create_bucket(dict(cloud.loader_variables))


@pytest.fixture
def minio_bucket(minio):
    return create_bucket(minio)


@pytest.fixture(params=["coldq", "minio"])
def bucket(request):
    return request.getfixturevalue(f"{request.param}_bucket")


def test_bucket_can_be_deleted_only_when_empty(bucket):
    bucket.put_object("a/b/c")
    assert bucket.name in [item["Name"] for item in bucket.client.list_buckets()["Buckets"]]
    assert bucket.expect_error("delete_bucket") == (409, "BucketNotEmpty")
    bucket.put_object("other")

    bucket.call_operation("delete_objects", Delete={"Objects": [{"Key": "a/b/c"}, {"Key": "other"}]})
    bucket.call_operation("delete_bucket")

    assert bucket.expect_error("head_bucket")[0] == 404
    for operation, key in [("put_object", "a/b/c"), ("get_object", "key"), ("list_objects_v2", None)]:
        assert bucket.expect_error(operation, key) == (404, "NoSuchBucket")


@pytest.mark.parametrize("size", SIZES)
def test_object_keeps_its_bytes_and_headers(bucket, size):
    body = create_body(size)
    headers = {"ContentType": "text/csv", "CacheControl": "no-cache", "Metadata": {"owner": "desk 7"}}

    etag = bucket.put_object("key", body, **headers)

    assert etag == f'"{hashlib.md5(body).hexdigest()}"'
    assert bucket.read_object("key") == body
    expected = {**headers, "ETag": etag, "ContentLength": size}
    head = bucket.call_operation("head_object", "key")
    assert {name: head[name] for name in expected} == expected
    assert bucket.call_operation("get_object", "key", ResponseContentType="a/b")["ContentType"] == "a/b"


def test_overwrite_and_delete_are_visible_at_once(bucket):
    for size in [*SIZES, *reversed(SIZES)]:
        bucket.put_object("key", create_body(size))
        assert bucket.read_object("key") == create_body(size)

    for _ in range(2):
        assert bucket.call_operation("delete_object", "key")["ResponseMetadata"]["HTTPStatusCode"] == 204

    assert bucket.expect_error("get_object", "key") == (404, "NoSuchKey")
    assert bucket.expect_error("head_object", "key")[0] == 404
    assert bucket.list_names() == []


@pytest.mark.parametrize("size", [1000, 9 * MIB])
def test_ranges(bucket, size):
    body = create_body(size)
    bucket.put_object("key", body)
    ranges = {"0-0": (0, 1), "7-499": (7, 500), "900-": (900, size), "-10": (size - 10, size)}
    ranges |= {f"-{2 * size}": (0, size), f"{size - 1}-{2 * size}": (size - 1, size)}

    for text, (start, end) in ranges.items():
        response = bucket.call_operation("get_object", "key", Range=f"bytes={text}")
        assert response["ResponseMetadata"]["HTTPStatusCode"] == 206
        assert response["ContentRange"] == f"bytes {start}-{end - 1}/{size}"
        assert response["Body"].read() == body[start:end]
    assert bucket.expect_error("get_object", "key", Range=f"bytes={size}-") == (416, "InvalidRange")


def test_conditional_reads(bucket):
    old_etag, etag = bucket.put_object("key", b"old"), bucket.put_object("key", b"new")
    time = bucket.call_operation("head_object", "key")["LastModified"]
    earlier_time = time - timedelta(seconds=5)

    assert bucket.read_object("key", IfMatch=etag, Range="bytes=1-") == b"ew"
    assert bucket.read_object("key", IfNoneMatch=old_etag) == b"new"
    assert bucket.read_object("key", IfModifiedSince=earlier_time) == b"new"
    assert bucket.expect_error("get_object", "key", IfMatch=old_etag, Range="bytes=1-") == (412, "PreconditionFailed")
    assert bucket.expect_error("get_object", "key", IfUnmodifiedSince=earlier_time)[0] == 412
    assert bucket.expect_error("get_object", "key", IfNoneMatch=etag)[0] == 304
    assert bucket.expect_error("head_object", "key", IfModifiedSince=time)[0] == 304


def test_conditional_writes(bucket):
    first_etag = bucket.put_object("key", b"first", IfNoneMatch="*")
    assert bucket.expect_error("put_object", "key", IfNoneMatch="*") == (412, "PreconditionFailed")

    bucket.put_object("key", b"second", IfMatch=first_etag)

    assert bucket.expect_error("put_object", "key", IfMatch=first_etag) == (412, "PreconditionFailed")
    assert bucket.read_object("key") == b"second"


@pytest.mark.parametrize("size", [10, 100_000])
def test_one_of_many_racing_creates_wins(bucket, size):
    def create_key(index):
        return bucket.send_request("PUT", "key", create_body(size + index), {"If-None-Match": "*"})[0]

    with ThreadPoolExecutor(16) as executor:
        statuses = list(executor.map(create_key, range(16)))

    assert sorted(statuses) == [200] + [412] * 15
    assert bucket.read_object("key") == create_body(size + statuses.index(200))


@pytest.mark.parametrize("operation", ["list_objects_v2", "list_objects"])
@pytest.mark.parametrize("page_size", [1, 3, 1000])
def test_listing_is_ordered_and_rolls_up_directories(bucket, operation, page_size):
    keys = ["a-1", "a/1", "a/2", "a/b/1", "a/b/c/1", "a/c/1", "a0", "b/c/d/e", "z"]
    for key in reversed(keys):
        bucket.put_object(key)

    def list_names(**parameters):
        return bucket.list_names(operation, MaxKeys=page_size, **parameters)

    assert list_names() == keys
    assert list_names(Prefix="a/") == keys[1:6]
    assert list_names(Prefix="a/b") == ["a/b/1", "a/b/c/1"]
    assert list_names(Delimiter="/") == ["a-1", "a/", "a0", "b/", "z"]
    assert list_names(Prefix="a/", Delimiter="/") == ["a/1", "a/2", "a/b/", "a/c/"]
    assert list_names(Prefix="missing/") == []
    assert list_names(**{"StartAfter" if operation.endswith("v2") else "Marker": "a/b/1"}) == keys[4:]


def test_listing_pages_and_batch_deletes_hold_1000_keys(bucket):
    keys = [f"directory-{index % 3}/{index:04}" for index in range(1005)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(bucket.put_object, keys))
    page = bucket.call_operation("list_objects_v2")
    assert (page["KeyCount"], page["IsTruncated"]) == (1000, True)
    assert bucket.list_names() == sorted(keys)

    deleted_keys = [*keys[:999], "missing"]
    response = bucket.call_operation("delete_objects", Delete={"Objects": [{"Key": key} for key in deleted_keys]})

    assert sorted(item["Key"] for item in response["Deleted"]) == sorted(deleted_keys)
    assert bucket.list_names() == sorted(keys[999:])
    assert bucket.expect_error("delete_objects", Delete={"Objects": [{"Key": key} for key in keys]})[0] == 400


def test_keys_with_special_characters_stay_text(bucket):
    keys = sorted(["a b+c", "100%25", "q?x=1&y#z", "<k>'\"&amp;", "date=2026-01-05/é/日本語", "tab\there", "..a/b.."])
    for key in keys:
        bucket.put_object(key, key.encode())

    assert bucket.list_names() == keys
    assert [bucket.read_object(key).decode() for key in keys] == keys
    bucket.call_operation("delete_objects", Delete={"Objects": [{"Key": key} for key in keys], "Quiet": True})
    assert bucket.list_names() == []


def test_multipart_object_appears_on_completion(bucket):
    bodies = [create_body(5 * MIB), create_body(5 * MIB + 1), b"end"]
    upload = bucket.upload_parts("a/key", [*bodies[:2], b"unused", bodies[2]])
    del upload["MultipartUpload"]["Parts"][2]
    parts = bucket.call_operation("list_parts", "a/key", UploadId=upload["UploadId"])["Parts"]
    assert [part["Size"] for part in parts] == [5 * MIB, 5 * MIB + 1, 6, 3]
    assert [item["Key"] for item in bucket.call_operation("list_multipart_uploads", Prefix="a/key")["Uploads"]] == [
        "a/key"
    ]
    assert bucket.list_names() == []

    etag = bucket.call_operation("complete_multipart_upload", "a/key", **upload)["ETag"]

    assert etag == f'"{hashlib.md5(b"".join(hashlib.md5(body).digest() for body in bodies)).hexdigest()}-3"'
    assert bucket.read_object("a/key") == b"".join(bodies)
    assert bucket.read_object("a/key", Range=f"bytes={5 * MIB - 1}-{5 * MIB}") == bodies[0][-1:] + bodies[1][:1]
    assert bucket.list_names() == ["a/key"]


def test_invalid_multipart_completions_are_refused(bucket):
    upload = bucket.upload_parts("key", [b"small", b"end"])
    upload_id, (first, second) = upload["UploadId"], upload["MultipartUpload"]["Parts"]

    def expect_error(*parts, **parameters):
        parameters |= {"UploadId": upload_id, "MultipartUpload": {"Parts": parts}}
        return bucket.expect_error("complete_multipart_upload", "key", **parameters)

    assert expect_error(first, second) == (400, "EntityTooSmall")
    assert expect_error(second, first) == (400, "InvalidPartOrder")
    assert expect_error({**first, "ETag": second["ETag"]}) == (400, "InvalidPart")
    bucket.put_object("key", b"winner")
    assert expect_error(first, IfNoneMatch="*") == (412, "PreconditionFailed")
    bucket.call_operation("abort_multipart_upload", "key", UploadId=upload_id)
    assert expect_error(first) == (404, "NoSuchUpload")
    assert bucket.read_object("key") == b"winner"


@pytest.mark.parametrize("size", [10, 9 * MIB])
def test_copy_keeps_bytes_and_metadata(bucket, size):
    bucket.put_object("source", create_body(size), Metadata={"a": "1"})

    bucket.call_operation("copy_object", "copy", CopySource=f"{bucket.name}/source")
    bucket.client.copy({"Bucket": bucket.name, "Key": "source"}, bucket.name, "managed-copy")

    assert bucket.read_object("copy") == bucket.read_object("managed-copy") == create_body(size)
    assert bucket.call_operation("head_object", "copy")["Metadata"] == {"a": "1"}


@pytest.mark.parametrize("size", [10, 5 * MIB])
def test_chunked_body_is_stored_only_with_the_right_trailing_checksum(bucket, size):
    body = create_body(size)

    def send_chunks(key, checksum):
        chunks = [body[start : start + MIB] for start in range(0, size, MIB)]
        encoded = b"".join(b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in chunks)
        encoded += b"0\r\nx-amz-checksum-crc32:%b\r\n\r\n" % base64.b64encode(checksum.to_bytes(4))
        headers = {"Content-Encoding": "aws-chunked", "x-amz-trailer": "x-amz-checksum-crc32"}
        headers["x-amz-decoded-content-length"] = str(size)
        return bucket.send_request("PUT", key, encoded, headers, payload_hash="STREAMING-UNSIGNED-PAYLOAD-TRAILER")[0]

    assert send_chunks("right", zlib.crc32(body)) == 200
    assert send_chunks("wrong", zlib.crc32(body) ^ 1) == 400

    assert bucket.read_object("right") == body
    assert bucket.list_names() == ["right"]


@pytest.mark.parametrize("size", [10, 5 * MIB])
def test_body_that_differs_from_its_digest_or_length_is_not_stored(bucket, size):
    body = create_body(size)
    bucket.put_object("key", b"old")
    other_md5 = base64.b64encode(hashlib.md5(b"other").digest()).decode()

    assert bucket.send_request("PUT", "key", body, {"Content-MD5": other_md5})[0] == 400
    assert bucket.send_request("PUT", "key", body, {"x-amz-checksum-crc32": "AAAAAA=="})[0] == 400
    status, response = bucket.send_request("PUT", "key", body, payload_hash=hashlib.sha256(b"other").hexdigest())
    assert status == 400 and b"XAmzContentSHA256Mismatch" in response
    connection = bucket.open_request("PUT", "key", {"Content-Length": str(size + 1)})
    connection.send(body)
    connection.close()

    assert bucket.read_object("key") == b"old"


def test_presigned_url_grants_only_its_key(bucket):
    bucket.put_object("key", b"body")
    url = urlsplit(bucket.client.generate_presigned_url("get_object", {"Bucket": bucket.name, "Key": "key"}))

    assert bucket.send_request("GET", f"key?{url.query}", payload_hash=None) == (200, b"body")
    assert bucket.send_request("GET", f"other?{url.query}", payload_hash=None)[0] == 403


def test_wrong_or_missing_credentials_are_refused(bucket):
    for name, code in [("AWS_SECRET_ACCESS_KEY", "SignatureDoesNotMatch"), ("AWS_ACCESS_KEY_ID", "InvalidAccessKeyId")]:
        variables = {**bucket.variables, name: "wrong-value"}
        assert Bucket(variables, create_client(variables), bucket.name).expect_error("put_object", "key") == (403, code)
    assert bucket.send_request("PUT", "key", b"body", payload_hash=None)[0] == 403
    assert bucket.list_names() == []


@pytest.mark.parametrize("key", ["../x", "a/../../x", "a/./b", "k" * 1025], ids=lambda key: key[:12])
def test_invalid_key_is_refused(bucket, key):
    assert bucket.send_request("PUT", key, b"body")[0] == 400
    assert bucket.list_names() == []


def test_oversized_requests_are_refused_without_reading_them(coldq_bucket):
    for method, key, size in [("PUT", "key", (5 << 30) + 1), ("POST", "?delete", 1 << 30)]:
        connection = coldq_bucket.open_request(method, key, {"Content-Length": str(size)})
        response = connection.getresponse()
        assert response.status == 400 and b"EntityTooLarge" in response.read()
        connection.close()
    assert coldq_bucket.expect_error("put_object", "key", Metadata={"a": "x" * 2048}) == (400, "MetadataTooLarge")
    assert coldq_bucket.list_names() == []


def test_unsupported_write_options_are_refused_instead_of_ignored(coldq_bucket):
    coldq_bucket.put_object("key", b"old")

    for parameters in [{"WriteOffsetBytes": 3}, {"ServerSideEncryption": "aws:kms"}, {"IfNoneMatch": '"etag"'}]:
        assert coldq_bucket.expect_error("put_object", "key", Body=b"new", **parameters) == (501, "NotImplemented")
    assert coldq_bucket.expect_error("delete_object", "key", IfMatch='"other"') == (412, "PreconditionFailed")
    assert coldq_bucket.expect_error("put_object", "missing", IfMatch='"etag"') == (404, "NoSuchKey")

    assert coldq_bucket.read_object("key") == b"old"


def run_python_client(bucket, home_directory, *arguments):
    """Runs a client whose package versions conflict with those of the tests."""
    variables = {**bucket.variables, "AWS_DEFAULT_REGION": bucket.variables["AWS_REGION"], "PATH": os.environ["PATH"]}
    variables |= {
        "AWS_EC2_METADATA_DISABLED": "true",
        "HOME": str(home_directory),
        "PYTHONPATH": str(require_packages("s3-clients")),
    }
    result = subprocess.run([sys.executable, *arguments], env=variables, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_aws_cli_synchronizes_a_directory(bucket, tmp_path):
    def run_aws(*arguments):
        endpoint = bucket.variables["AWS_ENDPOINT_URL_S3"]
        return run_python_client(bucket, tmp_path, "-m", "awscli", "--endpoint-url", endpoint, "s3", *arguments)

    bodies = {"small file": b"text", "nested/large": create_body(20 * MIB)}
    (tmp_path / "input/nested").mkdir(parents=True)
    for name, body in bodies.items():
        (tmp_path / "input" / name).write_bytes(body)

    run_aws("sync", tmp_path / "input", f"s3://{bucket.name}/first")
    run_aws("mv", "--recursive", f"s3://{bucket.name}/first", f"s3://{bucket.name}/second")
    run_aws("sync", f"s3://{bucket.name}/second", tmp_path / "output")

    assert {name: (tmp_path / "output" / name).read_bytes() for name in bodies} == bodies
    assert run_aws("ls", f"s3://{bucket.name}/").split() == ["PRE", "second/"]
    run_aws("rb", "--force", f"s3://{bucket.name}")
    assert bucket.expect_error("head_bucket")[0] == 404


DUCKDB_SCRIPT = """
import duckdb, glob, os, sys
connection = duckdb.connect(config={"autoinstall_known_extensions": False})
connection.load_extension(glob.glob(os.environ["PYTHONPATH"] + "/**/httpfs.duckdb_extension", recursive=True)[0])
settings = [os.environ[name] for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION")]
connection.execute(
    "CREATE SECRET (TYPE s3, KEY_ID ?, SECRET ?, REGION ?, ENDPOINT ?, URL_STYLE 'path', USE_SSL false)",
    [*settings, os.environ["AWS_ENDPOINT_URL_S3"].removeprefix("http://")],
)
rows = "SELECT i, i % 3 AS part FROM range(1000000) t(i)"
connection.execute(f"COPY ({rows}) TO '{sys.argv[1]}' (FORMAT parquet, PARTITION_BY part)")
print(*connection.execute(f"SELECT count(*), sum(i) FROM '{sys.argv[1]}/*/*.parquet' WHERE part <> 1").fetchone())
"""


def test_duckdb_writes_and_reads_parquet(bucket, tmp_path):
    expected_values = [value for value in range(1_000_000) if value % 3 != 1]

    output = run_python_client(bucket, tmp_path, "-c", DUCKDB_SCRIPT, f"s3://{bucket.name}/table")

    assert output.split() == [str(len(expected_values)), str(sum(expected_values))]

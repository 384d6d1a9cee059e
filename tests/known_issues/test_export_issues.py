"""Known issues: requests of a COPY that the store runs after the statement has ended."""

import pytest

from harness.objects import list_paths
from harness.proxied_command import run_proxied_command
from harness.proxy import create_s3_error, forward_request


@pytest.mark.xfail(strict=True, reason="no condition of S3 prevents a late PUT from creating a deleted key")
def test_late_marker_does_not_appear_in_a_confirmed_export(cloud):
    prefix, late_requests = "exports/late-marker/", []

    def withhold_first_put(request, _):
        if request.method == "PUT" and prefix in request.path and not late_requests:
            return late_requests.append(request)
        return forward_request(request)

    run_proxied_command(cloud, withhold_first_put, "query", f"COPY (FROM range(10)) TO 's3://{cloud.bucket}/{prefix}'")
    forward_request(late_requests[0])
    assert f"{prefix}coldq_incomplete_export.parquet" not in list_paths(cloud, prefix)


@pytest.mark.xfail(strict=True, reason="an identical file has the ETag that the late deletion names")
def test_late_deletion_of_a_published_file_keeps_an_identical_file(cloud):
    key, deletions = "exports/late-deletion.parquet", []

    def publish_file():
        cloud.create_client().put_object(Bucket=cloud.bucket, Key=key, Body=b"published")

    def withhold_second_deletion(request, _):
        if request.method == "PUT" and "/queries/" in request.path and list_paths(cloud, key):
            return create_s3_error(403, "AccessDenied")
        if request.method == "POST" and key.encode() in request.body:
            deletions.append(request)
            if len(deletions) == 1:
                publish_file()
            elif len(deletions) == 2:
                return None
        return forward_request(request)

    sql = f"COPY (FROM range(10)) TO 's3://{cloud.bucket}/{key}'"
    run_proxied_command(cloud, withhold_second_deletion, "query", sql)
    publish_file()
    forward_request(deletions[1])
    assert list_paths(cloud, key) == [key]

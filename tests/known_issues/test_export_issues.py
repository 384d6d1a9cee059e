"""Known issues: what a COPY leaves although its report says otherwise."""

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the marker shows that an export is unconfirmed")
def test_unconfirmed_files_are_refused_if_the_marker_can_be_neither_listed_nor_read(cloud):
    key = "exports/hidden-marker"
    url = f"s3://{cloud.bucket}/{key}"
    cloud.run_command("query", f"COPY (SELECT 1 AS id, 1 AS day) TO '{url}' (PARTITION_BY (day))")
    cloud.create_client().put_object(Bucket=cloud.bucket, Key=f"{key}/coldq_incomplete_export.parquet", Body=b"text")

    def deny_marker(request, _):
        is_denied = "coldq_incomplete_export" in request.target
        return create_s3_error(403, "AccessDenied") if is_denied else forward_request(request)

    assert run_proxied_command(cloud, deny_marker, "query", f"FROM '{url}/day=1'").returncode == 1

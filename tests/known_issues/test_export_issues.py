"""Known issues: requests of a COPY that the store runs after the statement has ended."""

import pytest

from harness.objects import list_paths
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request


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

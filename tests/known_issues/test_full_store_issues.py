"""Known issue: a catalog commit that got only a 507 has an unknown outcome at its deadline."""

import uuid
from dataclasses import replace

import pytest

from harness.proxy import create_s3_error, forward_request, start_proxy


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the deadline interrupts the GET after a 507")
def test_refused_commit_has_a_known_outcome_at_its_deadline(cloud):
    refused_paths = []

    def refuse_commit(request):
        if request.method == "PUT" and "/versions/" in request.path:
            refused_paths.append(request.path)
            return create_s3_error(507, "InsufficientStorage")
        return create_s3_error(503, "SlowDown") if refused_paths else forward_request(request)

    cloud = cloud.with_catalog(f"catalogs/{uuid.uuid4().hex}")
    cloud.run_command("query", "CREATE VIEW first_view AS SELECT 1")
    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], refuse_commit) as proxy:
        cloud = replace(cloud, variables={**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        process = cloud.run_command("query", "CREATE VIEW second_view AS SELECT 1", "--timeout=10s", check=False)
    assert process.returncode != 0 and refused_paths, process.stderr
    if "unknown" in process.stderr:
        pytest.fail(process.stderr)

"""Known issue: a catalog commit repeats a 507 until its timeout."""

import uuid
from dataclasses import replace

import pytest

from harness.proxy import create_s3_error, forward_request, start_proxy


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a PUT that gets 507 counts as possibly stored")
def test_commit_to_a_full_store_has_a_known_outcome(cloud):
    def refuse_writes(request):
        return create_s3_error(507, "InsufficientStorage") if request.method == "PUT" else forward_request(request)

    cloud = cloud.with_catalog(f"catalogs/{uuid.uuid4().hex}")
    cloud.run_command("query", "CREATE VIEW first_view AS SELECT 1")
    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], refuse_writes) as proxy:
        cloud = replace(cloud, variables={**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        process = cloud.run_command("query", "CREATE VIEW second_view AS SELECT 1", "--timeout=25s", check=False)
    if "unknown" in process.stderr:
        pytest.fail(process.stderr)
    assert process.returncode != 0 and "507" in process.stderr, process.stderr

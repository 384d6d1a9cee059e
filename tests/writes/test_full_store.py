"""A write that keeps getting 507 fails with that error, and says whether it has changed anything."""

import time
import uuid
from dataclasses import replace

import pytest

from harness.objects import list_paths
from harness.proxy import create_s3_error, forward_request, start_proxy


def run_with_handler(cloud, handler, sql):
    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], handler) as proxy:
        cloud = replace(cloud, variables={**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        return cloud.run_command("query", sql, "--timeout=60s", check=False)


def refuse_puts(request):
    return create_s3_error(507, "InsufficientStorage") if request.method == "PUT" else forward_request(request)


@pytest.fixture
def view_cloud(cloud):
    cloud = cloud.with_catalog(f"catalogs/{uuid.uuid4().hex}")
    cloud.run_command("query", "CREATE VIEW first_view AS SELECT 1")
    return cloud


def test_commit_to_a_full_store_has_a_known_outcome(view_cloud):
    process = run_with_handler(view_cloud, refuse_puts, "CREATE VIEW second_view AS SELECT 1")

    assert process.returncode != 0 and "unknown" not in process.stderr
    assert "could not be committed" in process.stderr and "add disk space" in process.stderr
    assert view_cloud.run_command("query", "FROM second_view", check=False).returncode != 0


@pytest.mark.parametrize(("first_status", "is_committed"), [(507, True), (500, False)])
def test_first_response_decides_the_report_of_a_commit(view_cloud, first_status, is_committed):
    """A single 507 is repeated. After a 500, no 507 shows that the first PUT will not take effect."""
    responses = [create_s3_error(first_status, "InsufficientStorage" if is_committed else "InternalError")]

    def fail_first_put(request):
        if request.method == "PUT" and responses:
            return responses.pop()
        return forward_request(request) if is_committed else refuse_puts(request)

    process = run_with_handler(view_cloud, fail_first_put, "CREATE VIEW second_view AS SELECT 1")

    assert (process.returncode == 0, "unknown" in process.stderr) == (is_committed, not is_committed), process.stderr


@pytest.mark.parametrize("destination", ["file.parquet'", "' (FORMAT parquet)"])
@pytest.mark.parametrize("refused_parameter", ["", "uploadId="])
def test_copy_to_a_full_store_names_the_disk(cloud, destination, refused_parameter):
    prefix = f"full-exports/{uuid.uuid4().hex}/"

    def refuse_destination(request):
        is_refused = (
            request.method in ("PUT", "POST") and prefix in request.path and refused_parameter in request.target
        )
        return create_s3_error(507, "InsufficientStorage") if is_refused else forward_request(request)

    sql = f"COPY (SELECT 1 AS n) TO 's3://{cloud.bucket}/{prefix}{destination}"
    process = run_with_handler(cloud, refuse_destination, sql)

    assert process.returncode != 0 and "add disk space" in process.stderr and "unknown" not in process.stderr
    assert not list_paths(cloud, prefix)


def test_delayed_commit_survives_a_single_507(view_cloud):
    """The limit of 10 s starts with the first 507, and not with the first attempt."""
    put_times, full_responses = [], [create_s3_error(507, "InsufficientStorage")]

    def delay_commit(request):
        if request.method != "PUT" or "/versions/" not in request.path or not full_responses:
            return forward_request(request)
        put_times.append(time.monotonic())
        return create_s3_error(500, "InternalError") if put_times[-1] - put_times[0] < 11 else full_responses.pop()

    process = run_with_handler(view_cloud, delay_commit, "CREATE VIEW second_view AS SELECT 1")

    assert process.returncode == 0 and not full_responses, process.stderr

"""After `409 ConditionalRequestConflict`, S3 completes only a new upload."""

import pytest

from harness.objects import list_paths
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import create_s3_error, forward_request
from tests.support.export_requests import format_copy, is_completion

DESTINATIONS = [("exports/rows.parquet", "rows.parquet"), ("exports/rows", "incomplete"), ("exports/rows", "/data_")]


@pytest.fixture
def proxied(tmp_path):
    with start_proxied_cloud(tmp_path) as proxied:
        yield proxied


def refuse_uploads(proxied, key_part, upload_count):
    """Answers every completion of the first `upload_count` uploads with 409, and returns the refused targets."""
    refused_targets = []

    def handle_request(request):
        if is_completion(request, key_part) and len({*refused_targets, request.target}) <= upload_count:
            refused_targets.append(request.target)
            return create_s3_error(409, "ConditionalRequestConflict")
        return forward_request(request)

    proxied.client_proxy.handler = handle_request
    return refused_targets


def list_open_uploads(cloud):
    return cloud.create_client().list_multipart_uploads(Bucket=cloud.bucket).get("Uploads", [])


@pytest.mark.parametrize(("key", "key_part"), DESTINATIONS)
def test_copy_succeeds_with_new_uploads(proxied, key, key_part):
    cloud, refused_targets = proxied.cloud, refuse_uploads(proxied, key_part, 2)
    cloud.run_command("query", format_copy(cloud, key))
    assert len(refused_targets) == len(set(refused_targets)) == 2
    assert cloud.run_command("query", f"SELECT count(*) AS n FROM 's3://{cloud.bucket}/{key}'").stdout == "n\n10\n"
    assert len(list_paths(cloud, "exports/")) == 1 and list_open_uploads(cloud) == []


@pytest.mark.parametrize(("key", "key_part"), DESTINATIONS)
def test_copy_names_a_conflict_that_repeats_and_leaves_nothing(proxied, key, key_part):
    cloud, refused_targets = proxied.cloud, refuse_uploads(proxied, key_part, 1000)
    process = cloud.run_command("query", format_copy(cloud, key), check=False)
    assert "ConditionalRequestConflict" in process.stderr and len(refused_targets) == 4
    assert list_paths(cloud, "exports/") == list_open_uploads(cloud) == []


def test_conflict_with_a_duplicate_of_the_completion_is_a_success(proxied):
    def answer_as_duplicate(request):
        response = forward_request(request)
        return create_s3_error(409, "ConditionalRequestConflict") if is_completion(request, "exports/") else response

    proxied.client_proxy.handler = answer_as_duplicate
    assert "wrote 10 rows" in proxied.cloud.run_command("query", format_copy(proxied.cloud, "exports/a.parquet")).stderr

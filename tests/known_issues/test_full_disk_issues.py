"""Known issues of a full store."""

import json
import shutil
import time

import pytest
from botocore.exceptions import BotoCoreError, ClientError

from harness.cloud import create_boto3_client, start_cloud
from harness.process import CommandError, wait_until
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import create_s3_error, forward_request
from tests.support.memory_disks import fill_disk, mount_memory_disk, set_free_space

PREALLOCATED_FILE_COUNT = 16


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a log entry needs new space")
def test_objects_are_deleted_after_another_program_took_the_preallocated_space(tmp_path):
    """`test_objects_are_deleted_on_a_disk_without_a_free_byte` is the control, in which the node has that space."""
    directory = tmp_path / "cloud"
    with mount_memory_disk(directory), start_cloud(directory, node_count=1) as cloud:
        # The log entry of these keys does not fit in the rest of the log's last page.
        objects = [{"Key": f"data/{index:0900}"} for index in range(1000)]
        cloud.create_client().put_object(Bucket=cloud.bucket, Body=b"x", **objects[0])
        [preallocated_directory] = directory.rglob("preallocated")
        wait_until(lambda: len(list(preallocated_directory.iterdir())) == PREALLOCATED_FILE_COUNT, "space is allocated")
        # The node deletes these files one by one, and the other program takes their space each time.
        shutil.rmtree(preallocated_directory)
        set_free_space(directory, 1)
        fill_disk(directory)
        client = create_boto3_client("s3", cloud.loader_variables, retries={"total_max_attempts": 1}, read_timeout=20)

        try:
            errors = client.delete_objects(Bucket=cloud.bucket, Delete={"Objects": objects}).get("Errors")
        except (BotoCoreError, ClientError) as error:
            errors = [error]

        if errors:
            pytest.fail(f"the deletion failed: {errors[0]}")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a stored outcome ends a query")
def test_query_whose_outcome_gets_507_ends_before_its_timeout(tmp_path):
    def refuse_outcomes(request):
        is_outcome = request.method == "PUT" and "/outcomes/" in request.path
        return create_s3_error(507, "InsufficientStorage") if is_outcome else forward_request(request)

    timeout_seconds = 40
    with start_proxied_cloud(tmp_path) as proxied:
        proxied.client_proxy.handler = proxied.worker_proxy.handler = refuse_outcomes
        sql, start_time = "SELECT sum(range) FROM range(1000)", time.monotonic()

        process = proxied.cloud.run_command("query", sql, "--workers", 1, f"--timeout={timeout_seconds}s", check=False)

        elapsed_seconds = time.monotonic() - start_time
    assert process.returncode != 0
    # The client commits a timeout up to 2 s before the deadline.
    if elapsed_seconds > timeout_seconds - 5:
        pytest.fail(f"elapsed_seconds={elapsed_seconds:.1f}: {process.stderr}")


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the node must store its new format version first")
def test_node_of_an_earlier_format_starts_without_a_free_byte(tmp_path):
    with mount_memory_disk(directory := tmp_path / "cloud" / "store-0"):
        with start_cloud(tmp_path / "cloud", node_count=1):
            pass
        record_path = directory / "store-node.json"
        record_path.write_text(json.dumps({**json.loads(record_path.read_text()), "format_version": 2}))
        set_free_space(directory, 1)
        fill_disk(directory)

        with start_cloud(tmp_path / "cloud", node_count=1) as cloud:
            assert cloud.get_status()["store"]["unreachable_store_nodes"] == []

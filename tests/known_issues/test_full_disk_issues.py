"""Known issue: an index node that has used up its preallocated space cannot log a deletion.

`test_objects_are_deleted_on_a_disk_without_a_free_byte` is the control, in which the node has that space.
"""

import shutil

import pytest
from botocore.exceptions import BotoCoreError, ClientError

from harness.cloud import create_boto3_client, start_cloud
from harness.process import wait_until
from tests.support.memory_disks import fill_disk, mount_memory_disk, set_free_space

PREALLOCATED_FILE_COUNT = 16


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a log entry needs new space")
def test_objects_are_deleted_after_another_program_took_the_preallocated_space(tmp_path):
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

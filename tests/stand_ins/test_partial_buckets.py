"""A bucket exists in all index groups or in none, also after its gateway was killed during a bucket operation."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from botocore.exceptions import ClientError

from harness.cloud import start_cloud
from harness.launcher import list_nodes
from harness.nodes import create_store_client, kill_node, start_node, wait_for_store
from harness.process import wait_until

ROUND_COUNT = 5
BUCKET_COUNT = 40
KEYS = ["key", *(f"{index}/key" for index in range(11))]


def get_error_code(client, bucket, key):
    try:
        client.get_object(Bucket=bucket, Key=key)
    except ClientError as error:
        return error.response["Error"]["Code"]


@pytest.mark.parametrize("operation", ["create_bucket", "delete_bucket"])
def test_killed_gateway_leaves_no_partial_bucket(tmp_path, operation):
    with start_cloud(tmp_path / "cloud", node_count=3) as cloud, ExitStack() as stack:
        nodes = list_nodes(cloud.directory, "store")
        killed_client, client = (create_store_client(cloud, node) for node in nodes[:2])
        rounds = [
            [f"bucket-{round_index}-{index}" for index in range(BUCKET_COUNT)] for round_index in range(ROUND_COUNT)
        ]
        for round_index, buckets in enumerate(rounds):
            for bucket in buckets if operation == "delete_bucket" else []:
                client.create_bucket(Bucket=bucket)
            with ThreadPoolExecutor(BUCKET_COUNT) as executor:
                requests = [executor.submit(getattr(killed_client, operation), Bucket=bucket) for bucket in buckets]
                requests[4 * round_index].exception()
                kill_node(nodes[0])
            stack.enter_context(start_node(nodes[0]))
            wait_for_store(cloud)

        for bucket in (bucket for buckets in rounds for bucket in buckets):
            wait_until(
                lambda bucket=bucket: len({get_error_code(client, bucket, key) for key in KEYS}) == 1,
                f"all directories of {bucket} agree whether it exists",
            )

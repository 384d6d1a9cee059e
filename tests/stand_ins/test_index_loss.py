"""`cloud accept-index-loss` while the missing index node returns."""

import itertools
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from harness.cloud import start_cloud
from harness.launcher import list_nodes
from harness.nodes import create_store_client, get_node_address, kill_node, start_node, wait_for_store

WRITER_COUNT = 6
# The address refuses connections until then, so that no earlier handshake times out and ends the wait for it.
LISTEN_SECONDS = 4
# The command searches for a leader for 5 s, and waits for the silent address for 3 s.
MIN_RESTART_SECONDS = 7.5


@pytest.mark.parametrize("return_delay_seconds", [4.2, 5.3, 7.5])
def test_node_that_returns_during_the_command_causes_no_loss(tmp_path, return_delay_seconds):
    with start_cloud(tmp_path / "cloud") as cloud, ExitStack() as stack:
        missing_node, *other_nodes = list_nodes(cloud.directory, "index")
        client = create_store_client(cloud, list_nodes(cloud.directory, "store")[0])
        # Only the operator cannot reach the returning node.
        silent_server = stack.enter_context(socket.socket())
        silent_server.bind(("127.0.0.1", 0))
        peers = ",".join([f"127.0.0.1:{silent_server.getsockname()[1]}", *map(get_node_address, other_nodes)])
        kill_node(missing_node)
        kill_node(other_nodes[0])
        stack.enter_context(start_node(other_nodes[0]))
        # The last leader answers until its lease ends.
        time.sleep(1)
        write_seconds_by_key, start_time = {}, time.monotonic()

        def write_keys(writer_index):
            for index in itertools.takewhile(lambda _: not command.done(), itertools.count()):
                with suppress(ClientError):
                    client.put_object(Bucket=cloud.bucket, Key=f"{writer_index}/{index}")
                    write_seconds_by_key[f"{writer_index}/{index}"] = time.monotonic() - start_time

        with ThreadPoolExecutor(1 + WRITER_COUNT) as executor:
            arguments = ["--index-peers", peers, "--secret-file", cloud.directory / "cluster-secret"]
            command = executor.submit(cloud.run_command, "cloud", "accept-index-loss", *arguments)
            time.sleep(LISTEN_SECONDS)
            silent_server.listen()
            is_silent_in_time = time.monotonic() - start_time < 5
            time.sleep(return_delay_seconds - LISTEN_SECONDS)
            stack.enter_context(start_node(missing_node))
            list(executor.map(write_keys, range(WRITER_COUNT)))

        if "[0, 1, 2] continue" in command.result().stdout and is_silent_in_time:
            assert all(seconds > MIN_RESTART_SECONDS for seconds in write_seconds_by_key.values())
        wait_for_store(cloud)
        pages = client.get_paginator("list_objects_v2").paginate(Bucket=cloud.bucket)
        assert set(write_seconds_by_key) <= {item["Key"] for page in pages for item in page.get("Contents", [])}
        assert not any(list(Path(node["data_directory"]).glob("*.discarded")) for node in other_nodes)

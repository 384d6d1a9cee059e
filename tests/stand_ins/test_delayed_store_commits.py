"""A PUT whose commit is delayed never replaces an object by an unreadable one."""

import os
import shutil
import signal
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from harness.cloud import start_cloud
from harness.launcher import list_nodes
from harness.nodes import create_store_client, kill_node, list_block_paths, start_node, wait_for_store
from harness.process import wait_until

BLOCK_SIZE = 16 << 20


def test_late_commit_of_a_lost_block_leaves_the_key_readable(tmp_path):
    body = bytes(2 * BLOCK_SIZE)
    with start_cloud(tmp_path / "cloud", node_count=12) as cloud, ExitStack() as stack:
        nodes, index_nodes = (list_nodes(cloud.directory, role) for role in ["store", "index"])
        client, name = create_store_client(cloud, nodes[0]), {"Bucket": cloud.bucket, "Key": "key"}
        client.put_object(**name, Body=b"old")
        url = urlsplit(client.generate_presigned_url("put_object", name))
        connection = stack.enter_context(closing(HTTPConnection(url.netloc, timeout=120)))
        connection.putrequest("PUT", f"{url.path}?{url.query}")
        connection.putheader("Content-Length", len(body))
        connection.endheaders(body[:BLOCK_SIZE])
        wait_until(lambda: sum(bool(list_block_paths(node)) for node in nodes) >= 11, "the first block is stored")

        with ExitStack() as pauses:
            for node in index_nodes:
                os.kill(node["pid"], signal.SIGSTOP)
                pauses.callback(os.kill, node["pid"], signal.SIGCONT)
            connection.send(body[BLOCK_SIZE:])
            assert connection.getresponse().status != 200
            for node in nodes[1:6]:
                kill_node(node)
                shutil.rmtree(node["data_directory"])
                stack.enter_context(start_node(node))
        wait_for_store(cloud)

        assert client.get_object(**name)["Body"].read() in (b"old", body)

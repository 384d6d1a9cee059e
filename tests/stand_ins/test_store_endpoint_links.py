"""A launcher node is avoided if its link to the store passes only small packets."""

import json
import socket
import threading
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPConnection
from socketserver import BaseRequestHandler, ThreadingTCPServer
from urllib.parse import urlsplit

import pytest

from harness.cloud import start_cloud
from harness.launcher import list_nodes
from harness.nodes import get_node_address, kill_node, start_node
from harness.process import wait_until

MAX_PACKET_SIZE = 1400


@contextmanager
def start_link(endpoint, lossy_directions):
    """Yields a proxy's endpoint. A connection stalls at its first large packet in one of `lossy_directions`."""
    url = urlsplit(endpoint)

    def forward_bytes(source, target, direction):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if len(data) > MAX_PACKET_SIZE and direction in lossy_directions:
                    return
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    class Handler(BaseRequestHandler):
        def handle(self):
            with socket.create_connection((url.hostname, url.port)) as node:
                threading.Thread(target=forward_bytes, args=(node, self.request, "response"), daemon=True).start()
                forward_bytes(self.request, node, "request")
                with suppress(OSError):
                    self.request.recv(1)

    with ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def get_node_state(node):
    with suppress(OSError), closing(HTTPConnection(get_node_address(node), timeout=10)) as connection:
        connection.request("OPTIONS", "/")
        return json.load(connection.getresponse())["state"]


@pytest.mark.parametrize("direction", ["request", "response"])
def test_launcher_is_unavailable_while_its_store_links_lose_large_packets(tmp_path, direction):
    with start_cloud(tmp_path / "cloud", node_count=3) as cloud, ExitStack() as stack:
        launcher, lossy_directions = list_nodes(cloud.directory, "launcher")[0], set()
        store_nodes = list_nodes(cloud.directory, "store")
        endpoints = [stack.enter_context(start_link(node["endpoint"], lossy_directions)) for node in store_nodes[1:]]
        kill_node(launcher)
        launcher["command"][launcher["command"].index("--store-endpoints") + 1] = ",".join(endpoints)
        stack.enter_context(start_node(launcher))
        wait_until(lambda: get_node_state(launcher) == "ready", "the launcher is ready")

        lossy_directions.add(direction)

        wait_until(lambda: get_node_state(launcher) == "unavailable", "the launcher is unavailable")
        # Outlasts the probes of both endpoints.
        time.sleep(3)
        assert get_node_state(launcher) == "unavailable"
        lossy_directions.clear()
        wait_until(lambda: get_node_state(launcher) == "ready", "the launcher is ready again")

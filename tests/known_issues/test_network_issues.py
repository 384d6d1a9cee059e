"""Open bugs on slow or faulty links, and in clusters. They depend on timing, so no expected failure is strict."""

import json
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import replace
from http.client import HTTPConnection
from random import Random
from socketserver import ThreadingTCPServer
from threading import Lock, Thread
from urllib.parse import urlsplit

import numpy
import pyarrow as pa
import pytest
from botocore.exceptions import BotoCoreError, ClientError
from client.conftest import package_path  # noqa: F401
from pyarrow import parquet

from harness.cloud import Cloud, create_boto3_client, start_cloud
from harness.launcher import list_nodes
from harness.nodes import get_node_address, kill_node
from harness.process import build_environment, get_binary_path, start_server, wait_until

BASE_PORT = 9400
NODE_PORTS = {"store": BASE_PORT + 1, "launcher": BASE_PORT + 2}
MAX_PACKET_SIZE = 1400
REQUEST_TIMEOUT_SECONDS = 8
SESSION_SCRIPT = """
import coldq, time
from concurrent.futures import ThreadPoolExecutor
connection = coldq.connect(timeout=30)
def run_query(_):
    connection.sql("SELECT sum(range) FROM range(1000)", workers=2).to_rows()
list(ThreadPoolExecutor(8).map(run_query, range(8)))
print(flush=True)
input()
start_time = time.monotonic()
try:
    run_query(0)
finally:
    print(time.monotonic() - start_time)
"""


class Link(ThreadingTCPServer):
    """A TCP proxy. A test may change its attributes at any time."""

    daemon_threads = True
    request_queue_size = 1024
    bits_per_second = float("inf")
    """Shared by all connections and both directions."""
    connect_delay_seconds = 0
    reset_offsets = ()
    """A connection is closed if it is open while `byte_count` passes one of these."""
    drops_large_packets = False

    def __init__(self, upstream_url, address):
        super().__init__(address, None)
        self.upstream, self.lock = urlsplit(upstream_url), Lock()
        self.url = "http://{}:{}".format(*self.server_address)
        self.byte_count = self.put_count = 0

    def finish_request(self, request, client_address):
        time.sleep(self.connect_delay_seconds)
        with suppress(OSError), socket.create_connection((self.upstream.hostname, self.upstream.port)) as upstream:
            Thread(target=self.forward_bytes, args=(request, upstream), daemon=True).start()
            self.forward_bytes(upstream, request)

    def forward_bytes(self, source, target):
        start_offset, is_stalled = self.byte_count, False
        with suppress(OSError):
            while data := source.recv(1 << 14):
                # TCP delivers nothing after a packet whose retransmissions are lost too.
                is_stalled |= self.drops_large_packets and len(data) > MAX_PACKET_SIZE
                if is_stalled:
                    continue
                with self.lock:
                    time.sleep(8 * len(data) / self.bits_per_second)
                    self.byte_count += len(data)
                    self.put_count += data.startswith(b"PUT ")
                if any(start_offset < offset <= self.byte_count for offset in self.reset_offsets):
                    break
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


@contextmanager
def start_link(upstream_url, address=("127.0.0.1", 0)):
    with Link(upstream_url, address) as link:
        Thread(target=link.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield link
        finally:
            link.shutdown()


def run_over_link(cloud, link, *arguments):
    variables = {**cloud.variables, "AWS_ENDPOINT_URL_S3": link.url}
    return replace(cloud, variables=variables).run_command(*arguments, check=False)


def choose_hosts(host_count):
    """Returns loopback addresses, each of which stands for a machine."""
    network = f"127.{Random().randrange(128, 192)}.{Random().randrange(256)}"
    return [f"{network}.{index + 1}" for index in range(host_count)]


def join_cluster(directory, hosts, secret_path, *arguments):
    command = [get_binary_path(), "cloud", "join", "--directory", directory, "--secret-file", secret_path]
    command += ["--hosts", ",".join(hosts), "--base-port", BASE_PORT, "--profile", "zero-latency", *arguments]
    return start_server(command, directory.with_name(f"{directory.name}.log"), lambda: True)


def get_health(node):
    with closing(HTTPConnection(get_node_address(node), timeout=10)) as connection:
        connection.request("OPTIONS", "/")
        return json.load(connection.getresponse())


@pytest.mark.xfail(strict=False, reason="the timeout of a PUT assumes 256 KiB/s, and ignores its progress")
def test_local_table_is_uploaded_over_a_slow_link(tmp_path):
    path = tmp_path / "t.parquet"
    parquet.write_table(pa.table({"n": numpy.random.default_rng(1).integers(0, 2**63, 300_000)}), path)
    with (
        start_cloud(tmp_path / "cloud", node_count=1) as cloud,
        start_link(cloud.variables["AWS_ENDPOINT_URL_S3"]) as link,
    ):
        link.bits_per_second = 0.8e6
        process = run_over_link(cloud, link, "query", "SELECT count(n) FROM t", "--table", f"t={path}")

    assert process.returncode == 0, process.stderr


@pytest.mark.xfail(strict=False, reason="the retry timeout of 15 s includes the time spent receiving the body")
def test_slow_download_succeeds_after_two_closed_connections(tmp_path):
    with (
        start_cloud(tmp_path / "cloud", node_count=1) as cloud,
        start_link(cloud.variables["AWS_ENDPOINT_URL_S3"]) as link,
    ):
        sql = "SELECT hash(range) FROM range(1500000)"
        query_id = cloud.run_command("query", sql, "--workers", 1, "--detach").stdout.strip()
        cloud.run_command("result", query_id, "--urls")
        link.bits_per_second = 8e6
        # The delay causes a hedged GET, whose error replaces the real one.
        link.connect_delay_seconds, link.reset_offsets = 0.2, [8_000_000, 16_000_000]
        process = run_over_link(cloud, link, "result", query_id, "--output", tmp_path / "result.parquet")

    assert process.returncode == 0, process.stderr


@pytest.mark.xfail(strict=False, reason="pooled connections stay with the host, and each costs a request timeout")
def test_open_session_avoids_a_link_that_starts_to_lose_large_packets(tmp_path, request):
    hosts, client_directory, links = choose_hosts(2), tmp_path / "client", []
    with start_cloud(tmp_path / "cloud", node_count=2) as cloud, ExitStack() as stack:
        for role, port in NODE_PORTS.items():
            for host, node in zip(hosts, list_nodes(cloud.directory, role), strict=True):
                links.append(stack.enter_context(start_link(node["endpoint"], (host, port))))
        secret_path = cloud.directory / "cluster-secret"
        stack.enter_context(join_cluster(client_directory, hosts, secret_path, "--bind-address", hosts[0]))
        wait_until((client_directory / "env").exists, "the client's endpoints are ready", 20)
        variables = Cloud.from_env_file(client_directory / "env").variables
        environment = build_environment({**variables, "PYTHONPATH": str(request.getfixturevalue("package_path"))})
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        session = stack.enter_context(
            subprocess.Popen([sys.executable, "-c", SESSION_SCRIPT], env=environment, **pipes)
        )
        stack.callback(session.kill)
        session.stdout.readline()

        max(links, key=lambda link: link.put_count).drops_large_packets = True
        # Outlasts the endpoint's padded probe, after which new connections avoid the host.
        time.sleep(3)
        query_seconds = float(session.communicate(b"\n", timeout=45)[0])

    assert query_seconds < REQUEST_TIMEOUT_SECONDS


@pytest.mark.xfail(strict=False, reason="only the nodes that use the group report it, so the fault seems to be theirs")
def test_index_group_without_a_quorum_names_no_store_node(tmp_path):
    hosts, secret_path = choose_hosts(5), tmp_path / "secret"
    secret_path.write_text("a secret of more than 16 bytes")
    with ExitStack() as stack:
        for host in hosts:
            arguments = ["--host", host, "--index-hosts", ",".join(hosts)]
            stack.enter_context(join_cluster(tmp_path / host, hosts[:3], secret_path, *arguments))
        wait_until(lambda: all((tmp_path / host / "env").exists() for host in hosts), "all hosts are ready", 30)
        nodes = [node for host in hosts for node in list_nodes(tmp_path / host, "store")]
        wait_until(lambda: not get_health(nodes[-1])["impaired_nodes"], "no store node is named", 10)
        variables = Cloud.from_env_file(tmp_path / hosts[0] / "env").loader_variables
        variables = {**variables, "AWS_ENDPOINT_URL_S3": nodes[0]["endpoint"]}
        client = create_boto3_client("s3", variables, read_timeout=0.5, retries={"total_max_attempts": 1})

        # Groups 2 and 3 lose their quorum. Group 0, which assesses the nodes, keeps all its replicas.
        for host in hosts[3:]:
            kill_node(*list_nodes(tmp_path / host, "index"))
        for index in range(8):
            with suppress(BotoCoreError, ClientError):
                client.put_object(Bucket="coldq", Key=f"d{index}/key", Body=b"value")
        with suppress(TimeoutError):
            wait_until(lambda: get_health(nodes[-1])["impaired_nodes"], "a store node is named", 15)

        assert "partly_cut_off" not in get_health(nodes[-1])["impaired_nodes"].values()

"""Clusters of `cloud join` with a faulty link or an index outage."""

import json
import subprocess
import sys
import time
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection
from random import Random

import pytest
from botocore.exceptions import BotoCoreError, ClientError, ReadTimeoutError

from harness.cloud import Cloud, create_boto3_client, start_cloud
from harness.launcher import list_nodes
from harness.nodes import get_node_address, kill_node
from harness.process import build_environment, get_binary_path, start_server, wait_until
from tests.support.client_fixtures import package_path  # noqa: F401
from tests.support.network_links import start_link

BASE_PORT = 9400
NODE_PORTS = {"store": BASE_PORT + 1, "launcher": BASE_PORT + 2}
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


@pytest.mark.parametrize("method", ["GET", "PUT"])
def test_request_in_flight_leaves_a_link_that_starts_to_lose_large_packets(tmp_path, method):
    hosts, client_directory, links, body = choose_hosts(2), tmp_path / "client", [], Random(0).randbytes(200_000)
    with start_cloud(tmp_path / "cloud", node_count=2) as cloud, ExitStack() as stack:
        for role, port in NODE_PORTS.items():
            for host, node in zip(hosts, list_nodes(cloud.directory, role), strict=True):
                links.append(stack.enter_context(start_link(node["endpoint"], (host, port))))
        secret_path = cloud.directory / "cluster-secret"
        stack.enter_context(join_cluster(client_directory, hosts, secret_path, "--bind-address", hosts[0]))
        wait_until((client_directory / "env").exists, "the client's endpoints are ready", 20)
        variables = Cloud.from_env_file(client_directory / "env").variables
        client = create_boto3_client("s3", variables, read_timeout=60, retries={"total_max_attempts": 1})
        client.put_object(Bucket="coldq", Key="key", Body=body)

        def send_request():
            if method == "PUT":
                client.put_object(Bucket="coldq", Key="key", Body=body)
            assert client.get_object(Bucket="coldq", Key="key")["Body"].read() == body

        max(links, key=lambda link: link.put_count).drops_large_packets = True
        with pytest.raises(BotoCoreError) as error:
            send_request()

        assert not isinstance(error.value, ReadTimeoutError)
        send_request()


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

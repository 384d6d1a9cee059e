"""`coldq cloud up`, `join` and `conformance`."""

import json
import os
import signal
import socket
import subprocess
from collections import Counter
from contextlib import ExitStack
from random import Random

import pytest

from harness.cloud import Cloud, create_boto3_client, list_scratch_buckets, start_cloud
from harness.launcher import (
    WORKER_ARGUMENTS,
    create_lambda_client,
    get_process_state,
    invoke_worker,
    list_marker_pids,
    list_nodes,
    send_event,
    start_scripted_cloud,
)
from harness.process import build_environment, get_binary_path, run_coldq, start_server, wait_until


def test_restart_keeps_the_endpoints_credentials_and_data(tmp_path):
    with start_cloud(tmp_path) as cloud:
        client = cloud.create_client()
        client.put_object(Bucket="coldq", Key="key", Body=b"value")
        assert [bucket["Name"] for bucket in client.list_buckets()["Buckets"]] == [
            "coldq",
            *list_scratch_buckets("coldq"),
        ]
        assert Counter(node["role"] for node in list_nodes(tmp_path)) == {"index": 3, "store": 2, "launcher": 2}
        assert "another cloud is running" in run_coldq("cloud", "up", "--directory", tmp_path, check=False).stderr

    assert "pass --nodes 2" in run_coldq("cloud", "up", "--directory", tmp_path, "--nodes", 3, check=False).stderr
    with start_cloud(tmp_path) as restarted_cloud:
        assert restarted_cloud == cloud
        assert client.get_object(Bucket="coldq", Key="key")["Body"].read() == b"value"
        assert restarted_cloud.get_status()["store_cost_dollars"] > 0


def test_start_that_cannot_write_its_secret_does_not_block_the_next(tmp_path):
    with start_cloud(tmp_path, node_count=1):
        pass
    (tmp_path / "cluster-secret").unlink()
    command = ["prlimit", "--fsize=4", "--core=0", get_binary_path(), "cloud", "up", "--directory", tmp_path]
    assert subprocess.run([*command, "--nodes", "1"], env=build_environment({}), capture_output=True).returncode != 0

    with start_cloud(tmp_path, node_count=1) as cloud:
        assert cloud.run_query("SELECT 1 AS n").table.to_pylist() == [{"n": 1}]


def test_aborted_upload_frees_its_space(tmp_path):
    with start_cloud(tmp_path) as cloud:
        client, location = cloud.create_client(), {"Bucket": "coldq", "Key": "aborted"}

        def count_block_files():
            directories = [node["data_directory"] for node in list_nodes(tmp_path) if node["role"] == "store"]
            return sum(len(names) for directory in directories for *_, names in os.walk(f"{directory}/blocks"))

        initial_count = count_block_files()
        location["UploadId"] = client.create_multipart_upload(**location)["UploadId"]
        client.upload_part(**location, PartNumber=1, Body=bytes(9 << 20))
        assert count_block_files() > initial_count

        client.abort_multipart_upload(**location)

        wait_until(lambda: count_block_files() == initial_count, "the part's blocks are deleted")


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [(["--profile", "standart"], "standart"), (["--", "missing-worker"], "cannot execute the worker")],
)
def test_failed_start_names_its_cause(tmp_path, arguments, expected_message):
    process = run_coldq("cloud", "up", "--directory", tmp_path, "--nodes", 1, *arguments, check=False)

    assert process.returncode != 0
    assert expected_message in process.stderr
    assert not (tmp_path / "env").exists()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nodes_and_workers_end_with_cloud_up(tmp_path, signal_number):
    command = [get_binary_path(), "cloud", "up", "--directory", tmp_path, "--profile", "zero-latency"]
    with start_server([*command, *WORKER_ARGUMENTS], tmp_path / "up.log", (tmp_path / "env").exists) as process:
        client = create_lambda_client(Cloud.from_env_file(tmp_path / "env").variables)
        send_event(client, start_marker=tmp_path / "start", wait_for_file=tmp_path / "never")
        wait_until(lambda: list_marker_pids(tmp_path / "start"), "the worker runs")
        pids = [node["pid"] for node in list_nodes(tmp_path)] + list_marker_pids(tmp_path / "start")

        process.send_signal(signal_number)

        assert process.wait(timeout=60) == (-signal.SIGKILL if signal_number == signal.SIGKILL else 0)
        wait_until(lambda: not any(map(get_process_state, pids)), "every process has exited")


@pytest.mark.parametrize("command_name", ["up", "join"])
def test_cloud_that_is_stopped_early_does_not_wait_for_an_inherited_child(tmp_path, command_name):
    """`join` never becomes ready, because the other hosts do not start."""
    hosts = [f"127.{Random().randrange(64, 128)}.{Random().randrange(256)}.{index}" for index in (1, 2, 3)]
    (tmp_path / "secret").write_text("a secret of more than 16 bytes")
    join_arguments = ["--secret-file", tmp_path / "secret", "--hosts", ",".join(hosts), "--host", hosts[0]]
    command = ["sh", "-c", 'sleep 600 & exec "$@"', "sh", get_binary_path(), "cloud", command_name]
    command += ["--directory", tmp_path, "--profile", "zero-latency"]
    command += ["--nodes", "3"] if command_name == "up" else join_arguments
    with subprocess.Popen(command, env=build_environment(), start_new_session=True) as process:
        try:
            wait_until(lambda: any(tmp_path.glob("logs/*.log")), "the first node starts", interval_seconds=0.001)

            process.terminate()

            assert process.wait(timeout=60) == 0
        finally:
            os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_public_endpoints_survive_the_loss_of_the_node_behind_them(tmp_path, signal_number):
    with start_scripted_cloud(tmp_path, node_count=3) as cloud:
        s3_client, lambda_client = (create_boto3_client(service, cloud.variables) for service in ("s3", "lambda"))
        s3_client.put_object(Bucket="coldq", Key="key", Body=b"value")
        invoke_worker(lambda_client)
        pids = [list_nodes(tmp_path, role)[0]["pid"] for role in ("store", "launcher")]

        for pid in pids:
            os.kill(pid, signal_number)

        assert s3_client.get_object(Bucket="coldq", Key="key")["Body"].read() == b"value"
        assert invoke_worker(lambda_client, value=1)["event"] == {"value": 1}
        assert [get_process_state(pid) for pid in pids] == [None if signal_number == signal.SIGKILL else "T"] * 2


def test_public_endpoint_refuses_connections_until_a_node_is_back(tmp_path):
    with start_scripted_cloud(tmp_path, node_count=1) as cloud:
        (node,) = list_nodes(tmp_path, "launcher")

        def read_status_error():
            return cloud.run_command("cloud", "status", check=False).stderr

        os.kill(node["pid"], signal.SIGKILL)

        wait_until(lambda: "is unreachable" in read_status_error(), "the endpoint refuses connections")
        with start_server(node["command"], tmp_path / "restart.log", lambda: not read_status_error()):
            assert invoke_worker(create_lambda_client(cloud.variables), value=1)["event"] == {"value": 1}


def test_machines_join_a_cluster_from_a_host_list(tmp_path):
    """Each loopback address stands for a machine."""
    network = f"127.{Random().randrange(1, 64)}.{Random().randrange(256)}"
    hosts, index_hosts = [f"{network}.{index}" for index in (1, 2, 3)], [f"{network}.{index}" for index in (3, 4, 5)]
    with socket.create_server((hosts[0], 0)) as reservation:
        base_port = 10_000 + reservation.getsockname()[1] % 20_000
    (tmp_path / "secret").write_text("a secret of more than 16 bytes\r\n")
    command = [get_binary_path(), "cloud", "join", "--secret-file", tmp_path / "secret", "--profile", "zero-latency"]
    command += ["--hosts", ",".join(hosts) + ",", "--index-hosts", ",".join(index_hosts), "--base-port", base_port]
    gateway_host = f"{network}.7"
    command += ["--gateway-hosts", gateway_host]
    machines = {host: ["--host", host] for host in [*hosts, *index_hosts, gateway_host]}
    machines["client"] = ["--bind-address", f"{network}.6"]

    with ExitStack() as stack:
        for name, arguments in machines.items():
            arguments = [*arguments, "--keep-paths-active", "--directory", tmp_path / name, *WORKER_ARGUMENTS]
            stack.enter_context(start_server([*command, *arguments], tmp_path / f"{name}.log", lambda: True))
        wait_until(lambda: all((tmp_path / name / "env").exists() for name in machines), "all are ready", 120)
        cloud, other_cloud = (Cloud.from_env_file(tmp_path / name / "env") for name in ("client", gateway_host))

        cloud.create_client().put_object(Bucket="coldq", Key="key", Body=b"value")

        assert other_cloud.create_client().get_object(Bucket="coldq", Key="key")["Body"].read() == b"value"
        for client in (create_lambda_client(cloud.variables), create_lambda_client(other_cloud.variables)):
            endpoints = {invoke_worker(client)["environment"]["AWS_ENDPOINT_URL_S3"] for _ in range(12)}
            assert endpoints == {f"http://{host}:{base_port + 1}" for host in hosts}
        assert [len(list_nodes(tmp_path / name)) for name in machines] == [2, 2, 3, 1, 1, 2, 0]


def test_conformance_command_measures_the_worker_limits(tmp_path):
    text = run_coldq("cloud", "profile", "zero-latency").stdout.replace("= 1769", "= 400").replace("= 2048", "= 40")
    (tmp_path / "profile.toml").write_text(text)
    arguments = ["--profile", tmp_path / "profile.toml", "--nodes", 1, "--sections", "launcher-worker-limits", "--json"]

    process = run_coldq("cloud", "conformance", *arguments, check=False)

    verdicts = {figure["name"]: figure["verdict"] for figure in map(json.loads, process.stdout.splitlines())}
    del verdicts["worker vCPUs"]  # Depends on the machine's load.
    assert list(verdicts.values()) == ["pass"] * 8, verdicts

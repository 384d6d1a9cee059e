"""The launcher's Invoke API, Runtime API and limits, as boto3 and a Python worker see them."""

import http.client
import json
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from botocore.exceptions import ClientError

from harness.cloud import create_boto3_client
from harness.launcher import (
    create_lambda_client,
    get_process_state,
    invoke_worker,
    list_marker_pids,
    list_nodes,
    list_records,
    send_event,
    start_scripted_cloud,
)
from harness.process import wait_until

MEGABYTE = 1 << 20


@pytest.fixture(scope="module")
def cloud(tmp_path_factory):
    with start_scripted_cloud(tmp_path_factory.mktemp("lambda"), memory_mb=128, temporary_disk_mb=16) as cloud:
        yield cloud


@pytest.fixture
def client(cloud):
    return create_lambda_client(cloud.variables)


def get_refusal(client, **parameters):
    with pytest.raises(ClientError) as error:
        client.invoke(**{"FunctionName": "coldq-worker-0", **parameters})
    return error.value.response["ResponseMetadata"]["HTTPStatusCode"], error.value.response["Error"]["Code"]


def test_each_invocation_gets_its_event_in_a_new_process_that_then_ends(client):
    reports = [invoke_worker(client, text=f"ünï {index}") for index in range(4)]

    assert [report["event"] for report in reports] == [{"text": f"ünï {index}"} for index in range(4)]
    assert len({report["pid"] for report in reports}) == 4
    wait_until(lambda: not any(get_process_state(report["pid"]) for report in reports), "the workers have exited")
    directories = [Path(report["environment"]["TMPDIR"]) for report in reports]
    wait_until(lambda: not any(path.exists() for path in directories), "the temporary directories are removed")


def test_worker_has_its_own_credentials_and_the_endpoints_of_its_machine(cloud, client):
    environments = [invoke_worker(client)["environment"] for _ in range(2)]
    machines = zip(list_nodes(cloud.directory, "store"), list_nodes(cloud.directory, "launcher"), strict=True)
    endpoint_pairs = [(store["endpoint"], launcher["endpoint"]) for store, launcher in machines]
    invocation_count = cloud.get_status()["worker_invocation_count"]

    assert len({environment["AWS_ACCESS_KEY_ID"] for environment in [*environments, cloud.variables]}) == 3
    for environment in environments:
        assert (environment["AWS_ENDPOINT_URL_S3"], environment["AWS_ENDPOINT_URL_LAMBDA"]) in endpoint_pairs
        assert environment["AWS_EC2_METADATA_DISABLED"] == "true"
        assert environment["AWS_LAMBDA_FUNCTION_NAME"] == "coldq-worker-0"
        assert "HOME" not in environment
        create_boto3_client("s3", environment).put_object(Bucket="coldq-scratch-63", Key="key", Body=b"")
        assert invoke_worker(create_lambda_client(environment), value=1)["event"] == {"value": 1}
    assert cloud.get_status()["worker_invocation_count"] == invocation_count + 2


def test_event_is_accepted_before_it_runs(client, tmp_path):
    send_event(client, wait_for_file=tmp_path / "release", end_marker=tmp_path / "end")
    (tmp_path / "release").touch()

    wait_until(lambda: len(list_marker_pids(tmp_path / "end")) == 1, "the event has run")


def test_arn_dry_run_and_empty_payload_are_accepted(client):
    response = client.invoke(FunctionName="arn:aws:lambda:us-east-1:000000000000:function:coldq-worker-15")

    assert json.load(response["Payload"])["event"] == {}
    assert (
        client.invoke(FunctionName="coldq-worker-0", InvocationType="DryRun", Qualifier="$LATEST")["StatusCode"] == 204
    )


def test_worker_failures_are_function_errors(client):
    assert invoke_worker(client, fail="the cause") == {"errorType": "RuntimeError", "errorMessage": "the cause"}
    assert "exit status: 3" in invoke_worker(client, exit_code=3)["errorMessage"]
    assert invoke_worker(client, padding_bytes=6 * MEGABYTE)["errorType"] == "Function.ResponseSizeTooLarge"


def test_worker_output_is_logged(cloud, client):
    invoke_worker(client, print="a line for the log\n")

    def read_logs():
        return "".join(path.read_text() for path in cloud.directory.glob("launcher-*/workers.log"))

    wait_until(lambda: "a line for the log" in read_logs(), "the output is logged")


def test_invalid_requests_are_refused(cloud, client):
    wrong_secret_client = create_lambda_client(cloud.variables, AWS_SECRET_ACCESS_KEY="wrong")
    loader_key_id = cloud.loader_variables["AWS_ACCESS_KEY_ID"]
    wrong_class_client = create_lambda_client(cloud.variables, AWS_ACCESS_KEY_ID=loader_key_id)
    unknown_key_client = create_lambda_client(cloud.variables, AWS_ACCESS_KEY_ID="UNKNOWN")
    invocation_count = cloud.get_status()["invocation_count"]

    assert get_refusal(wrong_secret_client) == (403, "InvalidSignatureException")
    assert get_refusal(wrong_class_client) == (403, "InvalidSignatureException")
    assert get_refusal(unknown_key_client) == (403, "UnrecognizedClientException")
    assert get_refusal(client, FunctionName="coldq-worker-16") == (404, "ResourceNotFoundException")
    assert get_refusal(client, Qualifier="7") == (404, "ResourceNotFoundException")
    assert get_refusal(client, Payload="{") == (400, "InvalidRequestContentException")
    assert get_refusal(client, InvocationType="Later") == (400, "InvalidParameterValueException")
    assert cloud.get_status()["invocation_count"] == invocation_count


def test_payload_changed_after_signing_is_refused(client):
    def replace_body(request, **_):
        request.body = b'{"a": 2}'

    client.meta.events.register("before-send.lambda.Invoke", replace_body)

    assert get_refusal(client, Payload='{"a": 1}') == (403, "InvalidSignatureException")


@pytest.mark.parametrize(("invocation_type", "limit"), [("Event", MEGABYTE), ("RequestResponse", 6 * MEGABYTE)])
def test_payload_limit_is_exact(client, invocation_type, limit):
    response = client.invoke(FunctionName="coldq-worker-0", InvocationType=invocation_type, Payload="{}".ljust(limit))

    assert "FunctionError" not in response
    refusal = get_refusal(client, InvocationType=invocation_type, Payload="{}".ljust(limit + 1))
    assert refusal == (413, "RequestTooLargeException")


@pytest.mark.parametrize(("content_length", "expected_status"), [(0, 403), (1 << 40, 413)])
def test_unsigned_or_huge_request_is_refused_without_a_body(cloud, content_length, expected_status):
    connection = http.client.HTTPConnection(urlsplit(cloud.variables["AWS_ENDPOINT_URL_LAMBDA"]).netloc, timeout=30)
    headers = {"Content-Length": str(content_length)}

    connection.request("POST", "/2015-03-31/functions/coldq-worker-0/invocations", headers=headers)

    assert connection.getresponse().status == expected_status


def test_peer_without_the_cluster_secret_is_disconnected(cloud):
    address = urlsplit(list_nodes(cloud.directory, "launcher")[0]["endpoint"])
    with socket.create_connection((address.hostname, address.port), timeout=30) as connection:
        stream = connection.makefile("rb")
        connection.sendall(b"\0CL\x03" + bytes(16))
        assert len(stream.read(48)) == 48, "the node's challenge"

        connection.sendall(bytes(32))

        assert stream.read() == b"", "an accepted peer would receive HTTP/2 settings"


def test_memory_and_descriptors_are_limited(client):
    assert invoke_worker(client, allocate_mb=64)["descriptor_limit"] == [1024, 1024]
    assert invoke_worker(client, allocate_mb=160)["errorType"] == "Runtime.OutOfMemory"


@pytest.mark.parametrize("is_unlinked", [False, True])
def test_temporary_disk_is_limited(client, is_unlinked):
    assert "errorType" not in invoke_worker(client, write_mb=12, is_unlinked=is_unlinked)
    assert "temporary disk" in invoke_worker(client, write_mb=20, is_unlinked=is_unlinked)["errorMessage"]


def test_several_threads_share_one_vcpu(client):
    assert invoke_worker(client, spin=[2, 3])["core_count"] < 1.3


def test_worker_is_killed_at_its_timeout(tmp_path):
    with start_scripted_cloud(tmp_path, node_count=1, timeout_seconds=1) as cloud:
        document = invoke_worker(create_lambda_client(cloud.variables), wait_for_file=tmp_path / "never")

        assert document["errorType"] == "Sandbox.Timedout"
        assert [record["exit_cause"] for record in list_records(cloud)] == ["timeout"]


def test_concurrency_limit_holds_across_nodes_and_postpones_events(tmp_path):
    with start_scripted_cloud(tmp_path, node_count=4, account_concurrency=5) as cloud, ThreadPoolExecutor(5) as pool:
        nodes = list_nodes(cloud.directory, "launcher")
        clients = [create_lambda_client(cloud.variables, AWS_ENDPOINT_URL_LAMBDA=node["endpoint"]) for node in nodes]
        event = {"start_marker": tmp_path / "start", "wait_for_file": tmp_path / "release"}
        calls = [pool.submit(invoke_worker, clients[0], **event) for _ in range(5)]
        try:
            wait_until(lambda: len(list_marker_pids(tmp_path / "start")) == 5, "five workers run")

            assert [get_refusal(client) for client in clients] == [(429, "TooManyRequestsException")] * 4
            send_event(clients[1], end_marker=tmp_path / "end")
            wait_until(lambda: cloud.get_status()["throttle_count"] >= 6, "the event has been postponed twice")
            assert list_marker_pids(tmp_path / "end") == []
        finally:
            (tmp_path / "release").touch()

        assert all("errorType" not in call.result() for call in calls)
        wait_until(lambda: list_marker_pids(tmp_path / "end"), "the postponed event has run")


def test_failing_event_runs_three_times(tmp_path):
    with start_scripted_cloud(tmp_path, failure_retry_seconds=[0.1, 0.2]) as cloud:
        send_event(create_lambda_client(cloud.variables), start_marker=tmp_path / "start", fail="always")

        wait_until(lambda: cloud.get_status()["discarded_event_count"] == 1, "the event is discarded")
        assert len(list_marker_pids(tmp_path / "start")) == 3


def test_injected_crash_is_a_function_error(tmp_path):
    with start_scripted_cloud(tmp_path, crash_probability=1, crash_window_seconds=0.2) as cloud:
        document = invoke_worker(create_lambda_client(cloud.variables), wait_for_file=tmp_path / "never")

        assert "SIGKILL" in document["errorMessage"]
        assert [record["is_crashed"] for record in list_records(cloud)] == [True]


def test_injected_duplicate_pause_and_slowness_are_applied_and_recorded(tmp_path):
    faults = {"duplicate_probability": 1, "duplicate_window_seconds": 0.1, "slow_probability": 1}
    faults |= {"pause_probability": 1, "pause_window_seconds": 0, "pause_min_seconds": 1, "pause_max_seconds": 1}
    with start_scripted_cloud(tmp_path, **faults) as cloud:
        report = invoke_worker(create_lambda_client(cloud.variables), spin=[1, 0.3])
        wait_until(lambda: sum(bool(record["exit_cause"]) for record in list_records(cloud)) == 2, "both have exited")
        records, status = list_records(cloud), cloud.get_status()

    assert report["core_count"] < 0.3
    assert sorted(record["is_duplicate"] for record in records) == [False, True]
    for record in records:
        assert (record["request_id"], record["is_paused"], record["is_slow"]) == (report["request_id"], True, True)
        assert record["exit_unix_ms"] - record["start_unix_ms"] >= 1000
        assert record["cpu_seconds"] >= 0.3
    assert (status["invocation_count"], status["execution_count"], status["pause_count"]) == (1, 2, 2)
    assert status["launcher_cost_dollars"] > 2 * 1769 / 1024 * 0.0000166667

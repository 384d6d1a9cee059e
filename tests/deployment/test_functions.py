"""Which functions a query invokes, and how it treats their environments and errors."""

from dataclasses import replace

import pyarrow as pa
import pytest

from harness.cloud import start_cloud
from harness.dataset import load_dataset, write_tables
from harness.launcher import create_lambda_client, list_records, write_profile
from harness.process import get_binary_path, run_coldq, wait_until
from harness.proxy import Response, create_lambda_error, start_proxy


@pytest.fixture
def reusing_cloud(tmp_path):
    """It runs one worker at a time, so that the number of environments does not depend on timing."""
    values = {"invoke_latency_ms": "0\nenvironment_idle_seconds = 600", "memory_mb": 256, "account_concurrency": 1}
    with start_cloud(tmp_path / "cloud", profile=write_profile(tmp_path, **values), node_count=1) as cloud:
        yield cloud


def run_until_idle(cloud, sql):
    """Returns the finished command, and the record of its first invocation."""
    earlier_ids = {record["request_id"] for record in list_records(cloud)}
    completed = cloud.run_command("query", sql, "--workers", 1, check=False)
    wait_until(lambda: all(record["exit_cause"] for record in list_records(cloud)), "no worker runs")
    records = [record for record in list_records(cloud) if record["request_id"] not in earlier_ids]
    return completed, min(records, key=lambda record: record["spawn_unix_ms"])


def test_consecutive_small_queries_use_one_warm_environment(reusing_cloud):
    runs = [run_until_idle(reusing_cloud, "SELECT count(*) AS n FROM range(10)") for _ in range(5)]
    assert {completed.stdout for completed, _ in runs} == {"n\n10\n"}
    assert len({record["pid"] for _, record in runs}) == 1


def test_worker_that_exhausted_its_memory_serves_the_next_event_without_exiting(reusing_cloud):
    failed, first_record = run_until_idle(
        reusing_cloud, "SELECT max(md5(repeat('x', 1000000 + id))) FROM range(9000) r(id)"
    )
    assert "Resources exhausted" in failed.stderr
    completed, second_record = run_until_idle(reusing_cloud, "SELECT count(*) AS n FROM range(10)")
    assert (completed.stdout, second_record["pid"]) == ("n\n10\n", first_record["pid"])
    assert second_record["exit_cause"] == "success"


@pytest.mark.parametrize("error_type", ["KMSAccessDeniedException", "InvalidZipFileException"])
def test_misconfigured_function_fails_the_query_before_its_timeout(cloud, error_type):
    with start_proxy(handler=lambda _: create_lambda_error(502, error_type)) as proxy:
        variables = {**cloud.variables, "AWS_ENDPOINT_URL_LAMBDA": proxy.url}
        stderr = run_coldq("query", "SELECT 1", variables=variables, check=False).stderr
    assert error_type in stderr and "timeout" not in stderr


def test_client_and_workers_invoke_only_the_functions_of_their_installation(tmp_path):
    with start_proxy() as proxy:
        command = ["/usr/bin/env", f"AWS_ENDPOINT_URL_LAMBDA={proxy.url}", get_binary_path(), "worker"]
        with start_cloud(tmp_path, node_count=1, arguments=["--", *command]) as cloud:
            client, installation_names = create_lambda_client(cloud.loader_variables), {}

            def invoke_default_function(request):
                name, _, index = request.path.split("/")[2].rsplit("-", 2)
                is_client = cloud.variables["AWS_ACCESS_KEY_ID"] in request.headers["authorization"]
                installation_names.setdefault("client" if is_client else "worker", set()).add(name)
                response = client.invoke(FunctionName=f"coldq-worker-{index}", Payload=request.body)
                return Response(200, response["Payload"].read())

            proxy.handler = invoke_default_function
            variables = {**cloud.variables, "AWS_ENDPOINT_URL_LAMBDA": proxy.url, "COLDQ_INSTALLATION": "next-2"}
            # The client invokes at most 99 of 100 workers itself.
            tables = write_tables(tmp_path / "tables", {"numbers": pa.table({"n": range(1000)})}, file_count=100)
            dataset = load_dataset(replace(cloud, variables=variables), tables)
            dataset.check_query("SELECT sum(n) FROM numbers", worker_count=100)

    assert installation_names == {"client": {"next-2"}, "worker": {"next-2"}}


@pytest.mark.parametrize("name", ["", "a/b", "a:function:b", "x" * 51])
def test_invalid_installation_name_is_refused(cloud, name):
    completed = run_coldq("query", "SELECT 1", variables={**cloud.variables, "COLDQ_INSTALLATION": name}, check=False)
    assert f"invalid COLDQ_INSTALLATION: `{name}`" in completed.stderr

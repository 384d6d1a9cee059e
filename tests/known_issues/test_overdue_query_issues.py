"""Known issue: the client reports a timeout only after storing it, which the template can deny."""

import subprocess

import pytest

from harness.objects import list_paths
from harness.process import build_environment, wait_until
from harness.proxy import create_s3_error
from tests.support.template_policies import start_account


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an analyst may not store this outcome")
def test_analyst_sees_the_timeout_of_a_query_on_the_writer_functions(tmp_path):
    """The client is killed, and no worker can store an outcome, so `result` waits until the deadline."""
    worker_requests = []

    def refuse_request(request, _):
        worker_requests.append(request)
        return create_s3_error(503, "SlowDown")

    with start_account(tmp_path) as account:
        account.intercept_requests("writer_function", refuse_request)
        writer = account.assume_role("writer", "bob", COLDQ_FUNCTIONS="writer")
        command = [writer.binary_path, "query", "SELECT 1", "--timeout=20s"]
        environment = build_environment(writer.variables)
        with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as client:
            query_id = client.stderr.readline().split()[1]
            wait_until(lambda: worker_requests and list_paths(account.cloud, "queries/"), "the query is launched")
            client.kill()
        message = account.assume_role("analyst").run_command("result", query_id, check=False).stderr
    if f"outcomes/{query_id}" in message and "AccessDenied" in message:
        pytest.fail(message)
    assert "timeout" in message

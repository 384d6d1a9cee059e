"""An analyst learns of a timeout that the template does not let it store."""

import csv
import subprocess

from harness.objects import list_paths
from harness.process import build_environment, wait_until
from harness.proxy import create_s3_error
from tests.support.template_policies import start_account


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
        analyst = account.assume_role("analyst")
        process = analyst.run_command("result", query_id, check=False)
        (entry,) = csv.DictReader(analyst.run_command("history").stdout.splitlines())
        account.assume_role("writer").run_command("gc")
        (final_entry,) = csv.DictReader(analyst.run_command("history").stdout.splitlines())
    assert process.returncode != 0 and "its timeout of 20s" in process.stderr and "AccessDenied" not in process.stderr
    assert entry["status"] == "unknown" and "its timeout of 20s" in entry["error"]
    assert final_entry["status"] == "timed out"

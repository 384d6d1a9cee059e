"""A write that keeps getting 507 fails with that error, and says whether it has changed anything."""

import itertools
import threading
import time
import uuid
from dataclasses import replace

import pytest

from harness.objects import list_paths
from harness.process import wait_until
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import create_s3_error, forward_request, start_proxy

ENDLESS_SQL = (
    "SELECT sum(levenshtein(repeat(range::VARCHAR, 200), repeat((7 * range)::VARCHAR, 200))) FROM range(10000000)"
)


def run_with_handler(cloud, handler, sql, timeout="60s"):
    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], handler) as proxy:
        cloud = replace(cloud, variables={**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        return cloud.run_command("query", sql, f"--timeout={timeout}", check=False)


def refuse_puts(request):
    return create_s3_error(507, "InsufficientStorage") if request.method == "PUT" else forward_request(request)


@pytest.fixture
def view_cloud(cloud):
    cloud = cloud.with_catalog(f"catalogs/{uuid.uuid4().hex}")
    cloud.run_command("query", "CREATE VIEW first_view AS SELECT 1")
    return cloud


def test_commit_to_a_full_store_has_a_known_outcome(view_cloud):
    process = run_with_handler(view_cloud, refuse_puts, "CREATE VIEW second_view AS SELECT 1")

    assert process.returncode != 0 and "unknown" not in process.stderr
    assert "could not be committed" in process.stderr and "add disk space" in process.stderr
    assert view_cloud.run_command("query", "FROM second_view", check=False).returncode != 0


@pytest.mark.parametrize(("first_status", "is_committed"), [(507, True), (500, False)])
def test_first_response_decides_the_report_of_a_commit(view_cloud, first_status, is_committed):
    """A single 507 is repeated. After a 500, no 507 shows that the first PUT will not take effect."""
    responses = [create_s3_error(first_status, "InsufficientStorage" if is_committed else "InternalError")]

    def fail_first_put(request):
        if request.method == "PUT" and responses:
            return responses.pop()
        return forward_request(request) if is_committed else refuse_puts(request)

    process = run_with_handler(view_cloud, fail_first_put, "CREATE VIEW second_view AS SELECT 1")

    assert (process.returncode == 0, "unknown" in process.stderr) == (is_committed, not is_committed), process.stderr


@pytest.mark.parametrize("destination", ["file.parquet'", "' (FORMAT parquet)"])
@pytest.mark.parametrize("refused_parameter", ["", "uploadId="])
def test_copy_to_a_full_store_names_the_disk(cloud, destination, refused_parameter):
    prefix = f"full-exports/{uuid.uuid4().hex}/"

    def refuse_destination(request):
        is_refused = (
            request.method in ("PUT", "POST") and prefix in request.path and refused_parameter in request.target
        )
        return create_s3_error(507, "InsufficientStorage") if is_refused else forward_request(request)

    sql = f"COPY (SELECT 1 AS n) TO 's3://{cloud.bucket}/{prefix}{destination}"
    process = run_with_handler(cloud, refuse_destination, sql)

    assert process.returncode != 0 and "add disk space" in process.stderr and "unknown" not in process.stderr
    assert not list_paths(cloud, prefix)


def test_delayed_commit_survives_a_single_507(view_cloud):
    """The limit of 10 s starts with the first 507, and not with the first attempt."""
    put_times, full_responses = [], [create_s3_error(507, "InsufficientStorage")]

    def delay_commit(request):
        if request.method != "PUT" or "/versions/" not in request.path or not full_responses:
            return forward_request(request)
        put_times.append(time.monotonic())
        return create_s3_error(500, "InternalError") if put_times[-1] - put_times[0] < 11 else full_responses.pop()

    process = run_with_handler(view_cloud, delay_commit, "CREATE VIEW second_view AS SELECT 1")

    assert process.returncode == 0 and not full_responses, process.stderr


class DelayedShortage:
    """Answers the selected requests with 500 for 11 s, which is above the limit for 507s, and then with 507 for 2 s."""

    def __init__(self, is_selected):
        self.is_selected, self.first_time, self.first_full_time = is_selected, None, None

    def __call__(self, request):
        if not self.is_selected(request):
            return forward_request(request)
        now = time.monotonic()
        self.first_time = self.first_time or now
        if now - self.first_time < 11:
            return create_s3_error(500, "InternalError")
        self.first_full_time = self.first_full_time or now
        is_full = now - self.first_full_time < 2
        return create_s3_error(507, "InsufficientStorage") if is_full else forward_request(request)


@pytest.mark.parametrize(("status", "code"), [(500, "InternalError"), (503, "SlowDown")])
def test_time_between_two_507s_does_not_end_a_commit(view_cloud, status, code):
    put_times, full_times = [], []

    def delay_commit(request):
        if request.method != "PUT" or "/versions/" not in request.path or len(full_times) >= 2:
            return forward_request(request)
        put_times.append(time.monotonic())
        if full_times and put_times[-1] - put_times[0] < 11:
            return create_s3_error(status, code)
        full_times.append(put_times[-1])
        return create_s3_error(507, "InsufficientStorage")

    process = run_with_handler(view_cloud, delay_commit, "CREATE VIEW second_view AS SELECT 1")

    assert process.returncode == 0 and len(full_times) >= 2, process.stderr


@pytest.mark.parametrize("delayed_parameter", ["uploads", "uploadId="])
def test_delayed_copy_survives_a_short_shortage(cloud, delayed_parameter):
    key = f"full-exports/{uuid.uuid4().hex}/file.parquet"
    handler = DelayedShortage(
        lambda request: (
            request.method == "POST" and key in request.path and delayed_parameter in request.target.partition("?")[2]
        )
    )

    process = run_with_handler(cloud, handler, f"COPY (SELECT 1 AS n) TO 's3://{cloud.bucket}/{key}'")

    assert process.returncode == 0 and handler.first_full_time, process.stderr
    assert cloud.run_command("query", f"SELECT n + 41 FROM 's3://{cloud.bucket}/{key}'").stdout.count("42") == 1


def test_delayed_query_survives_a_short_shortage(tmp_path):
    handler = DelayedShortage(lambda request: request.method == "PUT" and ".commit." in request.path)
    with start_proxied_cloud(tmp_path) as proxied:
        cloud = proxied.cloud
        for name in "ab":
            cloud.run_command("query", f"COPY (FROM range(1000)) TO 's3://{cloud.bucket}/numbers/{name}.parquet'")
        cloud.run_command("table", "add", "numbers", f"s3://{cloud.bucket}/numbers/")
        proxied.worker_proxy.handler = handler
        sql = "SELECT sum(range) FROM numbers"

        process = cloud.run_command("query", sql, "--workers", 2, "--timeout=120s", check=False)

    assert "999000" in process.stdout and handler.first_full_time, process.stderr


def test_refused_commit_has_a_known_outcome_at_its_deadline(view_cloud):
    refused_paths = []

    def refuse_commit(request):
        if request.method == "PUT" and "/versions/" in request.path:
            refused_paths.append(request.path)
            return create_s3_error(507, "InsufficientStorage")
        return create_s3_error(503, "SlowDown") if refused_paths else forward_request(request)

    process = run_with_handler(view_cloud, refuse_commit, "CREATE VIEW second_view AS SELECT 1", "10s")

    assert process.returncode != 0 and refused_paths and "unknown" not in process.stderr, process.stderr
    assert "could not be committed" in process.stderr and "add disk space" in process.stderr


def test_commit_with_a_put_in_flight_after_a_507_is_unknown_at_its_deadline(view_cloud):
    responses, held_requests, has_ended = [create_s3_error(507, "InsufficientStorage")], [], threading.Event()

    def hold_commit(request):
        if request.method != "PUT" or "/versions/" not in request.path:
            return forward_request(request)
        if responses:
            return responses.pop()
        held_requests.append(request)
        has_ended.wait()
        return None

    process = run_with_handler(view_cloud, hold_commit, "CREATE VIEW second_view AS SELECT 1", "7s")
    has_ended.set()

    assert "unknown" in process.stderr
    assert forward_request(held_requests[0]).status == 200
    view_cloud.run_command("query", "FROM second_view")


class UnansweredOutcome:
    """Answers the first PUT of an outcome with 500, and the later ones with `status` and `code`."""

    def __init__(self, status=507, code="InsufficientStorage"):
        self.status, self.code, self.failed_requests = status, code, []

    def __call__(self, request):
        if not is_outcome_put(request):
            return forward_request(request)
        self.failed_requests.append(request)
        is_first = self.failed_requests[0] is request
        return create_s3_error(500, "InternalError") if is_first else create_s3_error(self.status, self.code)


def is_outcome_put(request):
    return request.method == "PUT" and "/outcomes/" in request.path


@pytest.mark.parametrize(
    ("status", "code", "expected_cause"),
    [
        (507, "InsufficientStorage", "run `coldq gc`"),
        (400, "ExpiredToken", "ExpiredToken"),
        (403, "AccessDenied", "403"),
    ],
)
def test_cancellation_is_unknown_if_a_refusal_follows_an_unanswered_put(tmp_path, status, code, expected_cause):
    with start_proxied_cloud(tmp_path) as proxied:
        cloud = proxied.cloud
        query_id = cloud.run_command("query", ENDLESS_SQL, "--workers", 1, "--timeout=120s", "--detach").stdout.strip()
        proxied.client_proxy.handler = handler = UnansweredOutcome(status, code)

        process = cloud.run_command("cancel", query_id, check=False)

        assert forward_request(handler.failed_requests[0]).status == 200
        assert "cancelled" in cloud.run_command("result", query_id, check=False).stderr
    assert process.returncode != 0 and "unknown" in process.stderr and expected_cause in process.stderr, process.stderr


def test_gc_deletes_scratch_if_507s_follow_an_unanswered_put(tmp_path):
    def refuse_outcomes(request):
        return refuse_puts(request) if is_outcome_put(request) else forward_request(request)

    with start_proxied_cloud(tmp_path) as proxied:
        cloud, proxied.worker_proxy.handler = proxied.cloud, refuse_outcomes
        cloud.run_command("query", ENDLESS_SQL, "--workers", 1, "--timeout=10s", "--detach")
        deadline = time.monotonic() + 10
        wait_until(cloud.list_scratch_keys, "the query has scratch")
        wait_until(lambda: time.monotonic() > deadline + 2, "the query is overdue")
        wait_until(lambda: cloud.get_status()["running_worker_count"] == 0, "the workers have exited")
        proxied.client_proxy.handler = handler = UnansweredOutcome()

        process = cloud.run_command("gc", check=False)

        assert len(handler.failed_requests) > 1 and cloud.list_scratch_keys() == [], process.stderr


def test_write_to_a_full_store_with_500s_fails_before_its_timeout(view_cloud):
    put_numbers = itertools.count(1)

    def fail_puts(request):
        is_500 = request.method == "PUT" and next(put_numbers) % 3 == 0
        return create_s3_error(500, "InternalError") if is_500 else refuse_puts(request)

    process = run_with_handler(view_cloud, fail_puts, "CREATE TABLE t AS SELECT 1 AS n", "100s")

    assert process.returncode != 0 and "add disk space" in process.stderr and "unknown" not in process.stderr
    assert view_cloud.run_command("query", "FROM t", check=False).returncode != 0

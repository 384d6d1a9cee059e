"""A statement is committed, not committed or explicitly unknown, as its client and the history both report."""

import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pyarrow as pa
import pytest

from harness.process import build_environment, get_binary_path, wait_until
from harness.proxied_command import run_proxied_command
from harness.proxy import Response, create_s3_error, forward_request, start_proxy

INSERT = "INSERT INTO t FROM range(1, 4)"
WRITES = [INSERT, "CREATE TABLE u AS FROM t", "COPY t TO 's3://coldq/exports/never'", "CREATE VIEW v AS FROM t"]
# Long enough for a process to handle a signal.
SIGNAL_SECONDS = 0.5


@pytest.fixture
def catalog(cloud, tmp_path):
    """A catalog whose version 1 has the table `t` with one row."""
    cloud = cloud.with_catalog(tmp_path.name)
    cloud.run_command("query", "CREATE TABLE t AS SELECT 0::BIGINT AS id")
    return cloud


def is_put(request, path_part):
    return request.method == "PUT" and path_part in request.path


def count_rows(cloud):
    return int(cloud.run_command("query", "SELECT count(*) FROM t").stdout.split()[1])


def find_history_entry(cloud, process):
    query_id = re.findall(r"^query (\w+)", process.stderr, re.MULTILINE)[-1]
    entries = json.loads(cloud.run_command("history", "--format", "json").stdout)
    return next(entry for entry in entries if entry["query_id"] == query_id)


def create_outage_handler(path_part, outage_seconds):
    """Stores the first PUT of `path_part`, and from then on closes all connections for `outage_seconds`."""
    start_times = []

    def handle_request(request, _):
        if start_times and time.monotonic() < start_times[0] + outage_seconds:
            return None
        if is_put(request, path_part) and not start_times:
            start_times.append(time.monotonic())
            forward_request(request)
            return None
        return forward_request(request)

    return handle_request


def create_action_handler(path_part, run_action):
    """Holds the PUTs of `path_part` until `run_action(process)` has run once."""
    lock, actions = threading.Lock(), [run_action]

    def handle_request(request, process):
        if is_put(request, path_part):
            with lock:
                while actions:
                    actions.pop()(process)
        return forward_request(request)

    return handle_request


def interrupt_process(process):
    process.send_signal(signal.SIGINT)
    time.sleep(SIGNAL_SECONDS)


def test_commit_is_resolved_after_a_lost_response_and_a_failed_read(catalog):
    paths = []

    def handle_request(request, _):
        if "/catalog/versions/" in request.path and (paths or request.method == "PUT"):
            paths.append(request.path)
            if len(paths) == 1:
                forward_request(request)
                return None
            if request.method == "GET" and len(paths) == 2:
                return create_s3_error(403, "ExpiredToken")
        return forward_request(request)

    process = run_proxied_command(catalog, handle_request, "query", INSERT)
    assert (process.returncode, process.stdout, count_rows(catalog)) == (0, "2\n", 4)
    entry = find_history_entry(catalog, process)
    assert (entry["status"], entry["row_count"], entry["committed_version"]) == ("succeeded", 3, 2)


def test_optimize_reports_its_commit_without_reading_the_catalog_again(catalog):
    is_committed = threading.Event()

    def handle_request(request, _):
        if is_committed.is_set() and request.method == "GET" and "catalog" in request.path:
            return create_s3_error(403, "ExpiredToken")
        if is_put(request, "/catalog/versions/"):
            is_committed.set()
        return forward_request(request)

    arguments = ["table", "optimize", "t", "--sort-by", "id"]
    process = run_proxied_command(catalog, handle_request, *arguments)
    assert (process.returncode, process.stdout) == (0, "2\n"), process.stderr
    assert catalog.run_command(*arguments).stdout == "2\n"


def test_unconfirmed_commit_is_unknown_and_keeps_its_files(catalog):
    handler = create_outage_handler("/catalog/versions/", 1000)
    process = run_proxied_command(catalog, handler, "query", "--timeout", 8, INSERT)
    assert process.returncode == 1 and re.search("outcome is unknown.*dataset version 2", process.stderr)
    assert catalog.run_command("query", "SELECT sum(id) FROM t").stdout.split()[1] == "6"
    assert find_history_entry(catalog, process)["status"] in ("unknown", "running")
    query_id = find_history_entry(catalog, process)["query_id"]
    assert "unknown" in catalog.run_command("result", query_id, check=False).stderr
    assert find_history_entry(catalog, process)["status"] == "unknown"


@pytest.mark.parametrize("sql", WRITES)
def test_write_obeys_its_timeout_under_throttling(catalog, sql):
    process = run_proxied_command(catalog, lambda *_: create_s3_error(503, "SlowDown"), "query", "--timeout", 1, sql)
    assert process.returncode == 1 and "timeout of 1s" in process.stderr


@pytest.mark.parametrize("sql", WRITES)
def test_write_obeys_an_interruption_under_throttling(catalog, sql):
    first_request = threading.Semaphore()

    def handle_request(_, process):
        if first_request.acquire(blocking=False):
            process.send_signal(signal.SIGINT)
        return create_s3_error(503, "SlowDown")

    assert run_proxied_command(catalog, handle_request, "query", "--timeout", "1h", sql).returncode == 130


def test_timeout_counts_from_the_start_of_the_statement(catalog):
    start_times = []

    def handle_request(request, _):
        start_times.append(time.time())
        time.sleep(max(0, start_times[0] + 1 - time.time()))
        return forward_request(request)

    process = run_proxied_command(catalog, handle_request, "query", "--timeout", 30, INSERT)
    key = f"{catalog.variables['COLDQ_URL'].split('/')[3]}/queries/{find_history_entry(catalog, process)['query_id']}"
    record = json.load(catalog.create_client().get_object(Bucket=catalog.bucket, Key=key)["Body"])["content"]["record"]
    assert record["deadline_unix_ms"] / 1000 <= start_times[0] + 30.1


def test_interruption_before_the_commit_stores_nothing(catalog):
    first_request = threading.Semaphore()

    def handle_request(request, process):
        if is_put(request, "write.json"):
            if first_request.acquire(blocking=False):
                interrupt_process(process)
            return None
        return forward_request(request)

    process = run_proxied_command(catalog, handle_request, "query", INSERT)
    assert (process.returncode, count_rows(catalog)) == (130, 1)
    assert find_history_entry(catalog, process)["status"] == "cancelled"


@pytest.mark.parametrize("command", ["query", "shell"])
def test_interruption_during_a_commit_reports_it_and_stops_the_script(catalog, command):
    handler = create_action_handler("/catalog/versions/", interrupt_process)
    process = run_proxied_command(catalog, handler, command, stdin_text=f"{INSERT};\nDROP TABLE t;\n")
    assert process.returncode == 130 and process.stderr.count("dataset version 2") == 1
    assert count_rows(catalog) == 4


def test_history_and_result_show_a_failed_commit(catalog):
    def replace_table(_):
        catalog.run_command("query", "CREATE OR REPLACE TABLE t AS FROM t")

    process = run_proxied_command(catalog, create_action_handler("write.json", replace_table), "query", INSERT)
    entry = find_history_entry(catalog, process)
    assert (process.returncode, entry["status"], entry["row_count"]) == (1, "failed", None)
    assert "nothing was committed" in entry["error"]
    assert "nothing was committed" in catalog.run_command("result", entry["query_id"], check=False).stderr


def test_insert_fails_if_its_table_is_removed_and_added_again(load_tables):
    cloud = load_tables(t=pa.table({"id": [0]})).cloud
    url = cloud.run_command("table", "list").stdout.splitlines()[0].split("\t")[-1]

    def add_again(_):
        cloud.run_command("table", "remove", "t")
        cloud.add_tables({"t": url})

    process = run_proxied_command(cloud, create_action_handler("write.json", add_again), "query", INSERT)
    assert (process.returncode, count_rows(cloud)) == (1, 1)


def test_commit_fails_if_the_store_does_not_list_the_latest_version(catalog):
    def handle_request(request, _):
        if request.method == "GET" and "versions%2F" in request.target:
            return Response(200, re.sub(b"<Contents>.*</Contents>", b"", forward_request(request).body))
        return forward_request(request)

    process = run_proxied_command(catalog, handle_request, "query", "--timeout", "1h", "CREATE VIEW v AS SELECT 1")
    assert process.returncode == 1 and "does not list it" in process.stderr


def test_new_catalog_with_a_doubled_slash_is_refused(cloud, tmp_path):
    process = cloud.with_catalog(f"/{tmp_path.name}").run_command("query", "CREATE VIEW v AS SELECT 1", check=False)
    assert process.returncode == 1 and "doubled slash" in process.stderr


def test_failed_text_reports_its_earlier_commit(catalog):
    process = catalog.run_command("query", f"{INSERT}; INSERT INTO t VALUES ('x')", check=False)
    assert process.returncode == 1 and "dataset version 2" in process.stderr


def run_with_stdout(cloud, stdout, *arguments):
    command, environment = [get_binary_path(), *arguments], build_environment(cloud.variables)
    return subprocess.run(command, env=environment, stdout=stdout, stderr=subprocess.PIPE, text=True)


@pytest.fixture
def closed_pipe():
    reader, writer = os.pipe()
    os.close(reader)
    yield writer
    os.close(writer)


def test_committed_write_succeeds_with_a_full_stdout(catalog):
    with Path("/dev/full").open("w") as stdout:
        process = run_with_stdout(catalog, stdout, "query", INSERT)
    assert (process.returncode, count_rows(catalog)) == (0, 4) and "dataset version 2" in process.stderr


def test_error_escapes_control_characters(catalog):
    process = catalog.run_command("query", "SELECT (chr(27) || ']0;x' || chr(7) || id)::INT FROM t", check=False)
    assert r"\u{1b}]0;x\u{7}" in process.stderr and "\x1b" not in process.stderr


def test_closed_stdout_is_no_panic(catalog, closed_pipe):
    query_id = catalog.run_command("query", "--detach", "FROM t").stdout.strip()
    for arguments in (["result", query_id, "--urls"], ["table", "list"], ["query", "--dry-run", "FROM t"]):
        assert run_with_stdout(catalog, closed_pipe, *arguments).returncode == 0, arguments


def run_python(cloud, package_path, handler, script, argument):
    """Returns stderr."""
    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], lambda request: handler(request, process)) as proxy:
        variables = {**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url, "PYTHONPATH": str(package_path)}
        command = ["env", "--default-signal", sys.executable, "-c", f"import coldq, sys; {script}", argument]
        process = subprocess.Popen(command, env=build_environment(variables), stderr=subprocess.PIPE, text=True)
        return process.communicate(timeout=100)[1]


@pytest.mark.parametrize(("path_part", "row_count"), [("write.json", 1), ("/catalog/versions/", 4)])
def test_keyboard_interrupt_stores_nothing_or_names_the_commit(catalog, package_path, path_part, row_count):
    handler = create_action_handler(path_part, interrupt_process)
    stderr = run_python(catalog, package_path, handler, "coldq.connect().sql(sys.argv[1])", INSERT)
    assert "KeyboardInterrupt" in stderr and count_rows(catalog) == row_count
    assert bool(re.search("committed before this exception.*dataset version 2", stderr)) == (row_count == 4)


def test_submission_outlasts_an_outage(catalog):
    # A client gives any other request 15 s.
    process = run_proxied_command(catalog, create_outage_handler("/queries/", 18), "query", "FROM t")
    assert (process.returncode, process.stdout) == (0, "id\n0\n")


def test_result_without_a_record_is_not_delivered(catalog):
    def handle_request(request, _):
        return None if is_put(request, "/queries/") else forward_request(request)

    process = run_proxied_command(catalog, handle_request, "query", "--timeout", 4, "FROM t")
    assert (process.returncode, process.stdout) == (1, "")


def run_with_suspended_commit(cloud, *arguments):
    """Returns the process, and whether SIGSTOP was sent before the client stops waiting, 0.1 s before its deadline."""

    def handle_request(request, process):
        if is_put(request, "/queries/"):
            deadlines.append(int(re.search(rb'"deadline_unix_ms":(\d+)', request.body)[1]) / 1000)
        if is_put(request, "/outcomes/") and first_commit.acquire(blocking=False):
            process.send_signal(signal.SIGSTOP)
            stop_times.append(time.time())
            time.sleep(3)
            process.send_signal(signal.SIGCONT)
            time.sleep(SIGNAL_SECONDS)
        return forward_request(request)

    def hide_outcome(request, process):
        is_poll = request.method == "GET" and "/outcomes/" in request.path and "range" in request.headers
        return create_s3_error(404, "NoSuchKey") if is_poll else handle_request(request, process)

    def withhold_response(request):
        # A coordinator may commit the timeout first. The client would then take it from the response, and send no PUT.
        forward_request(request)
        has_exited.wait()

    first_commit, has_exited, deadlines, stop_times = threading.Semaphore(), threading.Event(), [], []
    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_LAMBDA"], withhold_response) as launcher_proxy:
        client = replace(cloud, variables={**cloud.variables, "AWS_ENDPOINT_URL_LAMBDA": launcher_proxy.url})
        try:
            process = run_proxied_command(client, hide_outcome, "query", "--timeout", 4, *arguments)
        finally:
            has_exited.set()
    assert process.returncode == 1 and "timeout" in process.stderr, process.stderr
    # A delayed proxy may handle the commit only after the client has exited.
    assert stop_times or "committing that failed: no response" in process.stderr, process.stderr
    return process, bool(stop_times) and stop_times[0] < deadlines[0] - 0.1


def test_client_that_resumes_after_its_deadline_reports_the_stored_outcome(tables, endless_sql, width_arguments):
    # A proxy that gets no CPU for 0.9 s injects a stalled store instead of a suspension, and "unknown" is then right.
    # The first run with the intended fault decides, whatever its result.
    runs = (run_with_suspended_commit(tables, endless_sql, *width_arguments) for _ in range(10))
    process = next((process for process, is_suspended in runs if is_suspended), None)
    assert process is not None, "no SIGSTOP was sent during the client's commit"
    assert "timeout of 4s" in process.stderr and "unknown" not in process.stderr


def test_interruption_cancels_a_query_that_is_not_detached_yet(tables, endless_sql):
    handler = create_action_handler("/queries/", interrupt_process)
    process = run_proxied_command(tables, handler, "query", "--detach", f"{endless_sql} -- detaching")
    assert (process.returncode, process.stdout) == (130, "")
    entries = json.loads(tables.run_command("history", "--format", "json").stdout)
    assert [entry["status"] for entry in entries if "-- detaching" in entry["sql"]] == ["cancelled"]


def test_keyboard_interrupt_cancels_a_submission(tables, package_path, endless_sql):
    handler = create_action_handler("/queries/", interrupt_process)
    script = "coldq.connect().submit_query(sys.argv[1])"
    assert "KeyboardInterrupt" in run_python(tables, package_path, handler, script, f"{endless_sql} -- submitted")
    entries = json.loads(tables.run_command("history", "--format", "json").stdout)
    assert [entry["status"] for entry in entries if "-- submitted" in entry["sql"]] == ["cancelled"]


@pytest.mark.parametrize("function", ["levenshtein", "jaro_similarity", "jaro_winkler_similarity"])
def test_planning_stops_after_its_timeout(coldq, connection, function):
    def count_planning_threads():
        with suppress(OSError):
            return [path.read_text() for path in Path("/proc/self/task").glob("*/comm")].count("planning\n")

    with pytest.raises(coldq.OperationalError, match="planning did not finish"):
        connection.sql(f"SELECT {function}(repeat('a', 2000000), repeat('b', 2000000))", timeout=2)
    wait_until(lambda: count_planning_threads() == 0, "the planning thread has ended")

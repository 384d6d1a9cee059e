"""What a write reports, and whether it succeeds, when something happens just before its commit."""

import json
import signal
import threading

import pytest

from harness.proxied_command import run_proxied_command
from harness.proxy import create_s3_error, forward_request
from tests.support.optimized_tables import Table

VIEW_SQL = "CREATE MATERIALIZED VIEW v PARTITION BY day AS SELECT day, sum(id) AS total FROM t GROUP BY day"


@pytest.fixture
def table(cloud):
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[1, 2])
    table.add_files()
    return table


def run_with_commit_actions(table, sql, actions):
    """Calls `actions[N]` with the process, once, before the statement's PUT of version N is forwarded."""
    lock = threading.Lock()

    def handle_request(request, process):
        name = request.path.rpartition("/catalog/versions/")[2]
        if request.method == "PUT" and name.isdigit():
            with lock:
                actions.pop(2**64 - 1 - int(name), lambda process: None)(process)
        return forward_request(request)

    process = run_proxied_command(table.cloud, handle_request, "query", sql)
    assert not actions, process.stderr
    return process


def read_deletions(table):
    entries = json.loads(table.cloud.run_command("history", "--format=json").stdout)
    return [entry for entry in entries[::-1] if "DELETE" in entry["sql"]]


def test_deletion_that_runs_again_is_never_reported_as_failed(table):
    def check_first_run(process):
        first_run, _ = read_deletions(table)
        reports.extend(
            [first_run["status"], table.cloud.run_command("cancel", first_run["query_id"], check=False).stderr]
        )

    reports, actions = [], {2: lambda process: table.run_sql("INSERT INTO t VALUES (3, 1)"), 3: check_first_run}
    process = run_with_commit_actions(table, "DELETE FROM t WHERE id = 1", actions)

    assert process.returncode == 0 and table.read_rows() == ["2,1", "3,1"]
    assert reports[0] == "running" and "not yet reported" in reports[1]
    runs = read_deletions(table)
    assert [(run["status"], run["committed_version"]) for run in runs] == [("succeeded", 3)] * 2
    assert "deleted 1 row" in table.cloud.run_command("result", runs[0]["query_id"]).stderr


def test_deletion_whose_next_run_cannot_be_planned_reports_that(table):
    actions = {2: lambda process: table.cloud.run_command("table", "remove", "t")}
    assert run_with_commit_actions(table, "DELETE FROM t WHERE id = 1", actions).returncode == 1
    assert [run["status"] for run in read_deletions(table)] == ["failed"]


def test_interrupted_refresh_names_the_version_that_it_has_committed(table):
    table.run_sql(VIEW_SQL)
    is_committed, is_ended = threading.Event(), threading.Event()

    def interrupt_next_step(request, process):
        if request.method == "PUT" and request.path.endswith(".commit"):
            is_committed.set()
        elif is_committed.is_set() and "list-type" in request.target and not is_ended.is_set():
            is_ended.set()
            process.send_signal(signal.SIGINT)
        return None if is_ended.is_set() else forward_request(request)

    process = run_proxied_command(table.cloud, interrupt_next_step, "query", "REFRESH MATERIALIZED VIEW v")

    assert process.returncode == 130 and "has committed dataset version 3" in process.stderr
    assert "changed anything" not in process.stderr


def test_failed_refresh_names_the_version_that_it_has_committed(table):
    table.run_sql(VIEW_SQL)
    is_committed = threading.Event()

    def deny_next_step(request, process):
        if request.method == "PUT" and request.path.endswith(".commit"):
            is_committed.set()
        is_denied = is_committed.is_set() and "list-type" in request.target
        return create_s3_error(403, "AccessDenied") if is_denied else forward_request(request)

    process = run_proxied_command(table.cloud, deny_next_step, "query", "REFRESH MATERIALIZED VIEW v")

    assert process.returncode == 1 and "has committed dataset version 3" in process.stderr


@pytest.mark.parametrize("insertion", ["VALUES (3, 1)", "BY NAME SELECT 1 AS day, 3 AS id"])
def test_insertion_runs_again_after_a_refresh_that_widens_a_column(table, insertion):
    table.put_file("day=2/a.parquet", venue=["X"], id=[0.5])
    process = run_with_commit_actions(table, f"INSERT INTO t {insertion}", {2: lambda process: table.refresh_files()})
    assert process.returncode == 0, process.stderr
    assert table.run_sql("SELECT id, day, venue FROM t ORDER BY id") == ["0.5,2,X", "1.0,1,", "2.0,1,", "3.0,1,"]
    entries = json.loads(table.cloud.run_command("history", "--format", "json").stdout)
    reports = [(entry["status"], entry["committed_version"]) for entry in entries if "INSERT" in entry["sql"]]
    assert reports == [("succeeded", 3)] * 2


def test_insertion_succeeds_beside_a_refresh_that_adds_a_column(table):
    table.put_file("day=2/a.parquet", venue=["X"], id=[4])
    process = run_with_commit_actions(table, "INSERT INTO t VALUES (3, 1)", {2: lambda process: table.refresh_files()})
    assert process.returncode == 0, process.stderr
    for _ in range(2):
        assert table.run_sql("SELECT id, day, venue FROM t ORDER BY id") == ["1,1,", "2,1,", "3,1,", "4,2,X"]
        table.refresh_files()

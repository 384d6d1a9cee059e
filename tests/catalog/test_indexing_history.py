"""The history and the exit status of `table add`, `refresh` and `remove` say whether they have committed."""

import json
import signal
from threading import Semaphore

import pytest

from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.optimized_tables import Table


@pytest.fixture
def table(cloud):
    table = Table(cloud)
    table.put_file("a.parquet", id=[1])
    table.add_files()
    return table


def read_history(table):
    entries = json.loads(table.cloud.run_command("history", "--format", "json").stdout)
    return [(entry["status"], entry["committed_version"], entry["row_count"]) for entry in entries]


def test_table_add_with_a_schema_conflict_is_listed_as_failed(table):
    table.put_file("b.parquet", id=["x"])
    assert table.add_files(check=False).returncode == 1
    assert read_history(table) == [("failed", None, None), ("succeeded", 1, 1)]


@pytest.mark.parametrize("arguments", [["refresh"], ["remove", "t"]])
def test_command_that_is_interrupted_during_its_commit_prints_its_version(table, arguments):
    def interrupt_commit(request, process):
        if request.method == "PUT" and "/catalog/versions/" in request.path and first_commit.acquire(blocking=False):
            response = forward_request(request)
            process.send_signal(signal.SIGINT)
            return response
        return forward_request(request)

    first_commit = Semaphore()
    process = run_proxied_command(table.cloud, interrupt_commit, "table", *arguments)
    assert process.stdout == "2\n" or "outcome is unknown" in process.stderr, process.stderr


def test_refresh_that_is_interrupted_before_its_commit_says_so(table):
    def interrupt_listing(request, process):
        if table.prefix.partition("/")[2] not in request.target:
            return forward_request(request)
        if first_listing.acquire(blocking=False):
            process.send_signal(signal.SIGINT)
        return None

    first_listing = Semaphore()
    process = run_proxied_command(table.cloud, interrupt_listing, "table", "refresh")
    assert process.returncode == 130 and "interrupted" in process.stderr, process.stderr
    assert table.cloud.run_command("table", "versions").stdout.startswith("1\t")

"""The steps of `table optimize` run at once, and share commits."""

import re
import threading
import time

import pytest

from harness.proxied_command import run_proxied_command
from harness.proxy import create_s3_error, forward_request
from tests.support.optimized_tables import OPTIMIZE_BY_DAY, Table

DAY_COUNT = 8
SORTED_IDS = [str(row_id) for row_id in range(2 * DAY_COUNT)]


@pytest.fixture
def table(cloud):
    table = Table(cloud)
    for day in range(DAY_COUNT):
        table.put_file(f"{day}.parquet", day=[day, day], id=[2 * day + 1, 2 * day])
    table.add_files()
    return table


def optimize_with_shared_commit(table, handle_later_request, change_table=lambda: None):
    """Delays the first commit until every step has written its files, so that the second has the other parts."""
    write_paths, version_paths, is_released = set(), [], threading.Event()

    def handle_request(request, process):
        if request.method == "PUT" and re.search(r"/versions/\d", request.path) and request.path not in version_paths:
            version_paths.append(request.path)
            if len(version_paths) == 1:
                while len(write_paths) < DAY_COUNT and process.poll() is None:
                    time.sleep(0.05)
                change_table()
                is_released.set()
        if request.method == "PUT" and request.path in version_paths[:1]:
            # The client repeats a slow request.
            is_released.wait(timeout=60)
        response = (handle_later_request if request.path in version_paths[1:] else forward_request)(request)
        if request.method == "PUT" and request.path.endswith("write.json"):
            write_paths.add(request.path)
        return response

    return run_proxied_command(table.cloud, handle_request, "table", "optimize", "t", "--timeout=40s", *OPTIMIZE_BY_DAY)


def test_steps_share_versions(table):
    process = optimize_with_shared_commit(table, forward_request)
    versions = re.findall(r"dataset version (\d+)", process.stderr)
    assert process.returncode == 0 and len(set(versions)) < len(versions) == DAY_COUNT, process.stderr
    assert table.run_sql("SELECT id FROM t ORDER BY rowid") == SORTED_IDS


def test_conflict_of_one_part_does_not_discard_the_others(table):
    def replace_day():
        table.put_file("3.parquet", day=[3, 3], id=[6, 7])
        table.refresh_files()

    process = optimize_with_shared_commit(table, forward_request, replace_day)
    assert process.returncode == 1 and f"the table keeps {DAY_COUNT - 1} finished steps" in process.stderr
    assert "after 1 step" in table.optimize_files().stderr
    assert table.run_sql("SELECT id FROM t ORDER BY rowid") == SORTED_IDS


def test_every_step_of_an_unconfirmed_commit_keeps_its_files(table):
    def hide_response(request):
        forward_request(request)
        return create_s3_error(500, "InternalError")

    process = optimize_with_shared_commit(table, hide_response)
    assert process.returncode == 1, process.stderr
    assert table.run_sql("SELECT id FROM t ORDER BY id") == SORTED_IDS
    table.optimize_files()
    assert table.run_sql("SELECT id FROM t ORDER BY rowid") == SORTED_IDS


def test_run_that_loses_its_steps_to_another_run_succeeds(table):
    """A created table promotes each part at once, so the same sources cannot be sorted twice."""
    table.run_sql("CREATE TABLE saved AS FROM t")
    table.cloud.run_command("table", "remove", "t")
    table.run_sql("CREATE TABLE t AS FROM saved WHERE day = 0")
    for day in range(1, DAY_COUNT):
        table.run_sql(f"INSERT INTO t FROM saved WHERE day = {day}")
    process = optimize_with_shared_commit(table, forward_request, table.optimize_files)
    assert process.returncode == 0 and process.stderr.count("discarded") == DAY_COUNT, process.stderr
    assert table.run_sql("SELECT id FROM t ORDER BY rowid") == SORTED_IDS


def test_failed_run_names_the_steps_that_it_keeps(table):
    table.delete_file("3.parquet")
    process = table.cloud.run_command("table", "optimize", "t", *OPTIMIZE_BY_DAY, check=False)
    assert process.returncode == 1 and f"the table keeps {DAY_COUNT - 1} finished steps" in process.stderr

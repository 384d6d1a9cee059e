"""The cost and the recovery of the task calls in waves."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from threading import Event, Lock

import psutil
import pyarrow as pa
import pytest

from harness.cloud import start_cloud
from harness.dataset import upload_tables, write_tables
from harness.launcher import list_nodes, write_profile
from harness.process import get_binary_path, wait_until
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request, start_proxy
from tests.support.polling import poll_condition
from tests.support.prices import DOLLARS_PER_GLACIER_READ

RUNNING_TASK_COUNT = 12
TASK_COUNT = 4 * RUNNING_TASK_COUNT
# No task ends before the query is cancelled.
ENDLESS_SQL = "SELECT sum(levenshtein(repeat(n::VARCHAR, 1000), repeat((7 * n)::VARCHAR, 1000))) FROM t"
# docs/guarantees.md promises this for a query that fails.
MIN_REPORTED_FRACTION = 0.75


@contextmanager
def start_wave_cloud(directory, **profile_values):
    """Yields a cloud with the table `t`, and the proxy of its workers. Their session token is their process ID."""
    directories = write_tables(directory / "tables", {"t": pa.table({"n": range(TASK_COUNT * 5000)})}, TASK_COUNT)
    with start_proxy() as proxy:
        script = f'AWS_ENDPOINT_URL_S3={proxy.url} AWS_SESSION_TOKEN=$$ exec "$0" worker'
        arguments = ["--", "/bin/sh", "-c", script, get_binary_path()]
        profile = write_profile(directory, **profile_values)
        with start_cloud(directory / "cloud", profile=profile, node_count=1, arguments=arguments) as cloud:
            proxy.upstream_url = cloud.variables["AWS_ENDPOINT_URL_S3"]
            cloud, _ = upload_tables(cloud, directories)
            wait_until(lambda: count_workers(cloud) == 0, "the indexing workers have exited")
            yield cloud.with_policy(max_running_task_count=RUNNING_TASK_COUNT, max_piece_count=1), proxy


@pytest.fixture
def slow_cloud(tmp_path):
    """Each worker gets a quarter of a core."""
    with start_wave_cloud(tmp_path, slow_probability=1.0, slow_factor=4) as (cloud, proxy):
        yield cloud, proxy


def count_workers(cloud):
    return cloud.get_status()["running_worker_count"]


def get_worker_pid(request):
    return int(request.headers["x-amz-security-token"])


def is_parent_heartbeat(request):
    return request.method == "PUT" and ".heartbeat." in request.path and ".heartbeat.task." not in request.path


def get_history_entry(cloud):
    return json.loads(cloud.run_command("history", "--limit", 1, "--format", "json").stdout)[0]


@contextmanager
def run_endless_query(cloud, *arguments):
    """Yields the query's ID once its first wave runs, and cancels it when the block ends."""
    options = ["--workers", TASK_COUNT, "--timeout", "300s", *arguments]
    with ThreadPoolExecutor(1) as executor:
        executor.submit(cloud.run_command, "query", ENDLESS_SQL, *options, check=False)
        wait_until(lambda: get_history_entry(cloud)["sql"] == ENDLESS_SQL, "the query has a record")
        query_id = get_history_entry(cloud)["query_id"]
        try:
            wait_until(lambda: count_workers(cloud) >= RUNNING_TASK_COUNT, "the first wave runs")
            yield query_id
        finally:
            cloud.run_command("cancel", query_id, check=False)
    wait_until(lambda: count_workers(cloud) == 0, "all workers have exited")


def test_reported_cost_includes_the_running_tasks_of_crashed_parents(slow_cloud):
    (cloud, proxy), parent_pids = slow_cloud, set()
    launcher = psutil.Process(list_nodes(cloud.directory, "launcher")[0]["pid"])

    def record_parents(request):
        if is_parent_heartbeat(request):
            parent_pids.add(get_worker_pid(request))
        return forward_request(request)

    def has_orphaned_tasks():
        return count_workers(cloud) >= 2.5 * RUNNING_TASK_COUNT

    proxy.handler = record_parents
    initial_dollars, start_time = cloud.get_status()["cost_dollars"], time.monotonic()
    with run_endless_query(cloud):
        for _ in range(8):
            for worker in launcher.children(recursive=True):
                with suppress(psutil.NoSuchProcess):
                    if worker.pid in parent_pids:
                        worker.kill()
            if poll_condition(has_orphaned_tasks, 3):
                break
        # The orphaned tasks run for at least half of the query's time.
        time.sleep(time.monotonic() - start_time)
    metered_dollars = cloud.get_status()["cost_dollars"] - initial_dollars

    assert get_history_entry(cloud)["cost_dollars"] / metered_dollars >= MIN_REPORTED_FRACTION


def test_reported_cost_includes_the_reads_of_running_tasks(slow_cloud, tmp_path):
    (cloud, proxy), read_paths = slow_cloud, set()

    def charge_retrieval_fee(request):
        response = forward_request(request)
        if request.method != "GET" or "/part-" not in request.path:
            return response
        read_paths.add(request.path)
        return replace(response, headers=[*response.headers, ("x-amz-storage-class", "GLACIER_IR")])

    proxy.handler = charge_retrieval_fee
    with run_endless_query(cloud, "--stats", tmp_path / "statistics.json"):
        wait_until(lambda: len(read_paths) >= RUNNING_TASK_COUNT, "the first wave has read its files")
        # Several heartbeat intervals.
        time.sleep(4)
    reported_dollars = json.loads((tmp_path / "statistics.json").read_text())["usage"]["retrieval_dollars"]

    assert reported_dollars / (len(read_paths) * DOLLARS_PER_GLACIER_READ) >= MIN_REPORTED_FRACTION


def test_cancellation_by_a_distant_client_reports_the_cost_of_running_tasks(slow_cloud):
    def add_latency(request, _):
        time.sleep(0.3)
        return forward_request(request)

    cloud, _ = slow_cloud
    initial_dollars = cloud.get_status()["cost_dollars"]
    with run_endless_query(cloud) as query_id:
        time.sleep(6)
        run_proxied_command(cloud, add_latency, "cancel", query_id).check_returncode()
    metered_dollars = cloud.get_status()["cost_dollars"] - initial_dollars

    assert get_history_entry(cloud)["cost_dollars"] / metered_dollars >= MIN_REPORTED_FRACTION


@pytest.mark.slow
def test_task_whose_commit_stalls_is_repeated(tmp_path):
    """Its timeout needs idle cores. The simulation has this case too."""
    parent_pids, stalled_pids, committed_paths, lock, has_query_ended = set(), set(), set(), Lock(), Event()

    def stall_commits_of_one_call(request):
        pid = get_worker_pid(request)
        if is_parent_heartbeat(request):
            parent_pids.add(pid)
        if request.method == "PUT" and ".commit." in request.path:
            with lock:
                committed_paths.add(request.path)
                if not stalled_pids and pid not in parent_pids and len(committed_paths) > TASK_COUNT // 2:
                    stalled_pids.add(pid)
            if pid in stalled_pids:
                has_query_ended.wait()
                return None
        return forward_request(request)

    with start_wave_cloud(tmp_path) as (cloud, proxy):
        proxy.handler = stall_commits_of_one_call
        try:
            result = cloud.run_query(
                "SELECT count(n) FROM t WHERE n % 2 = 0", worker_count=TASK_COUNT, timeout_seconds=25
            )
        finally:
            has_query_ended.set()

    assert result.table[0][0].as_py() == TASK_COUNT * 2500

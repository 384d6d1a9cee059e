"""A client's faulty link to the store neither hides a query nor ends it."""

import json
import time
from dataclasses import replace
from email.utils import formatdate
from threading import Event

import pyarrow as pa
import pytest

from harness.cloud import start_cloud
from harness.dataset import upload_tables, write_tables
from harness.objects import list_paths
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.network_links import run_over_link, start_link
from tests.support.polling import poll_condition


def get_history_entry(cloud):
    return json.loads(cloud.run_command("history", "--limit", 1, "--format", "json").stdout)[0]


def test_query_that_runs_is_in_the_history_although_its_client_loses_the_store(cloud, tmp_path):
    cloud, _ = upload_tables(cloud, write_tables(tmp_path, {"t": pa.table({"n": range(1000)})}))
    query_ids = []

    def has_outcome():
        return bool(list_paths(cloud, f"outcomes/{query_ids[0]}"))

    def drop_record(request, process):
        if request.method != "PUT" or "/queries/" not in request.path:
            return forward_request(request)
        query_ids.append(request.path.rpartition("/")[2])
        poll_condition(has_outcome, 60)
        process.kill()
        return None

    run_proxied_command(cloud, drop_record, "query", "SELECT sum(n) FROM t", "--workers", 1)
    query_id, history = query_ids[0], cloud.run_command("history").stdout

    assert query_id in history
    assert cloud.run_command("result", query_id).stdout.split()[-1] == str(sum(range(1000)))


@pytest.mark.slow
def test_reader_without_listings_does_not_stop_a_query_below_its_cost_limit(tmp_path):
    """40 workers scan for a moment, and one computes on. 15 s of one cost $0.0004, and 15 s of all cost $0.017."""
    sql = "SELECT levenshtein(repeat(max(s || n), 200000), repeat(min(n || s), 200000)) FROM t"
    directories = write_tables(tmp_path / "tables", {"t": pa.table({"n": range(4000), "s": ["abcdef"] * 4000})}, 40)
    has_reader_exited = Event()

    def withhold_listings(request, process):
        if "-scratch-" not in request.path or "list-type" not in request.target:
            return forward_request(request)
        if not has_reader_exited.wait(30):
            process.kill()
        return None

    with start_cloud(tmp_path / "cloud", node_count=1) as cloud:
        cloud, _ = upload_tables(cloud.with_policy(races_final_task=False, invokes_twins=False), directories)
        options = ["--workers", 40, "--max-cost", 0.01, "--timeout", "300s", "--detach"]
        query_id = cloud.run_command("query", sql, *options).stdout.strip()

        run_proxied_command(cloud, withhold_listings, "result", query_id)
        has_reader_exited.set()
        entry = get_history_entry(cloud)

        assert entry["status"] == "running", f"{entry['error']}; metered: ${cloud.get_status()['cost_dollars']}"


def test_history_through_a_store_node_with_a_fast_clock_does_not_time_out_a_query(tmp_path):
    sql = "SELECT sum(levenshtein(repeat(range::VARCHAR, 200), repeat((7 * range)::VARCHAR, 200))) FROM range(10000000)"

    def advance_date(request, _):
        response = forward_request(request)
        headers = [header for header in response.headers if header[0].lower() != "date"]
        return replace(response, headers=[*headers, ("date", formatdate(time.time() + 400, usegmt=True))])

    with start_cloud(tmp_path, node_count=1) as cloud:
        cloud.run_command("query", sql, "--workers", 1, "--timeout", "300s", "--detach")

        run_proxied_command(cloud, advance_date, "history").check_returncode()

        assert get_history_entry(cloud)["status"] == "running"


def test_slow_download_succeeds_after_two_closed_connections(tmp_path):
    with (
        start_cloud(tmp_path / "cloud", node_count=1) as cloud,
        start_link(cloud.variables["AWS_ENDPOINT_URL_S3"]) as link,
    ):
        sql = "SELECT hash(range) FROM range(1500000)"
        query_id = cloud.run_command("query", sql, "--workers", 1, "--detach").stdout.strip()
        cloud.run_command("result", query_id, "--urls")
        link.bits_per_second = 8e6
        # The delay causes a hedged GET. The second connection is closed after the retry timeout of 15 s.
        link.connect_delay_seconds, link.reset_offsets = 0.2, [8_000_000, 16_000_000]
        process = run_over_link(cloud, link, "result", query_id, "--output", tmp_path / "result.parquet")

    assert process.returncode == 0, process.stderr

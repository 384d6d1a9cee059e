"""Deadlines during planning, signals, snapshots and the verification of saved results."""

import io
import json
import re
import signal
import time
from dataclasses import replace
from threading import Event

import duckdb
import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.process import get_binary_path
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request, start_proxy

# Constant folding computes 10^12 cells of the distance matrix, which takes many minutes.
SLOW_PLANNING_SQL = "SELECT levenshtein(repeat('ab', 500000), repeat('ba', 500000))"
NO_ATTEMPTS_JSON = '"attempts":[]'


def put_table(cloud, key, table):
    body = io.BytesIO()
    parquet.write_table(table, body)
    cloud.create_client().put_object(Bucket=cloud.bucket, Key=key, Body=body.getvalue())


def read_query_id(process):
    return re.fullmatch(r"query (\w+)\n", process.stderr.readline())[1]


def test_computation_during_planning_obeys_the_timeout(start_process):
    process = start_process(get_binary_path(), "query", "--timeout", 2, SLOW_PLANNING_SQL)
    assert "timeout of 2s" in process.communicate(timeout=60)[1]
    assert process.returncode == 1


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP])
def test_termination_cancels_the_attached_query(tables, start_process, endless_sql, signal_number, tmp_path):
    process = start_process(
        "env", "--default-signal", get_binary_path(), "query", endless_sql, "--output", tmp_path / "rows.csv"
    )
    query_id = read_query_id(process)
    process.send_signal(signal_number)
    assert process.wait(60) == 128 + signal_number
    assert "cancelled" in tables.run_command("result", query_id, check=False).stderr
    assert list(tmp_path.iterdir()) == []


def test_query_under_nohup_survives_a_hangup(start_process, endless_sql):
    process = start_process("env", "--ignore-signal=HUP", get_binary_path(), "query", "--timeout", 5, endless_sql)
    read_query_id(process)
    process.send_signal(signal.SIGHUP)
    assert "timeout" in process.communicate(timeout=60)[1]


def test_pivot_over_a_url_reads_one_listing(tables, start_process, tmp_path):
    put_table(tables, f"{tmp_path.name}/1.parquet", pa.table({"g": ["a"], "k": ["x"], "v": [1]}))
    sql = f"PIVOT read_parquet('s3://{tables.bucket}/{tmp_path.name}/*.parquet') ON k USING sum(v) GROUP BY g"
    process = start_process(get_binary_path(), "query", sql)
    read_query_id(process)
    process.send_signal(signal.SIGSTOP)
    put_table(tables, f"{tmp_path.name}/2.parquet", pa.table({"g": ["a", "a"], "k": ["x", "y"], "v": [10, 100]}))
    process.send_signal(signal.SIGCONT)
    assert process.communicate(timeout=60)[0] == "g,x\na,1\n"


def test_result_table_with_an_overwritten_file_is_refused(tables):
    query_id = tables.run_command("query", "--detach", "SELECT random() AS r FROM numbers").stdout.strip()
    url = tables.run_command("result", query_id, "--urls").stdout.split()[0]
    sql = f"SELECT count(*) AS n FROM result_{query_id}"
    assert tables.run_command("query", sql).stdout == "n\n200000\n"
    put_table(tables, url.removeprefix(f"s3://{tables.bucket}/"), pa.table({"r": [0.5]}))
    completed = tables.run_command("query", sql, check=False)
    assert completed.returncode == 1 and "checksum" in completed.stderr


def test_name_of_a_failed_result_in_a_comment_or_string_is_text(tables):
    query_id = tables.run_command("query", "--detach", "SELECT note::INT FROM samples").stdout.strip()
    assert tables.run_command("result", query_id, check=False).returncode == 1
    sql = f"SELECT 'result_{query_id}' AS name /* result_{query_id} */"
    assert tables.run_command("query", sql).stdout == f"name\nresult_{query_id}\n"


def test_infinite_dates_and_timestamps_are_written_as_text(tables, tmp_path):
    sql = "SELECT t::DATE AS d, t::TIMESTAMP AS ts, [t::DATE] AS l FROM unnest(['infinity', '-infinity', 'epoch']) u(t)"
    duckdb.sql(sql).write_parquet(str(tmp_path / "times.parquet"))
    sql = f"FROM '{tables.upload_directory(tmp_path, tmp_path.name)}times.parquet'"
    assert json.loads(tables.run_command("query", sql, "--format", "json").stdout) == [
        {"d": "infinity", "ts": "infinity", "l": ["infinity"]},
        {"d": "-infinity", "ts": "-infinity", "l": ["-infinity"]},
        {"d": "1970-01-01", "ts": "1970-01-01T00:00:00", "l": ["1970-01-01"]},
    ]
    assert tables.run_command("query", sql).stdout.splitlines()[1] == "infinity,infinity,[infinity]"
    assert "[-infinity]" in tables.run_command("query", sql, "--format", "table").stdout


def test_map_with_integer_keys_is_a_json_object(tables):
    completed = tables.run_command("query", "SELECT histogram(n % 2) AS h FROM numbers", "--format", "jsonl")
    assert json.loads(completed.stdout) == {"h": {"0": 100_000, "1": 100_000}}


def check_reports_of_failure(cloud, directory, *arguments):
    """Returns the timeline page."""
    reports = ["--stats", directory / "stats.json", "--timeline", directory / "timeline.html"]
    process = cloud.run_command("query", *arguments, *reports, check=False)
    assert process.returncode == 1
    assert (directory / "stats.json").exists() and (directory / "timeline.html").exists(), process.stderr
    statistics, page = json.loads((directory / "stats.json").read_text()), (directory / "timeline.html").read_text()
    assert statistics["row_count"] is None and statistics["cost_dollars"] > 0
    assert statistics["query_id"] in page
    return page


def test_failed_query_has_statistics_and_a_timeline(tables, tmp_path):
    check_reports_of_failure(tables, tmp_path, "SELECT sum(('x' || n)::INT) FROM numbers")


def test_timeout_has_statistics_and_a_timeline(tables, endless_sql, width_arguments, tmp_path):
    page = check_reports_of_failure(tables, tmp_path, endless_sql, *width_arguments, "--timeout", 6)
    # The default of 480 workers can keep the first task from starting before the timeout is due.
    assert NO_ATTEMPTS_JSON not in page or not width_arguments


def test_query_that_no_worker_starts_has_a_timeline(tables, endless_sql, tmp_path):
    def withhold_call(_):
        has_exited.wait()

    has_exited = Event()
    with start_proxy(handler=withhold_call) as proxy:
        client = replace(tables, variables={**tables.variables, "AWS_ENDPOINT_URL_LAMBDA": proxy.url})
        try:
            client.run_command("query", endless_sql, "--timeout", 6, "--timeline", tmp_path / "page.html", check=False)
        finally:
            has_exited.set()
    assert NO_ATTEMPTS_JSON in (tmp_path / "page.html").read_text()


def test_timeout_that_slow_reads_bring_forward_has_a_timeline(tables, endless_sql, width_arguments, tmp_path):
    def delay_outcome_read(request, _):
        if request.method == "GET" and "/outcomes/" in request.path:
            time.sleep(0.45)
        return forward_request(request)

    arguments = ["query", endless_sql, *width_arguments, "--timeout", "6s", "--timeline", tmp_path / "timeline.html"]
    process = run_proxied_command(tables, delay_outcome_read, *arguments)
    assert "did not finish within" in process.stderr
    assert (tmp_path / "timeline.html").exists(), process.stderr
    assert NO_ATTEMPTS_JSON not in (tmp_path / "timeline.html").read_text() or not width_arguments

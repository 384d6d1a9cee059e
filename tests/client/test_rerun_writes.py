"""Statements that run several queries: a write whose sort exhausts a worker, and a `PIVOT` without `IN`."""

import json
import re
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile
from harness.objects import list_paths
from harness.process import build_environment, get_binary_path, wait_until
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request, start_proxy

ROW_COUNT = 1_800_000
DRAWS = ", ".join(f"random() AS x{index}" for index in range(9))
GRID = f"SELECT 600 * i + j AS id, {DRAWS} FROM range({ROW_COUNT // 600}) a(i), range(600) b(j)"
# The filter keeps all rows but lowers their estimate. So the sort is planned in one task, and exceeds its disk.
QUERY = f"{GRID} WHERE (i + j) // 9999 = 0"
# No stage gets a second task, so a rerun exceeds the disk too.
SINGLE_TASK_COST_MODEL = json.dumps({"max_task_count": 1})
UNORDERED_SETTING = "SET preserve_insertion_order = false;"
PIVOT = "PIVOT (SELECT i % 3 AS k, i FROM range(9) r(i)) ON k USING sum(i)"


@pytest.fixture
def small_cloud(tmp_path):
    """Each test stores hundreds of megabytes, which pytest deletes with `tmp_path`."""
    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=64)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        yield cloud


@pytest.fixture
def single_task_cloud(small_cloud):
    return replace(small_cloud, variables={**small_cloud.variables, "COLDQ_COST_MODEL": SINGLE_TASK_COST_MODEL})


def connect(coldq, cloud, **settings):
    return coldq.connect(cloud.variables["COLDQ_URL"], env_file=cloud.directory / "env", timeout=300, **settings)


def read_history(cloud):
    """Returns the oldest query first."""
    return json.loads(cloud.run_command("history", "--format", "json").stdout)[::-1]


def list_costs(cloud):
    return [entry["cost_dollars"] for entry in read_history(cloud)]


def run_with_action(cloud, sql, query_number, action):
    """Calls `action` with the first query's ID before the client stores the record of query `query_number`."""
    query_ids = []

    def handle_request(request, _):
        match = request.method == "PUT" and re.search(r"/queries/([0-9a-f]{24})", request.path)
        if match and match[1] not in query_ids:
            query_ids.append(match[1])
            if len(query_ids) == query_number:
                action(query_ids[0])
        return forward_request(request)

    process = run_proxied_command(cloud, handle_request, "query", "--timeout", "300s", sql)
    assert process.returncode == 0, process.stderr
    return query_ids


def assert_cost_of_all_queries(cloud, reported_dollars, query_count):
    costs = list_costs(cloud)
    assert len(costs) == query_count
    # The history rounds each cost to a millionth of a dollar.
    assert reported_dollars == pytest.approx(sum(costs), abs=query_count * 0.51e-6)


@pytest.mark.parametrize(
    ("statement", "source"),
    [("CREATE TABLE grid AS {query}", "grid"), ("COPY ({query}) TO '{url}'", "'{url}/*.parquet'")],
    ids=["create", "copy"],
)
def test_write_that_cannot_be_sorted_fails_and_names_the_setting(single_task_cloud, tmp_path, statement, source):
    url = f"s3://{single_task_cloud.bucket}/{uuid.uuid4().hex}"
    statement, source = statement.format(query=QUERY, url=url), source.format(url=url)
    arguments = ["query", "--timeout", "300s", "--workers", "1", "--stats", tmp_path / "stats.json"]

    process = single_task_cloud.run_command(*arguments, statement, check=False)

    assert process.returncode != 0
    assert "Resources exhausted" in process.stderr and UNORDERED_SETTING in process.stderr
    assert_cost_of_all_queries(single_task_cloud, json.loads((tmp_path / "stats.json").read_text())["cost_dollars"], 2)
    assert [entry["status"] for entry in read_history(single_task_cloud)] == ["failed", "failed"]
    assert single_task_cloud.run_command("query", f"FROM {source}", check=False).returncode != 0

    single_task_cloud.run_command(*arguments, UNORDERED_SETTING + statement)

    table = single_task_cloud.run_query(f"SELECT count(*), count(DISTINCT id) FROM {source}").table
    assert [column[0].as_py() for column in table.columns] == [ROW_COUNT, ROW_COUNT]


def test_write_whose_sort_exceeds_the_disks_of_all_allowed_workers_finishes(small_cloud):
    sql = f"CREATE TABLE grid AS SELECT 300000 * i + j AS id, {DRAWS} FROM range(6) a(i), range(300000) b(j)"
    small_cloud.run_command("query", "--timeout", "300s", "--workers", "1", sql)
    assert small_cloud.run_query("SELECT count(*) FROM grid WHERE id = rowid").table[0].to_pylist() == [ROW_COUNT]


def test_setting_lasts_for_a_python_connection(coldq, small_cloud, monkeypatch):
    monkeypatch.setenv("COLDQ_COST_MODEL", SINGLE_TASK_COST_MODEL)
    connection = connect(coldq, small_cloud, workers=1)
    connection.sql(UNORDERED_SETTING)
    assert connection.sql(f"CREATE TEMP TABLE grid AS {QUERY}").row_count == ROW_COUNT
    assert len(list_costs(small_cloud)) == 1

    connection.sql("SET preserve_insertion_order = true")
    with pytest.raises(coldq.DataError, match=UNORDERED_SETTING):
        connection.sql(f"CREATE TEMP TABLE other AS {QUERY}")


@pytest.mark.parametrize(
    ("value", "order", "has_sort"),
    [
        *[(value, "", False) for value in ["false", "'FALSE'", "0", "(false)", "((0.0))", "no"]],
        *[(value, "", True) for value in ["true", "(true)", "'y'", "2", "DEFAULT"]],
        ("false", "ORDER BY j", True),
    ],
)
def test_setting_omits_only_the_implicit_sort(small_cloud, value, order, has_sort):
    query = f"SELECT i, j FROM range(5000) a(i), range(5000) b(j) {order}"
    sql = f"SET preserve_insertion_order = {value}; CREATE TABLE grid AS {query}"
    assert ("to exchange" in small_cloud.run_command("query", "--dry-run", sql).stdout) == has_sort


@pytest.mark.parametrize(
    ("statement", "query_count"),
    [
        ("CREATE TABLE grid AS {query}", 2),
        ("CREATE TEMP TABLE grid AS {query}", 2),
        ("COPY ({query}) TO '{url}'", 3),
        (PIVOT, 2),
        (f"COPY ({PIVOT}) TO '{{url}}'", 3),
    ],
    ids=["create", "temporary", "copy", "pivot", "copy_of_pivot"],
)
def test_reported_cost_covers_all_queries(coldq, small_cloud, statement, query_count):
    sql = statement.format(query=QUERY, url=f"s3://{small_cloud.bucket}/{uuid.uuid4().hex}")
    statistics = connect(coldq, small_cloud).sql(sql).statistics
    assert_cost_of_all_queries(small_cloud, statistics["cost_dollars"], query_count)


def test_shell_prints_the_cost_of_all_queries(small_cloud):
    environment = build_environment(small_cloud.variables)
    process = subprocess.run(
        [get_binary_path(), "shell"], input=f"{PIVOT};", env=environment, capture_output=True, text=True, check=True
    )
    printed_dollars = float(process.stderr.rpartition("$")[2].split()[0])
    assert printed_dollars == pytest.approx(sum(list_costs(small_cloud)), rel=0.1)


def test_second_run_counts_the_first_toward_the_cost_limit(small_cloud):
    # The first run costs about a tenth of this limit, and the second four times as much.
    arguments = ["query", "--timeout", "300s", "--max-cost", "0.0005", f"CREATE TABLE grid AS {QUERY}"]
    process = small_cloud.run_command(*arguments, check=False)
    earlier_cost = re.search(r"after \$([0-9.]+) for the statement's earlier queries", process.stderr)
    assert process.returncode == 1 and earlier_cost, process.stderr
    assert float(earlier_cost[1]) == pytest.approx(list_costs(small_cloud)[0], rel=0.1)
    assert read_history(small_cloud)[0]["status"] == "over cost limit"
    assert "grid" not in small_cloud.run_command("table", "list").stdout


def test_second_run_of_an_export_reads_the_snapshot_of_the_first(small_cloud):
    url = f"s3://{small_cloud.bucket}/{uuid.uuid4().hex}"
    small_cloud.run_command("query", "CREATE TABLE batches AS SELECT 1 AS batch")
    sql = f"COPY ({QUERY.replace(' FROM ', ', batch FROM batches, ')}) TO '{url}'"

    query_ids = run_with_action(
        small_cloud, sql, 1, lambda _: small_cloud.run_command("query", "INSERT INTO batches VALUES (2)")
    )

    assert len(query_ids) == 3
    table = small_cloud.run_query(f"SELECT count(*), max(batch) FROM '{url}'").table
    assert [column[0].as_py() for column in table.columns] == [ROW_COUNT, 1]


def test_first_run_reports_the_outcome_of_the_statement(small_cloud):
    def observe_first_run(query_id):
        results.append(executor.submit(small_cloud.run_command, "result", query_id))
        observations.append(read_history(small_cloud)[0]["status"])

    results, observations = [], []
    with ThreadPoolExecutor() as executor:
        first_id, second_id = run_with_action(small_cloud, f"CREATE TABLE grid AS {QUERY}", 2, observe_first_run)
        assert results[0].result().stdout == small_cloud.run_command("result", second_id).stdout

    assert observations[0] == "running"
    assert "had already succeeded" in small_cloud.run_command("cancel", first_id, check=False).stderr
    assert [(entry["status"], entry["row_count"]) for entry in read_history(small_cloud)] == [
        ("succeeded", ROW_COUNT)
    ] * 2


@pytest.mark.parametrize("value", ["true::BOOLEAN", "0::bool", "NOT false", "-1", "+1"])
def test_setting_accepts_a_cast_or_negation(small_cloud, value):
    assert small_cloud.run_query(f"SET preserve_insertion_order = {value}; SELECT 7").table[0][0].as_py() == 7


@pytest.mark.parametrize("value", ["'garbage'", "''", "off", "'2'", "false, true"])
def test_setting_refuses_other_values(small_cloud, value):
    process = small_cloud.run_command("query", f"SET preserve_insertion_order = {value}; SELECT 1", check=False)
    assert process.returncode == 1 and "must be true or false" in process.stderr


@pytest.mark.parametrize(
    ("statement", "source"),
    [
        ("CREATE TABLE grid AS {query} ORDER BY id", "grid"),
        ("COPY (SELECT *, id % 25 AS day FROM ({query})) TO '{url}' (PARTITION_BY (day))", "'{url}'"),
    ],
    ids=["order_by", "partition_by"],
)
def test_unordered_write_with_its_own_sort_runs_again(small_cloud, statement, source):
    url = f"s3://{small_cloud.bucket}/{uuid.uuid4().hex}"
    small_cloud.run_command("query", "--timeout", "300s", UNORDERED_SETTING + statement.format(query=QUERY, url=url))
    assert sum("random()" in entry["sql"] for entry in read_history(small_cloud)) == 2
    table = small_cloud.run_query(f"SELECT count(*), count(DISTINCT id) FROM {source.format(url=url)}").table
    assert [column[0].as_py() for column in table.columns] == [ROW_COUNT, ROW_COUNT]


@pytest.mark.parametrize("setting", ["", UNORDERED_SETTING], ids=["ordered", "unordered"])
@pytest.mark.parametrize("period", [2, 8, 16])
def test_sort_divides_a_periodic_key_among_its_workers(small_cloud, setting, period):
    url = f"s3://{small_cloud.bucket}/{uuid.uuid4().hex}"
    sql = f"{setting} COPY (SELECT *, id % {period} AS side FROM ({QUERY})) TO '{url}' (PARTITION_BY (side))"
    small_cloud.run_command("query", "--timeout", "300s", sql)
    table = small_cloud.run_query(f"SELECT count(*) FROM '{url}' GROUP BY side").table
    assert table[0].to_pylist() == [ROW_COUNT // period] * period


def test_unordered_write_does_not_repeat_the_same_plan(single_task_cloud):
    sql = f"{UNORDERED_SETTING} CREATE TABLE grid AS {QUERY} ORDER BY id"
    process = single_task_cloud.run_command("query", "--timeout", "300s", "--workers", "1", sql, check=False)
    assert "Resources exhausted" in process.stderr and UNORDERED_SETTING not in process.stderr
    assert [entry["status"] for entry in read_history(single_task_cloud)] == ["failed"]


def assert_write_is_cancelled(cloud, exit_code, query_count):
    assert exit_code == 130
    assert [entry["status"] for entry in read_history(cloud)] == ["cancelled"] * query_count
    assert "grid" not in cloud.run_command("table", "list").stdout


@pytest.mark.parametrize(("max_cost", "query_count"), [("5", 2), ("0.0005", 1)], ids=["rerun", "refused_rerun"])
def test_first_id_cancels_a_write_before_its_client_decides_on_a_rerun(small_cloud, max_cost, query_count):
    exit_codes = []

    def cancel_before_decision(request, _):
        if request.method == "PUT" and (match := re.search(r"([0-9a-f]{24})\.rerun", request.path)):
            exit_codes.append(small_cloud.run_command("cancel", match[1], check=False).returncode)
        return forward_request(request)

    arguments = ["query", "--timeout", "300s", "--max-cost", max_cost, f"CREATE TABLE grid AS {QUERY}"]
    process = run_proxied_command(small_cloud, cancel_before_decision, *arguments)
    assert set(exit_codes) == {0}
    assert_write_is_cancelled(small_cloud, process.returncode, query_count)


def test_first_id_cancels_a_running_rerun(tmp_path):
    file_paths = []

    def withhold_table_files(request):
        if request.method == "PUT" and "/catalog/data/" in request.path:
            return file_paths.append(request.path)
        return forward_request(request)

    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=64)
    with start_proxy() as proxy:
        arguments = ["--", "/usr/bin/env", f"AWS_ENDPOINT_URL_S3={proxy.url}", get_binary_path(), "worker"]
        settings = {"profile": profile, "node_count": 1, "scales_plans": False, "arguments": arguments}
        with start_cloud(tmp_path / "cloud", **settings) as cloud, ThreadPoolExecutor() as executor:
            proxy.upstream_url, proxy.handler = cloud.variables["AWS_ENDPOINT_URL_S3"], withhold_table_files
            sql = f"CREATE TABLE grid AS {QUERY}"
            write = executor.submit(cloud.run_command, "query", "--timeout", "100s", sql, check=False)
            wait_until(lambda: len(read_history(cloud)) == 2, "the write runs again")
            first_id = read_history(cloud)[0]["query_id"]
            wait_until(lambda: file_paths or list_paths(cloud, f"outcomes/{first_id}.rerun"), "the rerun is recorded")
            cloud.run_command("cancel", first_id)
            assert_write_is_cancelled(cloud, write.result().returncode, 2)


def test_query_for_pivot_columns_is_not_shown_as_the_statement(small_cloud):
    process = small_cloud.run_command("query", f"CREATE TABLE wide AS {PIVOT}")
    column_query, statement = read_history(small_cloud)
    assert column_query["query_id"] not in process.stderr and statement["query_id"] in process.stderr
    assert column_query["sql"].startswith("-- only finds the PIVOT columns")
    assert statement["sql"].startswith("-- CREATE TABLE wide")


def test_error_that_only_quotes_exhausted_resources_causes_no_rerun(small_cloud):
    sql = "CREATE TABLE t AS SELECT if(i = 5, error('Resources exhausted'), i) AS i FROM range(9) r(i)"
    process = small_cloud.run_command("query", sql, check=False)
    assert "Resources exhausted" in process.stderr and UNORDERED_SETTING not in process.stderr
    assert [entry["status"] for entry in read_history(small_cloud)] == ["failed"]

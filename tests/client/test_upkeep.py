"""Filters of the history, and the deletion of results and of abandoned writes."""

import json
from datetime import UTC, datetime

import pyarrow as pa
import pytest

from harness.process import run_coldq, wait_until

LARGE_SQL = "SELECT random() AS r FROM range(200000)"


@pytest.fixture
def installation(load_tables):
    return load_tables(t=pa.table({"n": [1, 2]})).cloud


def list_keys(cloud, directory):
    prefix = f"{cloud.variables['COLDQ_URL']}/{directory}".removeprefix(f"s3://{cloud.bucket}/")
    objects = cloud.create_client().list_objects_v2(Bucket=cloud.bucket, Prefix=prefix).get("Contents", [])
    return [item["Key"] for item in objects]


def test_history_is_filtered_by_user_and_time(installation, coldq):
    for user in ("first", "second", "first"):
        last_start = datetime.now(UTC).isoformat()
        run_coldq("query", "SELECT 1", variables={**installation.variables, "COLDQ_USER": user})
    completed = installation.run_command("history", "--user=first", "--since=2026-01-01", "--format=json")
    costs = [entry["cost_dollars"] for entry in json.loads(completed.stdout)]
    assert completed.stderr == f"2 listed, ${sum(costs):.4f} in total\n"
    connection = coldq.connect(installation.variables["COLDQ_URL"], env_file=installation.directory / "env")
    assert connection.read_history(since=last_start)["user"].to_pylist() == ["first"]
    assert connection.read_history(2, before=last_start)["user"].to_pylist() == ["second", "first"]


def test_deleted_result_keeps_only_its_history_entry(installation):
    query_ids = [installation.run_query(sql).statistics["query_id"] for sql in (LARGE_SQL, "SELECT 7 AS n")]
    assert list_keys(installation, "results/")
    installation.run_command("result", query_ids[0], "--delete")
    assert list_keys(installation, "results/") == []
    assert "expired" in installation.run_command("query", f"FROM result_{query_ids[0]}", check=False).stderr
    assert "deleted 0 results" in installation.run_command("gc", "--result-retention=1h").stderr
    assert installation.run_command("result", query_ids[1]).stdout == "n\n7\n"
    installation.run_command("gc", "--result-retention=0s")
    history = json.loads(installation.run_command("history", "--format=json").stdout)
    # The first query is that of `table add`, whose commit stands.
    assert [entry["status"] for entry in history] == ["deleted", "deleted", "succeeded"]


def test_gc_deletes_only_the_written_files_that_no_record_names(installation):
    installation.run_command("query", "CREATE TABLE copied AS FROM t")
    [file_url] = installation.run_query("SELECT DISTINCT filename FROM copied").table["filename"].to_pylist()
    wait_until(
        lambda: installation.get_status()["running_worker_count"] == 0, "losing attempts have stored their files"
    )
    file_key = file_url.split("/", 3)[3]
    data_directory, write_name, _, _ = file_key.rsplit("/", 3)
    keys = [file_key, f"{data_directory}/{write_name}/write.json"]
    running_key = f"{data_directory}/{'f' * 32}/0/{'0' * 32}.parquet"
    # A losing attempt may also store its file after a collection.
    for _ in range(2):
        for key in (f"{data_directory}/{write_name}/0/{'0' * 32}.parquet", running_key):
            installation.create_client().put_object(Bucket=installation.bucket, Key=key, Body=b"x")
        installation.run_command("gc", "--result-retention=0s")
        assert list_keys(installation, "catalog/data/") == [*keys, running_key]
    assert installation.run_command("query", "FROM copied").stdout == "n\n1\n2\n"

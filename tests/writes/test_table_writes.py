"""CREATE TABLE AS, INSERT INTO, COPY TO, and the upkeep of tables that have written files."""

import csv
import io
import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.cloud import start_cloud
from harness.dataset import load_dataset
from harness.process import wait_until
from tests.support.statements import run_sql

DAYS = ("2026-01-05", "2026-01-06")
OPTIMIZE = ("table", "optimize", "ticks", "--partition-by", "date", "--sort-by", "symbol,ts")


def list_keys(cloud, prefix):
    pages = cloud.create_client().get_paginator("list_objects_v2").paginate(Bucket=cloud.bucket, Prefix=prefix)
    return [item["Key"] for page in pages for item in page.get("Contents", [])]


class Archive:
    """The files of the table `ticks`, in another bucket than the catalog. Many rows tie on symbol and time."""

    def __init__(self, cloud, name):
        self.cloud, self.client, self.name = cloud.with_catalog(name), cloud.create_client(), name
        self.bucket = f"archive-{uuid4().hex}"
        self.client.create_bucket(Bucket=self.bucket)

    def put_file(self, day, venue, first_id, row_count=100):
        ids = range(first_id, first_id + row_count)
        table = pa.table({"id": ids, "symbol": ["BAC"[id % 3] for id in ids], "ts": [id % 100 // 20 for id in ids]})
        body = io.BytesIO()
        parquet.write_table(table, body)
        self.client.put_object(Bucket=self.bucket, Key=self.get_key(day, venue), Body=body.getvalue())

    def get_key(self, day, venue):
        return f"archives/{self.name}/venue={venue}/date={day}/0.parquet"


@pytest.fixture
def archive(cloud, tmp_path):
    archive = Archive(cloud, tmp_path.name)
    for index, (venue, day) in enumerate((venue, day) for venue in "NQ" for day in DAYS):
        archive.put_file(day, venue, 100 * index)
    archive.cloud.add_tables({"ticks": f"s3://{archive.bucket}/archives/"})
    return archive


def test_created_table_keeps_types_and_order_and_old_versions(ticks):
    cloud, query = ticks.cloud, "FROM trades ORDER BY ALL DESC"
    version = cloud.run_command("query", f"CREATE TABLE copied AS {query}", "--workers", 5).stdout.strip()
    cloud.run_command("query", "CREATE OR REPLACE TABLE copied AS FROM copied WHERE false")
    expected = cloud.run_query(query).table
    assert cloud.run_query("FROM copied").table.equals(expected.slice(0, 0))
    cloud.run_command("query", "DROP TABLE copied")
    assert cloud.run_query("FROM copied ORDER BY rowid", "--dataset-version", version).table.equals(expected)


def test_insert_converts_values_and_survives_a_refresh(archive):
    cloud = archive.cloud
    cloud.run_command("query", "INSERT INTO ticks (date, id) VALUES ('2026-01-07', 1000.4)")
    cloud.run_command(
        "query", "INSERT INTO ticks BY NAME SELECT 'X' AS venue, 1001 AS id; INSERT INTO ticks FROM ticks LIMIT 0"
    )
    archive.put_file("2026-01-08", "N", 500, 1)
    assert "added 1 file" in cloud.run_command("table", "refresh").stderr
    assert run_sql(cloud, "SELECT id, venue, date FROM ticks WHERE id >= 500 ORDER BY rowid") == [
        "500,N,2026-01-08",
        "1000,,2026-01-07",
        "1001,X,",
    ]
    assert run_sql(cloud, "SELECT id FROM ticks WHERE date = '2026-01-07'") == ["1000"]
    assert archive.client.list_objects_v2(Bucket=archive.bucket)["KeyCount"] == 5


def test_temporary_definitions_keep_their_values_across_the_writes_of_a_text(archive):
    script = """CREATE TABLE t AS FROM ticks;
        CREATE TEMP TABLE backup AS SELECT id FROM t; SET VARIABLE last_id = (SELECT max(id) FROM t);
        CREATE OR REPLACE TABLE t AS SELECT 1000 AS id; INSERT INTO t FROM backup;
        CREATE TEMP TABLE t AS SELECT 1; DROP TABLE t; SELECT count(*), getvariable('last_id') FROM t"""
    assert run_sql(archive.cloud, script) == ["401,399"]


def test_each_inserted_value_converts_to_the_type_of_its_column(archive):
    sql = "INSERT INTO ticks (id, symbol) VALUES (9007199254740993, '007'), (1e3, 8); SELECT id, symbol FROM ticks"
    assert run_sql(archive.cloud, f"{sql} WHERE id > 999 ORDER BY id") == ["1000,8", "9007199254740993,007"]


def test_concurrent_inserts_lose_no_row(archive):
    with ThreadPoolExecutor(6) as executor:
        list(executor.map(lambda id: run_sql(archive.cloud, f"INSERT INTO ticks (id) VALUES ({id})"), range(-6, 0)))
    assert run_sql(archive.cloud, "SELECT count(*), sum(id) FILTER (id < 0) FROM ticks") == ["406,-21"]


def test_insert_fails_if_its_table_is_replaced_by_one_of_the_same_types(archive):
    cloud = archive.cloud
    run_sql(cloud, "CREATE TABLE t AS SELECT 1::BIGINT AS x")
    sql = "INSERT INTO t SELECT count(*) FROM t, range(20_000_000) r(i) WHERE md5(i::VARCHAR) < x::VARCHAR"
    with subprocess.Popen([cloud.binary_path, "query", sql], env=cloud.variables, stderr=subprocess.PIPE) as insert:
        wait_until(lambda: "INSERT INTO t" in cloud.run_command("history").stdout, "the launch of the INSERT")
        insert.send_signal(signal.SIGSTOP)
        try:
            run_sql(cloud, "CREATE OR REPLACE TABLE t AS SELECT 2::BIGINT AS x")
        finally:
            insert.send_signal(signal.SIGCONT)
        assert b"was changed by another statement" in insert.communicate()[1]
    assert run_sql(cloud, "FROM t") == ["2"]


def test_write_reads_the_dataset_version_that_it_names(archive):
    run_sql(archive.cloud, "INSERT INTO ticks FROM ticks LIMIT 1")
    run_sql(archive.cloud, "INSERT INTO ticks FROM ticks", "--dataset-version", 1)
    assert run_sql(archive.cloud, "SELECT count(*) FROM ticks") == ["801"]


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("INSERT INTO ticks VALUES (1)", "expects 5 columns"),
        ("INSERT INTO ticks (size) VALUES (1)", "no column `size`"),
        ("INSERT INTO ticks (id) SELECT symbol FROM ticks", "convert|cast"),
        ("CREATE TEMP TABLE ticks AS SELECT 1 AS id; INSERT INTO ticks (id) VALUES (1)", "temporary"),
        ("CREATE TABLE ticks AS SELECT 1", "exists already"),
        ("CREATE TABLE t AS SELECT symbol::INT FROM ticks", "convert|cast"),
        ("CREATE OR REPLACE TABLE ticks AS FROM ticks WHERE id <> 2", "coldq table remove"),
        ("CREATE TABLE t AS SELECT INTERVAL 1 DAY AS age", "`age` has an INTERVAL"),
        ("COPY ticks TO 's3://coldq/out.csv'", "not `csv`"),
        ("COPY ticks TO 's3://coldq/out' (OVERWRITE)", "No file is ever overwritten"),
    ],
)
def test_failed_write_changes_nothing(archive, sql, message):
    completed = archive.cloud.run_command("query", sql, check=False)
    assert any(part in completed.stderr for part in message.split("|")), completed.stderr
    assert len(archive.cloud.run_command("table", "versions").stdout.splitlines()) == 1
    assert list_keys(archive.cloud, f"{archive.name}/catalog/data/") == []


def test_copy_partitions_by_escaped_values_and_overwrites_nothing(archive):
    cloud, url = archive.cloud, f"s3://{archive.cloud.bucket}/out-{archive.name}"
    query = "SELECT id, ['BRK/B', '../a b=%', NULL][id % 3 + 1] AS s FROM ticks"
    sql = f"COPY ({query}) TO '{url}' (FORMAT parquet, PARTITION_BY (s)"
    cloud.run_command("query", f"{sql})", "--workers", 3)
    directories = {key.split("/")[1] for key in list_keys(cloud, f"out-{archive.name}/")}
    assert directories == {"s=BRK%2FB", "s=..%2Fa%20b%3D%25", "s=__HIVE_DEFAULT_PARTITION__"}
    assert "not empty" in cloud.run_command("query", f"{sql})", check=False).stderr
    cloud.run_command("query", f"{sql}, APPEND)")
    table = cloud.run_query(f"SELECT s, count(*) AS n FROM '{url}/' GROUP BY s ORDER BY s").table
    assert table.to_pydict() == {"s": ["../a b=%", "BRK/B", None], "n": [266, 268, 266]}


def test_copy_to_a_file_joins_the_tasks_rows_in_order(ticks, tmp_path):
    cloud, key, query = ticks.cloud, f"{tmp_path.name}.parquet", "FROM quotes ORDER BY ALL"
    sql = f"COPY ({query}) TO 's3://{cloud.bucket}/{key}'"
    cloud.run_command("query", sql, "--workers", 4)
    body = cloud.create_client().get_object(Bucket=cloud.bucket, Key=key)["Body"].read()
    assert parquet.read_table(io.BytesIO(body)).equals(cloud.run_query(query).table)
    assert "exists already" in cloud.run_command("query", sql, check=False).stderr


def test_optimize_keeps_the_order_of_ties_and_rewrites_only_new_days(archive):
    cloud = archive.cloud
    expected = run_sql(cloud, "FROM ticks ORDER BY date, symbol, ts, id")
    assert "2 steps" in cloud.run_command(*OPTIMIZE, "--dry-run").stdout
    assert cloud.run_command(*OPTIMIZE, "--workers", 2).stdout == "3\n"
    assert run_sql(cloud, "FROM ticks ORDER BY rowid") == expected
    key = next(key for key in list_keys(cloud, f"{archive.name}/catalog/data/") if key.endswith(".parquet"))
    metadata = parquet.read_metadata(io.BytesIO(archive.client.get_object(Bucket=cloud.bucket, Key=key)["Body"].read()))
    assert metadata.row_group(0).sorting_columns == (parquet.SortingColumn(1), parquet.SortingColumn(2))
    assert "0 steps" in cloud.run_command(*OPTIMIZE, "--dry-run").stdout

    archive.put_file(DAYS[1], "Z", 400)
    cloud.run_command("table", "refresh", "ticks")
    expected = run_sql(cloud, "FROM ticks ORDER BY date, symbol, ts, id")
    assert cloud.run_command(*OPTIMIZE).stdout == "5\n"
    assert len(expected) == 500 and run_sql(cloud, "FROM ticks ORDER BY rowid") == expected


def test_optimize_by_a_timestamp_takes_one_step_for_each_day(cloud, tick_directories):
    cloud = load_dataset(cloud, {"trades": tick_directories["arrival"]["trades"]}).cloud
    expected = cloud.run_query("FROM trades ORDER BY ts::DATE, symbol, ts, rowid").table
    arguments = ["table", "optimize", "trades", "--partition-by=ts", "--sort-by=symbol,ts"]
    assert "after 3 steps" in cloud.run_command(*arguments).stderr
    assert cloud.run_query("FROM trades ORDER BY rowid").table.equals(expected)


def test_writes_are_exact_when_workers_crash_and_run_twice(tmp_path, tick_directories):
    with start_cloud(tmp_path, profile="chaos", seed=5) as cloud:
        cloud = load_dataset(cloud, {"quotes": tick_directories["arrival"]["quotes"]}).cloud
        url, options = f"s3://{cloud.bucket}/exported/", ("--workers", 16, "--timeout", "5m")
        cloud.run_command("query", "CREATE TABLE twice AS FROM quotes; INSERT INTO twice FROM quotes", *options)
        cloud.run_command("query", f"COPY twice TO '{url}' (PARTITION_BY date)", *options)
        cloud.run_command("gc")
        sql = "SELECT count(*) * {0} AS n, sum(epoch_ns(ts)) * {0} AS total FROM {1}"
        expected = run_sql(cloud, sql.format(2, "quotes"), *options)
        assert run_sql(cloud, sql.format(1, "twice"), *options) == expected
        assert run_sql(cloud, sql.format(1, f"'{url}'"), *options) == expected
        assert cloud.get_status()["duplicate_count"] > 0


def test_version_retention_deletes_only_the_written_files_of_expired_versions(archive):
    cloud, prefix = archive.cloud, f"{archive.name}/catalog/data/"
    run_sql(cloud, "CREATE TABLE kept AS FROM ticks; INSERT INTO kept FROM ticks")
    wait_until(lambda: cloud.get_status()["running_worker_count"] == 0, "losing attempts have stored their files")
    cloud.run_command("gc")
    kept_keys = list_keys(cloud, prefix)
    run_sql(cloud, "CREATE TABLE t AS FROM ticks; CREATE OR REPLACE TABLE t AS SELECT 1; DROP TABLE t")
    cloud.run_command(*OPTIMIZE)
    cloud.run_command("table", "remove", "ticks")
    assert "expired 0 dataset versions" in cloud.run_command("gc", "--version-retention", "1h").stderr
    assert run_sql(cloud, "SELECT sum(id) FROM t", "--dataset-version", 4) == ["79800"]

    report = cloud.run_command("gc", "--version-retention", "0s").stderr

    assert "expired 8 dataset versions and deleted 4 written files" in report
    assert list_keys(cloud, prefix) == kept_keys
    assert archive.client.list_objects_v2(Bucket=archive.bucket)["KeyCount"] == 4
    assert "was expired" in cloud.run_command("query", "FROM t", "--dataset-version", 4, check=False).stderr
    assert run_sql(cloud, "INSERT INTO kept FROM kept; SELECT sum(id) FROM kept") == [str(4 * 79800)]
    assert run_sql(cloud, "SELECT sum(id) FROM kept", "--dataset-version", 9) == [str(2 * 79800)]
    assert [line.split()[0] for line in cloud.run_command("table", "versions").stdout.splitlines()] == ["11", "10", "9"]
    run_sql(cloud, "DROP TABLE kept")
    cloud.run_command("gc", "--version-retention", "0s")
    assert list_keys(cloud, prefix) == []


def test_pattern_cannot_add_the_written_files_of_another_table(cloud, tmp_path):
    cloud = cloud.with_catalog(tmp_path.name)
    run_sql(cloud, "CREATE TABLE a AS SELECT 1 AS x")
    pattern = f"s3://{cloud.bucket}/{tmp_path.name}/*/data/**/*.parquet"
    assert "contains coldq's own objects" in cloud.run_command("table", "add", "b", pattern, check=False).stderr


def test_reported_cost_of_copy_includes_its_publishing_query(cloud, tmp_path):
    cloud, path = cloud.with_catalog(tmp_path.name), tmp_path / "stats.json"
    run_sql(cloud, f"COPY (SELECT 1 AS x) TO 's3://{cloud.bucket}/out-{tmp_path.name}'", "--stats", path)
    costs = [float(row["cost_dollars"]) for row in csv.DictReader(io.StringIO(cloud.run_command("history").stdout))]
    assert len(costs) == 2 and json.loads(path.read_text())["cost_dollars"] == pytest.approx(sum(costs), abs=2e-6)


def test_interrupted_expiration_is_completed_by_the_next_run(cloud, tmp_path):
    """The tables are wide enough for their manifests to be objects."""
    cloud, prefix = cloud.with_catalog(tmp_path.name), f"{tmp_path.name}/catalog"
    columns = ", ".join(f"{index} AS c{index}" for index in range(200))
    run_sql(cloud, f"CREATE TABLE t AS SELECT {columns}; CREATE OR REPLACE TABLE t AS FROM t; INSERT INTO t FROM t")
    assert len(list_keys(cloud, f"{prefix}/manifests/")) == 3
    cloud.run_command("gc", "--version-retention", "0s")
    assert len(list_keys(cloud, f"{prefix}/manifests/")) == 2
    cloud.create_client().put_object(Bucket=cloud.bucket, Key=f"{prefix}/retained/{1:020}", Body=b"")

    assert "expired 2 dataset versions" in cloud.run_command("gc", "--version-retention", "1h").stderr

    assert list_keys(cloud, f"{prefix}/retained/") == [f"{prefix}/retained/{3:020}"]
    assert run_sql(cloud, "SELECT sum(c199) FROM t") == ["398"]

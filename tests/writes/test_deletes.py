"""What `DELETE` reads, refuses and remembers, and how it ends when other commits or faults intervene."""

import itertools
import json
import re
import signal
import threading
from dataclasses import replace
from datetime import UTC, date, datetime

import pyarrow as pa
import pytest

from harness.objects import list_paths, read_object
from harness.proxied_command import run_proxied_command
from harness.proxy import create_s3_error, forward_request
from tests.support.multipart_uploads import upload_in_parts
from tests.support.optimized_tables import Table
from tests.support.parquet_files import encode_file


@pytest.fixture
def table(cloud):
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[2, 1])
    table.put_file("day=1/b.parquet", id=[0])
    table.put_file("day=2/a.parquet", id=[5, 4, 3])
    table.add_files()
    return table


def read_ids(table):
    return [int(value) for value in table.run_sql("SELECT id FROM t ORDER BY rowid")]


def assert_is_refused(table, sql, message, *arguments):
    versions = table.cloud.run_command("table", "versions").stdout
    process = table.cloud.run_command("query", sql, *arguments, check=False)
    assert process.returncode == 1 and message in process.stderr, process.stderr
    assert table.cloud.run_command("table", "versions").stdout == versions


def list_deletions(table):
    history = json.loads(table.cloud.run_command("history", "--format", "json").stdout)
    return [entry for entry in reversed(history) if "DELETE" in entry["sql"]]


def test_invalid_statements_change_nothing(table):
    table.run_sql("CREATE VIEW v AS FROM t")
    for sql, message in {
        "DELETE t": "expected `FROM`",
        "DELETE FROM t WHERE": "expected a condition",
        "DELETE FROM t USING": "expected a table",
        "DELETE FROM t WHER id = 1": "expected the end",
        "DELETE FROM t LIMIT 1": "expected the end",
        "DELETE FROM t WHERE id > 1 LIMIT 1": "LIMIT",
        "DELETE FROM t WHERE id = 1) OR (true": "expected the end",
        "DELETE FROM t WHERE SELECT true": "syntax error",
        "DELETE FROM t WHERE (SELECT true) UNION (SELECT true)": "syntax error",
        "DELETE FROM t USING v UNION FROM t, v": "only tables and joins",
        "DELETE FROM t RETURNING id": "RETURNING is not supported",
        "DELETE FROM t WHERE max(id) > 1": "WHERE",
        "DELETE FROM t WHERE id = 0 OR error('stop')": "stop",
        "DELETE FROM v": "is a view",
        "DELETE FROM u": "does not exist",
        "CREATE TEMP TABLE t AS SELECT 1 AS id; DELETE FROM t": "temporary or local table",
    }.items():
        assert_is_refused(table, sql, message)
    assert_is_refused(table, "DELETE FROM t", "latest dataset version", "--dataset-version", 1)
    assert_is_refused(table, "DELETE FROM t", "detached", "--detach")


def test_whole_days_are_deleted_without_reading_a_file(table):
    table.run_sql("DELETE FROM t WHERE id = 2")
    assert table.cloud.estimate_query("DELETE FROM t WHERE id % 2 = 0")["bytes_scanned"] > 0
    assert table.cloud.estimate_query("DELETE FROM t WHERE id >= 3")["bytes_scanned"] == 0
    table.delete_file("day=1/a.parquet")
    assert "deleted 2 rows" in table.cloud.run_command("query", "DELETE FROM t WHERE day = 1").stderr
    assert read_ids(table) == [5, 4, 3]
    assert table.cloud.run_command("query", "FROM t WHERE id = 0", "--dataset-version", 2).stdout == "id,day\n0,1\n"
    outcomes = [(entry["status"], entry["row_count"], entry["committed_version"]) for entry in list_deletions(table)]
    assert outcomes == [("succeeded", 1, 2), ("succeeded", 2, 3)]
    assert "deleted 2 rows" in table.cloud.run_command("result", list_deletions(table)[-1]["query_id"]).stderr


def test_deletion_builds_only_the_manifests_of_its_files(cloud):
    """Each day fills one manifest."""
    table, body = Table(cloud), encode_file({"id": range(2048)}, row_group_size=1)
    for day, name in itertools.product(range(6), "ab"):
        table.client.put_object(Bucket=cloud.bucket, Key=f"{table.prefix}/day={day}/{name}.parquet", Body=body)
    table.add_files()
    for condition in ("rowid < 2048", "day = 2 AND id = 7", "day >= 4"):
        manifest_count = len(list_paths(table.cloud, "catalog/manifests/"))
        table.run_sql(f"DELETE FROM t WHERE {condition}")
        table.refresh_files()
        # The other object has the remembered files.
        assert len(list_paths(table.cloud, "catalog/manifests/")) <= manifest_count + 2
    assert table.run_sql("SELECT day, count(*) FROM t WHERE id < 9 GROUP BY 1 ORDER BY 1") == [
        "0,9",
        "1,18",
        "2,16",
        "3,18",
    ]


def test_conditions_see_the_sorted_part_and_not_its_sources(table):
    table.optimize_files()
    for condition in ("rowid = 0", "file_row_number = 0", "id = (SELECT id FROM t ORDER BY random() LIMIT 1)"):
        assert_is_refused(table, f"DELETE FROM t WHERE {condition}", "table promote")
    table.run_sql("DELETE FROM t WHERE filename LIKE '%/b.parquet'")
    table.run_sql("DELETE FROM t WHERE id = (SELECT id FROM t WHERE rowid = 3)")
    assert read_ids(table) == [0, 1, 2, 4, 5]
    table.promote_parts("--partition", "day=1")
    table.run_sql("DELETE FROM t WHERE rowid = 0; DELETE FROM main.t WHERE main.t.id = 5")
    assert table.run_sql("SELECT rowid, id, row_number() OVER () FROM t ORDER BY 1") == ["1,1,1", "2,2,2", "4,4,3"]
    table.optimize_files()
    assert table.run_sql("SELECT rowid, id FROM t ORDER BY 1") == ["0,1", "1,2", "2,4"]


def test_some_rows_of_a_part_need_readable_sources(table):
    def archive_file(request, _):
        response = forward_request(request)
        body = re.sub(rb"(b.parquet</Key>.*?<StorageClass>)\w*", rb"\1GLACIER", response.body)
        return replace(response, body=body) if "list-type" in request.target else response

    table.optimize_files()
    sql, message = "DELETE FROM t WHERE id = 1", "b.parquet`; restore them"
    assert message in run_proxied_command(table.cloud, archive_file, "query", sql).stderr
    table.put_file("day=1/b.parquet", id=[9])
    assert_is_refused(table, sql, message)
    table.delete_file("day=1/b.parquet")
    table.delete_file("day=2/a.parquet")
    assert_is_refused(table, sql, message)
    table.run_sql("DELETE FROM t WHERE day = (SELECT max(day) FROM t)")
    table.promote_parts()
    table.run_sql(sql)
    table.refresh_files()
    assert read_ids(table) == [0, 2]


def test_deleted_rows_return_only_if_accepted(table):
    table.run_sql("DELETE FROM t WHERE id IN (0, 4)")
    table.put_file("day=3/a.parquet", id=[6])
    table.refresh_files("--type", "id=INTEGER")
    assert read_ids(table) == [2, 1, 5, 3, 6]
    for name, ids in (("day=4/moved.parquet", [5, 4, 3]), ("day=1/late.parquet", [7]), ("day=2/a.parquet", [4, 5])):
        table.put_file(name, id=ids)
        table.assert_refresh_fails(f"{name}` may repeat rows")
        table.delete_file(name)
    table.refresh_files()
    table.put_file("day=2/a.parquet", id=[5, 4, 3])
    table.refresh_files()
    assert read_ids(table) == [2, 1, 5, 3, 6]
    table.put_file("day=2/a.parquet", id=[3, 4, 5])
    table.assert_refresh_fails("may repeat rows")
    table.refresh_files("--accept", f"{table.url}/day=2/", "--accept", f"{table.url}/day=1/b.parquet")
    assert read_ids(table) == [2, 1, 0, 3, 4, 5, 6]


@pytest.mark.parametrize(("day", "spelling"), [("1", "01"), ("2026-01-05", "20260105"), ("20260105", "2026-01-05")])
@pytest.mark.parametrize("condition", ["id = 1", "true"])
def test_deleted_rows_do_not_return_under_another_spelling_of_their_day(cloud, day, spelling, condition):
    table = Table(cloud)
    table.put_file(f"day={day}/a.parquet", id=[1, 2])
    table.add_files()
    table.run_sql(f"DELETE FROM t WHERE {condition}")
    table.put_file(f"day={spelling}/b.parquet", id=[2, 1])
    table.assert_refresh_fails("may repeat rows")


def test_deleted_date_overlaps_the_timestamps_of_its_day(cloud):
    table = Table(cloud)
    table.put_file("a.parquet", id=[1, 2], ts=[date(2026, 1, 5)] * 2)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE id = 1")
    table.put_file("b.parquet", id=[3], ts=pa.array([datetime(2026, 1, 6, tzinfo=UTC)], pa.timestamp("us")))
    table.refresh_files()
    table.put_file("c.parquet", id=[1], ts=pa.array([datetime(2026, 1, 5, 16, tzinfo=UTC)], pa.timestamp("us")))
    table.assert_refresh_fails("may repeat rows")


def test_table_without_rows_keeps_its_columns(table):
    uuids = Table(table.cloud)
    uuids.put_file("a.parquet", id=pa.array([bytes(16)], pa.uuid()))
    table.run_sql(f"CREATE TABLE u AS SELECT id, 1::HUGEINT AS day FROM '{uuids.url}/'")
    for name, value in (("t", "7"), ("u", "00000000-0000-0000-0000-00000000000B")):
        columns = table.run_sql(f"DESCRIBE {name}")
        table.run_sql(f"DELETE FROM {name}")
        table.cloud.run_command("table", "refresh")
        table.cloud.run_command("table", "optimize", name, "--sort-by", "id")
        table.cloud.run_command("gc", "--version-retention", "0s")
        assert (table.run_sql(f"DESCRIBE {name}"), table.run_sql(f"FROM {name}")) == (columns, [])
        table.run_sql(f"INSERT INTO {name} VALUES ('{value}', 1)")
        assert table.run_sql(f"FROM {name}") == [f"{value.lower()},1"]


def test_backup_keeps_the_bitmaps_of_a_parts_sources(table):
    table.run_sql("INSERT INTO t VALUES (7, 1), (6, 1); DELETE FROM t WHERE id IN (1, 4, 7)")
    table.optimize_files()
    table.cloud.run_command("gc", "--version-retention", "0s")
    prefix = f"backups/{table.prefix}"
    for path in list_paths(table.cloud, "catalog/"):
        upload_in_parts(table, f"{prefix}/{path}", read_object(table.cloud, path))
    table.cloud = table.cloud.with_catalog(prefix)
    table.put_file("day=1/b.parquet", id=[9])
    table.refresh_files("--accept", f"{table.url}/day=1/")
    table.run_sql("DELETE FROM t WHERE id = 3")
    assert read_ids(table) == [2, 9, 5, 6]


def run_with_concurrent_commits(table, sql, other_statements):
    """Commits one of `other_statements` just before each attempt of `sql` to commit."""
    lock, version_paths = threading.Lock(), set()

    def commit_first(request, _):
        if "/versions/0-reserved" in request.path:
            # Without a stored reservation, the other statement does not wait.
            return create_s3_error(403, "AccessDenied")
        if request.method == "PUT" and "/versions/" in request.path:
            # A hedge of the delayed PUT is the same attempt, and must not overtake the other statement.
            with lock:
                if other_statements and request.path not in version_paths:
                    version_paths.add(request.path)
                    table.run_sql(other_statements.pop())
        return forward_request(request)

    return run_proxied_command(table.cloud, commit_first, "query", sql)


@pytest.mark.parametrize(
    ("other_sql", "expected_ids", "run_count"),
    [
        ("CREATE TABLE unrelated AS SELECT 1", [2, 0, 5, 4, 3], 1),
        ("INSERT INTO t VALUES (1, 3), (6, 3)", [2, 0, 5, 4, 3, 6], 2),
        ("DELETE FROM t WHERE id = 2", [0, 5, 4, 3], 2),
        ("INSERT INTO cancelled VALUES (4)", [2, 0, 5, 3], 2),
        ("CREATE OR REPLACE VIEW v AS SELECT 5 AS id", [2, 1, 0, 4, 3], 2),
    ],
)
def test_deletion_is_serialized_after_a_concurrent_commit(table, other_sql, expected_ids, run_count):
    table.run_sql("CREATE TABLE cancelled AS SELECT 1 AS id; CREATE VIEW v AS FROM cancelled")
    run_with_concurrent_commits(table, "DELETE FROM t WHERE id IN (FROM v)", [other_sql]).check_returncode()
    assert read_ids(table) == expected_ids
    assert sum("FROM v" in entry["sql"] for entry in list_deletions(table)) == run_count


def test_deletion_fails_if_its_table_keeps_changing(table):
    process = run_with_concurrent_commits(table, "DELETE FROM t", ["INSERT INTO t VALUES (9, 1)"] * 5)
    assert process.returncode == 1 and "nothing was committed" in process.stderr
    assert read_ids(table) == [2, 1, 0, 5, 4, 3] + [9] * 5


@pytest.mark.parametrize("status", ["cancelled", "timed out", "failed"])
def test_fault_between_the_two_queries_changes_nothing(table, status):
    def fail_footer_request(request, process):
        if not request.path.endswith("/b.parquet"):
            return forward_request(request)
        if status == "cancelled" and not signals:
            signals.append(signal.SIGINT)
            process.send_signal(signal.SIGINT)
        return create_s3_error(403, "AccessDenied") if status == "failed" else create_s3_error(503, "SlowDown")

    table.optimize_files()
    signals, timeout = [], "5s" if status == "timed out" else "60s"
    sql = "DELETE FROM t WHERE id = 1"
    assert run_proxied_command(table.cloud, fail_footer_request, "query", "--timeout", timeout, sql).returncode != 0
    assert read_ids(table) == [0, 1, 2, 3, 4, 5]
    assert [entry["status"] for entry in list_deletions(table)] == [status]

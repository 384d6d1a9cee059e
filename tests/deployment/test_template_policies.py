"""Commands under the template's IAM statements, which proxies enforce for the client and for the workers."""

import io
import re
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from botocore.exceptions import ClientError
from pyarrow import parquet

from harness.cloud import create_boto3_client, list_scratch_buckets
from harness.objects import list_paths, read_object
from harness.process import wait_until
from tests.support.attempts import disable_backup_attempts
from tests.support.template_policies import RESOURCES, Principal, hash_user_name, start_account

BOB_QUERY_ID, WRITER_QUERY_ID = (f"e5c00000000{digit}{hash_user_name('bob')}12345678" for digit in "01")
EARLIER_QUERY_ID = "e5c00000000a123412345678"
# What an analyst can do, directly or through a plan for the shared functions.
ANALYST_ROLES = ["analyst", "deleter", "worker_function"]
LARGE_SQL = "SELECT random() AS x FROM range(200000)"


@pytest.fixture
def account(tmp_path):
    with start_account(tmp_path) as account:
        yield account


@pytest.fixture
def assume_role(account):
    return account.assume_role


def save_result(cloud, sql):
    query_id = cloud.run_command("query", sql, "--detach").stdout.strip()
    return query_id, cloud.run_command("result", query_id).stdout


def list_scratch_keys(cloud):
    client = cloud.create_client()
    listings = [client.list_objects_v2(Bucket=bucket) for bucket in list_scratch_buckets(cloud.bucket)]
    return [item["Key"] for listing in listings for item in listing.get("Contents", [])]


@pytest.mark.parametrize("role", ANALYST_ROLES)
@pytest.mark.parametrize("query_id", [BOB_QUERY_ID, WRITER_QUERY_ID, EARLIER_QUERY_ID])
@pytest.mark.parametrize("path", ["queries/{}", "outcomes/{}", "outcomes/{}.commit", "results/{}/0.parquet"])
def test_finished_query_of_another_user_cannot_be_overwritten_or_deleted(role, query_id, path):
    for action in ["s3:PutObject", "s3:DeleteObject"]:
        assert not Principal(role).is_allowed(action, f"coldq/{path.format(query_id)}")


@pytest.mark.parametrize("role", ANALYST_ROLES)
@pytest.mark.parametrize(
    "path",
    [
        "coldq/exports/bob/rows/data_1.parquet",
        "coldq/exports/rows.parquet",
        "coldq/catalog/data/A/0/B.parquet",
        "coldq/catalog/manifests/A",
        f"coldq/queries/{WRITER_QUERY_ID}",
        f"coldq/outcomes/{WRITER_QUERY_ID}",
        f"coldq/outcomes/{WRITER_QUERY_ID}.rerun",
        f"coldq-scratch-07/scratch/{WRITER_QUERY_ID}.commit.0.0.0",
    ],
)
def test_object_of_an_export_or_of_a_catalog_writer_cannot_be_created_or_deleted(role, path):
    for action in ["s3:PutObject", "s3:DeleteObject", "s3:AbortMultipartUpload"]:
        assert not Principal(role).is_allowed(action, path, is_conditional=True)


@pytest.mark.parametrize("role", ANALYST_ROLES)
def test_functions_of_catalog_writers_cannot_be_invoked(role):
    assert Principal(role).is_allowed("lambda:InvokeFunction", "coldq-worker-15")
    assert not any(Principal(role).is_allowed("lambda:InvokeFunction", f"coldq-writer-{index}") for index in range(16))


@pytest.mark.parametrize("role", ["analyst", "worker_function", "writer_function"])
def test_queue_of_wide_queries_is_writable(role):
    for action in ["s3:PutObject", "s3:DeleteObject"]:
        assert Principal(role).is_allowed(action, f"coldq-scratch-00/scratch/ticket.{BOB_QUERY_ID}")


def test_functions_of_catalog_writers_differ_only_in_their_role_and_concurrency():
    _, _, functions = RESOURCES["Fn::ForEach::Workers"]
    worker, writer = (functions[name + "${Index}"]["Properties"] for name in ["Worker", "Writer"])
    different_names = {name for name in worker | writer if worker.get(name) != writer.get(name)}
    assert different_names == {"FunctionName", "Role", "ReservedConcurrentExecutions"}
    writer_statements = Principal("writer_function").list_statements()
    assert [item for item in Principal("worker_function").list_statements() if item not in writer_statements] == []


def test_analyst_cannot_change_a_running_insert_of_a_writer(account, tmp_path):
    writer, analyst = account.assume_role("writer", "bob"), account.assume_role("analyst")
    writer.run_command("query", "CREATE TABLE t AS SELECT 1 AS n")
    (tmp_path / "rows.csv").write_text("n\n2\n")
    read_paths, has_tried = [], Event()

    def hold_read_of_local_table(request, enforce_policies):
        if request.method == "GET" and "-scratch-" in request.path and request.path.endswith(".parquet"):
            read_paths.append(request.path)
            has_tried.wait(120)
        return enforce_policies(request)

    def list_running_ids():
        return re.findall(r"^(\w{24}),.*\brunning\b", analyst.run_command("history").stdout, re.MULTILINE)

    account.intercept_requests("writer_function", hold_read_of_local_table)
    with ThreadPoolExecutor() as executor:
        arguments = ["INSERT INTO t FROM local", f"--table=local={tmp_path}/rows.csv", "--timeout=300s"]
        insertion = executor.submit(writer.run_command, "query", *arguments)
        try:
            wait_until(lambda: read_paths and list_running_ids(), "a worker reads the local table")
            [query_id] = list_running_ids()
            report = executor.submit(analyst.run_command, "result", query_id)
            commit_path = f"coldq-scratch-00/scratch/{query_id}.commit.0.0.0"
            for path in [read_paths[0], commit_path, f"coldq/outcomes/{query_id}"]:
                bucket, key = path.split("/", 1)
                with pytest.raises(ClientError, match="AccessDenied"):
                    create_boto3_client("s3", analyst.variables).put_object(Bucket=bucket, Key=key, IfNoneMatch="*")
            assert "AccessDenied" in analyst.run_command("cancel", query_id, check=False).stderr
        finally:
            has_tried.set()
    assert "wrote 1 row" in insertion.result().stderr and "wrote 1 row" in report.result().stderr
    assert analyst.run_command("query", "FROM t ORDER BY n").stdout == "n\n1\n2\n"


def test_variable_runs_all_queries_of_a_writer_on_its_own_functions(account):
    cloud, shared_requests = account.assume_role("writer", COLDQ_FUNCTIONS="writer"), []
    account.intercept_requests("worker_function", lambda request, _: shared_requests.append(request.path))
    statements = [
        "CREATE TEMP TABLE staged AS FROM range(10) r(n)",
        "CREATE TABLE t AS FROM staged",
        "COPY t TO 's3://coldq/exports/nightly'",
        "ATTACH 's3://coldq/users/alice' AS mine",
        "CREATE TABLE mine.t AS FROM 's3://coldq/exports/nightly'",
        "SELECT sum(n) AS total FROM mine.t",
    ]
    query_id = cloud.run_query("; ".join(statements)).statistics["query_id"]
    assert shared_requests == []
    account.intercept_requests("worker_function", lambda request, enforce_policies: enforce_policies(request))
    assert account.assume_role("analyst").run_command("query", f"FROM result_{query_id}").stdout == "total\n45\n"


def test_writer_changes_tables_and_collects_garbage(assume_role):
    cloud = assume_role("writer")
    cloud.run_command("query", "CREATE TABLE t AS FROM range(10) r(n); INSERT INTO t VALUES (10)")
    cloud.run_command("table", "optimize", "t", "--sort-by=n")
    cloud.run_command("query", "COPY (FROM range(5) r(n)) TO 's3://coldq/exports/days/1.parquet'")
    cloud.run_command("table", "add", "days", "s3://coldq/exports/days")
    cloud.run_command("query", "COPY (FROM range(5, 9) r(n)) TO 's3://coldq/exports/days/2.parquet'")
    view = "CREATE MATERIALIZED VIEW counts PARTITION BY n AS SELECT n, count(*) AS row_count FROM days GROUP BY n"
    cloud.run_command("query", f"{view}; CREATE TABLE p AS PIVOT days ON n")
    cloud.run_command("table", "refresh")
    cloud.run_command("query", "DELETE FROM days WHERE n = 0")
    assert cloud.run_command("query", "SELECT sum(row_count) AS total FROM counts").stdout == "total\n8\n"
    save_result(assume_role("analyst", "bob"), LARGE_SQL)
    cloud.run_command("gc", "--version-retention=0s", "--result-retention=0s")
    assert cloud.run_command("query", "SELECT sum(n) AS total FROM t").stdout == "total\n55\n"
    assert len(list_paths(cloud, "catalog/retained/")) == 1 and list_paths(cloud, "results/") == []


def test_analyst_maintains_an_own_catalog_and_cannot_change_another(assume_role):
    assume_role("writer").run_command("query", "CREATE TABLE t AS FROM range(10) r(n)")
    cloud, url = assume_role("analyst"), "s3://coldq/users/alice"
    shared_paths = list_paths(cloud, "catalog/")
    statements = [
        "CREATE TABLE mine.t AS FROM t",
        "BEGIN; INSERT INTO mine.t FROM t; DELETE FROM mine.t WHERE n < 5; COMMIT",
        "CREATE MATERIALIZED VIEW mine.counts PARTITION BY n AS SELECT n, count(*) AS row_count FROM t GROUP BY n",
        "REFRESH MATERIALIZED VIEW mine.counts",
        "CREATE VIEW mine.v AS SELECT sum(row_count) AS total FROM counts JOIN memory.t USING (n)",
    ]
    cloud.run_command("query", "; ".join([f"ATTACH '{url}' AS mine", *statements]))
    cloud.run_command("table", "optimize", "t", "--sort-by=n", "--catalog", url)
    cloud.run_command("table", "restore", "t", "--dataset-version=2", "--catalog", url)
    cloud.run_command("gc", "--version-retention=0s", "--catalog", url)
    assert cloud.run_command("query", f"ATTACH '{url}' AS mine; FROM mine.v").stdout == "total\n10\n"
    for sql in [
        "INSERT INTO t VALUES (1)",
        "DROP TABLE t",
        "ATTACH 's3://coldq/users/bob'; CREATE VIEW bob.v AS FROM t",
    ]:
        assert "AccessDenied" in cloud.run_command("query", sql, check=False).stderr
    assert list_paths(cloud, "catalog/") == shared_paths
    assert url in assume_role("writer").run_command("history").stdout


@pytest.mark.parametrize("role", ["worker_function", "writer_function", "analyst", "writer"])
def test_version_of_another_user_cannot_be_read_or_created(role):
    path, is_allowed = "coldq/users/bob/catalog/versions/1", Principal(role).is_allowed
    assert not is_allowed("s3:GetObject", path) and not is_allowed("s3:PutObject", path, True)
    assert not is_allowed("s3:PutObject", f"{path}/catalog/manifests/A", True)


def test_analyst_reads_all_results_and_deletes_own_ones_only_with_the_further_policy(assume_role):
    cloud, other = assume_role("analyst"), assume_role("deleter", "bob")
    for row_count in (10, 200_000):
        query_id, rows = save_result(cloud, f"SELECT random() FROM range({row_count})")
        assert other.run_command("query", f"SELECT count(*) AS n FROM result_{query_id}").stdout == f"n\n{row_count}\n"
        for deleter in [cloud, other]:
            assert "AccessDenied" in deleter.run_command("result", query_id, "--delete", check=False).stderr
        assert cloud.run_command("result", query_id).stdout == rows
        assume_role("deleter").run_command("result", query_id, "--delete")
        assert list_paths(cloud, f"results/{query_id}") == []


@pytest.mark.parametrize("row_count", [0, 10])
def test_files_that_another_analyst_creates_first_do_not_replace_a_small_result(assume_role, row_count):
    cloud, other_client = assume_role("analyst"), create_boto3_client("s3", assume_role("analyst", "bob").variables)
    query_id, rows = save_result(cloud, f"FROM range({row_count})")
    for _ in range(3):
        [url] = cloud.run_command("result", query_id, "--urls").stdout.split()
        path = url.removeprefix("s3://coldq/")
        assert parquet.read_table(io.BytesIO(read_object(cloud, path)))["range"].to_pylist() == list(range(row_count))
        # This deletion bypasses the policies, as if the other analyst had guessed the name.
        cloud.create_client().delete_object(Bucket="coldq", Key=path)
        other_client.put_object(Bucket="coldq", Key=path, Body=b"forged", IfNoneMatch="*")
    assert cloud.run_command("query", f"FROM result_{query_id}").stdout == rows
    [url] = cloud.run_command("result", query_id, "--urls").stdout.split()
    assume_role("writer").run_command("gc")
    assert url.removeprefix("s3://coldq/") in list_paths(cloud, "results/")
    assume_role("deleter").run_command("result", query_id, "--delete")
    assert list_paths(cloud, f"results/{query_id}") == []


def test_workers_delete_their_scratch_and_leave_the_file_of_a_lost_attempt_to_gc(account):
    cloud, lost_paths = account.assume_role("analyst"), set()

    def add_file_of_lost_attempt(request, enforce_policies):
        if request.method == "PUT" and "/outcomes/" in request.path:
            path = f"results/{request.path.rpartition('/')[2]}/{'0' * 16}-00000.parquet"
            cloud.create_client().put_object(Bucket="coldq", Key=path, Body=b"lost")
            lost_paths.add(path)
        return enforce_policies(request)

    account.assume_role("writer").run_command("query", "CREATE TABLE t AS FROM range(100000) r(n)")
    account.intercept_requests("worker_function", add_file_of_lost_attempt)
    result = cloud.with_task_size_factor(1).run_query("SELECT n % 7, count(*) FROM t GROUP BY 1", worker_count=4)
    assert result.table.num_rows == 7 and result.statistics["worker_count"] > 1
    # The worker that creates this claim deletes it with the other scratch objects.
    cleanup_key = f"scratch/{result.statistics['query_id']}.cleanup"
    wait_until(lambda: account.cloud.get_status()["running_worker_count"] == 0, "all workers have exited")
    assert cleanup_key not in list_scratch_keys(cloud) and list_paths(cloud, "results/") == list(lost_paths)
    account.assume_role("writer").run_command("gc")
    assert list_paths(cloud, "results/") == []


@pytest.mark.parametrize("role", ["analyst", "writer"])
def test_doctor_passes_and_tells_whether_the_role_can_change_tables(assume_role, role):
    report = assume_role(role).run_command("doctor").stderr
    assert ("cannot change tables" in report) == (role == "analyst")


@pytest.mark.parametrize("row_count", [0, 1000])
@pytest.mark.parametrize("name", ["rows", "rows.parquet"])
def test_analyst_exports_rows_only_to_an_own_directory_and_leaves_no_staged_copy(assume_role, name, row_count):
    cloud, other, url = assume_role("analyst"), assume_role("analyst", "bob"), f"s3://coldq/exports/alice/{name}"
    assert "AccessDenied" in other.run_command("query", f"COPY (SELECT 1) TO '{url}'", check=False).stderr
    disable_backup_attempts(cloud).run_command("query", f"COPY (FROM range({row_count})) TO '{url}'")
    assert other.run_command("query", f"SELECT count(*) AS n FROM '{url}'").stdout == f"n\n{row_count}\n"
    assert list_paths(cloud, "catalog/data/") == list_paths(cloud, "results/coldq-staged") == []

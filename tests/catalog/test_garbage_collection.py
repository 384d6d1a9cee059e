"""`gc` deletes only what its catalog wrote and nothing needs, by the store's clock."""

import json
import re
import subprocess
import threading
import time
from contextlib import contextmanager
from dataclasses import replace
from datetime import datetime, timedelta
from email.utils import formatdate

import pytest

from harness.objects import get_root_key, list_paths, read_object, write_object
from harness.process import build_environment, run_coldq, wait_until
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import create_s3_error, forward_request, start_proxy
from harness.tools import create_faketime_variables
from tests.support.attempts import disable_backup_attempts
from tests.support.backups import copy_paths, read_insertions

LARGE_SQL = "SELECT random() AS r FROM range(200000)"
TIME_DIGIT_COUNT = 11


@pytest.fixture(scope="module")
def proxied_cloud(tmp_path_factory):
    with start_proxied_cloud(tmp_path_factory.mktemp("cloud")) as proxied_cloud:
        yield proxied_cloud


@pytest.fixture
def installation(proxied_cloud, tmp_path):
    proxied_cloud.client_proxy.handler = proxied_cloud.worker_proxy.handler = forward_request
    return proxied_cloud.cloud.with_catalog(tmp_path.name)


def age_listings(age):
    """Returns a handler that reports every listed object as older by `age`."""

    def subtract_age(match):
        return b"<LastModified>%s<" % (datetime.fromisoformat(match[1].decode()) - age).isoformat().encode()

    def handle_request(request):
        response = forward_request(request)
        if "list-type=2" not in request.target:
            return response
        return replace(response, body=re.sub(b"<LastModified>(.*?)<", subtract_age, response.body))

    return handle_request


@contextmanager
def hold_requests(proxy, is_held):
    """Delays the matching requests until the block ends. Yields an event that the first one sets."""
    arrival, release = threading.Event(), threading.Event()

    def handle_request(request):
        if is_held(request):
            arrival.set()
            release.wait()
        return forward_request(request)

    proxy.handler = handle_request
    try:
        yield arrival
    finally:
        release.set()


def is_parquet_read(request):
    return request.method == "GET" and request.path.endswith(".parquet")


def run_sql(cloud, sql, *arguments):
    return cloud.run_command("query", sql, *arguments).stdout.strip()


def start_sql(cloud, sql):
    command = [cloud.binary_path, "query", sql]
    return subprocess.Popen(
        command, env=build_environment(cloud.variables), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )


def list_table_files(cloud):
    return [path for path in list_paths(cloud, "catalog/data/") if path.endswith(".parquet")]


def test_foreign_objects_under_the_catalog_survive(installation, proxied_cloud):
    run_sql(installation, "CREATE TABLE t AS SELECT 1 AS n")
    run_sql(installation, "INSERT INTO t VALUES (2)")
    paths = ["catalog/data/products/2025.csv", f"catalog/data/{'a' * 32}/0/notes.parquet", "catalog/retained/2024"]
    query_id = installation.run_command("query", "SELECT 1").stderr.split()[1]
    paths += [f"results/{query_id}.csv", f"results/{query_id}/notes.parquet"]
    for path in paths:
        write_object(installation, path, b"x")
    proxied_cloud.client_proxy.handler = age_listings(timedelta(days=2))
    installation.run_command("gc", "--version-retention=30d")
    assert set(paths) <= set(list_paths(installation))
    assert run_sql(installation, "FROM t", "--dataset-version=1") == "n\n1"


def test_version_age_is_that_of_the_stored_object(installation, proxied_cloud):
    for number in (1, 2):
        run_sql(installation, f"CREATE OR REPLACE TABLE t AS SELECT {number} AS n")
    proxied_cloud.client_proxy.handler = age_listings(timedelta(hours=1))
    assert "expired 0 dataset versions" in installation.run_command("gc", "--version-retention=2h").stderr
    assert "expired 1 dataset version " in installation.run_command("gc", "--version-retention=30m").stderr
    assert run_sql(installation, "FROM t") == "n\n2"


def test_one_wrong_clock_of_the_store_ends_no_retention(installation, proxied_cloud):
    run_sql(installation, "CREATE TABLE t AS SELECT 1 AS n; DROP TABLE t")
    query_id = installation.run_command("query", "SELECT 7 AS n").stderr.split()[1]
    proxied_cloud.client_proxy.handler = age_listings(timedelta(days=40))
    installation.run_command("gc", "--version-retention=30d", "--result-retention=30d")
    assert installation.run_command("result", query_id).stdout == "n\n7\n"
    assert run_sql(installation, "FROM t", "--dataset-version=1") == "n\n1"


def test_result_age_counts_from_its_outcome(installation):
    query_id = run_sql(installation, "SELECT 7 AS n", "--detach")
    installation.run_command("result", query_id)
    # The same outcome, for a query that started two hours ago. An ID starts with its inverted time.
    earlier_id = shift_query_id(query_id, timedelta(hours=2))
    write_object(installation, f"outcomes/{earlier_id}", read_object(installation, f"outcomes/{query_id}"))
    assert "deleted 0 results" in installation.run_command("gc", "--result-retention=1h").stderr
    assert "deleted 2 results" in installation.run_command("gc", "--result-retention=0s").stderr


def shift_query_id(query_id, age):
    """Returns the ID of a query that started earlier by `age`."""
    inverted_unix_ms = int(query_id[:TIME_DIGIT_COUNT], 16) + age // timedelta(milliseconds=1)
    return f"{inverted_unix_ms:0{TIME_DIGIT_COUNT}x}{query_id[TIME_DIGIT_COUNT:]}"


def test_running_query_keeps_the_files_of_its_expired_version(installation, proxied_cloud):
    run_sql(installation, "CREATE TABLE t AS FROM range(10) r(n)")
    with hold_requests(proxied_cloud.worker_proxy, is_parquet_read) as arrival:
        query_id = run_sql(installation, "SELECT sum(n) AS total FROM t", "--detach")
        assert arrival.wait(60)
        run_sql(installation, "DROP TABLE t")
        installation.run_command("gc", "--version-retention=0s")
    assert installation.run_command("result", query_id).stdout == "total\n45\n"
    assert "expired" in installation.run_command("query", "FROM t", "--dataset-version=1", check=False).stderr
    installation.run_command("gc", "--version-retention=30d")
    assert list_table_files(installation) == []


@pytest.mark.parametrize("is_coldq_url", [False, True])
def test_running_query_keeps_the_files_of_its_attached_version(installation, proxied_cloud, is_coldq_url):
    own = installation.with_catalog(f"{get_root_key(installation)}users/alice")
    url = own.variables["COLDQ_URL"]
    run_sql(installation, f"ATTACH '{url}' AS mine; CREATE TABLE mine.t AS FROM range(10) r(n)")
    with hold_requests(proxied_cloud.worker_proxy, is_parquet_read) as arrival:
        query_id = run_sql(installation, f"ATTACH '{url}' AS mine; SELECT sum(n) AS total FROM mine.t", "--detach")
        assert arrival.wait(60)
        run_sql(installation, f"ATTACH '{url}' AS mine; DROP TABLE mine.t")
        collector, arguments = (own, []) if is_coldq_url else (installation, ["--catalog", url])
        collector.run_command("gc", "--version-retention=0s", *arguments)
    assert installation.run_command("result", query_id).stdout == "total\n45\n"
    assert list_table_files(own) != []
    collector.run_command("gc", "--version-retention=30d", *arguments)
    assert list_table_files(own) == []


def test_gc_from_another_installation_keeps_the_files_of_a_running_query(installation, proxied_cloud):
    run_sql(installation, "CREATE TABLE t AS FROM range(10) r(n)")
    other = installation.with_catalog(f"other-{get_root_key(installation)}")
    with hold_requests(proxied_cloud.worker_proxy, is_parquet_read) as arrival:
        query_id = run_sql(installation, "SELECT sum(n) AS total FROM t", "--detach")
        assert arrival.wait(60)
        run_sql(installation, "DROP TABLE t")
        other.run_command("gc", "--version-retention=0s", "--catalog", installation.variables["COLDQ_URL"])
    assert installation.run_command("result", query_id).stdout == "total\n45\n"


@pytest.mark.parametrize(("shared_key", "attached_key"), [("a", "ab"), ("a", "a/users/b"), ("a/b", "a")])
def test_gc_of_one_catalog_keeps_the_objects_of_the_other(installation, proxied_cloud, shared_key, attached_key):
    shared, own = (installation.with_catalog(get_root_key(installation) + key) for key in (shared_key, attached_key))
    url = own.variables["COLDQ_URL"]
    for name in ["t", "mine.t"] * 2:
        run_sql(shared, f"ATTACH '{url}' AS mine; CREATE OR REPLACE TABLE {name} AS FROM range(10) r(n)")
    proxied_cloud.client_proxy.handler = age_listings(timedelta(days=2))
    for collected, other, arguments in [(own, shared, ["--catalog", url]), (shared, own, [])]:
        other_paths = list_paths(other, "catalog/")
        assert "warning" not in shared.run_command("gc", "--version-retention=0s", *arguments).stderr
        assert len(list_table_files(collected)) == 1
        assert list_paths(other, "catalog/") == other_paths
    assert run_sql(shared, f"ATTACH '{url}' AS mine; SELECT count(*) AS n FROM t, mine.t") == "n\n100"


def test_running_query_keeps_the_result_that_it_reads(installation, proxied_cloud):
    input_id = run_sql(installation, LARGE_SQL, "--detach")
    run_sql(installation, f"CREATE VIEW v AS FROM result_{input_id}")
    with hold_requests(proxied_cloud.worker_proxy, is_parquet_read) as arrival:
        query_id = run_sql(installation, "SELECT count(*) FILTER (r * r < 1) AS n FROM v", "--detach")
        assert arrival.wait(60)
        installation.run_command("gc", "--result-retention=0s")
    assert installation.run_command("result", query_id).stdout == "n\n200000\n"
    assert "deleted 2 results" in installation.run_command("gc", "--result-retention=0s").stderr


def test_old_upload_stays_while_a_query_may_read_it(installation, proxied_cloud):
    run_sql(installation, "CREATE TABLE t AS FROM range(10) r(n)")
    client, bucket = installation.create_client(), f"{installation.bucket}-scratch-00"
    with hold_requests(proxied_cloud.worker_proxy, is_parquet_read):
        query_id = run_sql(installation, "SELECT sum(n) FROM t", "--detach")
        key = f"{get_root_key(installation)}scratch/{shift_query_id(query_id, timedelta(hours=2))}.0.parquet"
        client.put_object(Bucket=bucket, Key=key, Body=b"x")
        installation.run_command("gc")
        assert client.list_objects_v2(Bucket=bucket, Prefix=key)["KeyCount"] == 1
    installation.run_command("result", query_id)
    installation.run_command("gc")
    assert client.list_objects_v2(Bucket=bucket, Prefix=key)["KeyCount"] == 0


def test_insertion_commits_after_its_base_version_has_expired(installation, proxied_cloud):
    run_sql(installation, "CREATE TABLE t AS SELECT 2 AS n")
    direct = replace(installation, variables=installation.loader_variables)
    with hold_requests(proxied_cloud.client_proxy, is_record_write) as arrival:
        insertion = start_sql(installation, "INSERT INTO t VALUES (1)")
        assert arrival.wait(60)
        direct.run_command("table", "optimize", "t", "--sort-by=n")
        assert "1 written file" in direct.run_command("gc", "--version-retention=0s").stderr
    assert insertion.wait() == 0, insertion.stderr.read()
    assert run_sql(installation, "FROM t") == "n\n2\n1"


def is_record_write(request):
    return request.method == "PUT" and request.path.endswith("write.json")


def is_version_write(request):
    return request.method == "PUT" and "/catalog/versions/" in request.path


def test_write_without_a_version_is_deleted_after_a_day_and_cannot_commit(installation, proxied_cloud):
    run_sql(installation, "CREATE TABLE dropped AS SELECT 0 AS n")
    run_sql(installation, "DROP TABLE dropped")
    run_sql(installation, "CREATE TABLE t AS SELECT 1 AS n")
    installation.run_command("gc")
    committed_paths = list_table_files(installation)
    with start_proxy(proxied_cloud.client_proxy.upstream_url) as proxy:
        with hold_requests(proxy, is_version_write) as arrival:
            variables = {**installation.variables, "AWS_ENDPOINT_URL_S3": proxy.url}
            insertion = start_sql(replace(installation, variables=variables), "INSERT INTO t VALUES (2)")
            assert arrival.wait(60)
            installation.run_command("gc")
            assert len(list_table_files(installation)) > len(committed_paths)
            proxied_cloud.client_proxy.handler = age_listings(timedelta(days=2))
            installation.run_command("gc")
            assert list_table_files(installation) == committed_paths
        assert insertion.wait() == 1
    assert run_sql(installation, "FROM t") == "n\n1"
    assert run_sql(installation, "FROM dropped", "--dataset-version=1") == "n\n0"


@pytest.mark.parametrize("is_source_first", [False, True])
def test_confirmed_write_survives_a_copy_that_replaces_its_version(installation, proxied_cloud, is_source_first):
    installation = disable_backup_attempts(installation)
    source = installation.with_catalog(f"source-{get_root_key(installation)}")
    run_sql(source, "CREATE TABLE t AS SELECT 1 AS n")
    copy_paths(source, installation, bool)
    for cloud, value in [(source, 2), (installation, 3)][:: 1 if is_source_first else -1]:
        run_sql(cloud, f"INSERT INTO t VALUES ({value})")
    # An earlier release stores no head, and neither does a client that is cut off after its commit.
    head_key = get_root_key(installation) + min(list_paths(installation, "catalog/versions/"))
    installation.create_client().delete_object(Bucket=installation.bucket, Key=head_key)
    copy_paths(source, installation, bool)
    paths = list_table_files(installation)
    assert len(paths) == 3
    proxied_cloud.client_proxy.handler = age_listings(timedelta(days=2))

    assert "may hold the rows of version 2" in installation.run_command("gc").stderr

    assert list_table_files(installation) == paths
    assert read_insertions(installation)[:: 1 if is_source_first else -1] == [("succeeded", "2"), ("unknown", "")]


def test_record_of_another_installation_gets_its_outcome_in_this_one(installation, proxied_cloud):
    run_sql(installation, "CREATE TABLE t AS FROM range(10) r(n)")
    other = installation.with_catalog(f"{get_root_key(installation)}other")
    with hold_requests(proxied_cloud.worker_proxy, is_parquet_read):
        query_id = run_sql(installation, "SELECT sum(n) AS total FROM t", "--detach")
        write_object(other, f"queries/{query_id}", read_object(installation, f"queries/{query_id}"))
        other.run_command("cancel", query_id)
    assert list_paths(other, "outcomes/") == [f"outcomes/{query_id}"]
    assert installation.run_command("result", query_id).stdout == "total\n45\n"


def test_result_file_that_is_replaced_at_once_fails_its_readers(installation, proxied_cloud):
    query_id = run_sql(installation, LARGE_SQL, "--detach")
    path = installation.run_command("result", query_id, "--urls").stdout.split()[0].split(get_root_key(installation))[1]
    body = bytearray(read_object(installation, path))
    body[len(body) // 2] ^= 1
    write_object(installation, path, bytes(body))
    proxied_cloud.client_proxy.handler = age_listings(timedelta(hours=1))
    assert (
        "it has checksum="
        in installation.run_command("query", f"SELECT sum(r) FROM result_{query_id}", check=False).stderr
    )


def test_table_without_its_write_record_survives(installation, proxied_cloud):
    run_sql(installation, "CREATE TABLE t AS SELECT 1 AS n")
    [path] = [path for path in list_paths(installation, "catalog/data/") if path.endswith("write.json")]
    installation.create_client().delete_object(Bucket=installation.bucket, Key=get_root_key(installation) + path)
    proxied_cloud.client_proxy.handler = age_listings(timedelta(days=2))
    installation.run_command("gc")
    assert run_sql(installation, "FROM t") == "n\n1"


@pytest.mark.parametrize("age_days", [0, 2])
@pytest.mark.parametrize("file_urls", [[], ["s3://bucket/other.parquet"]])
def test_file_that_a_version_names_survives_a_record_that_omits_it(installation, proxied_cloud, file_urls, age_days):
    run_sql(installation, "CREATE TABLE t AS SELECT 1 AS n; CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
    for path in filter(lambda path: path.endswith("write.json"), list_paths(installation, "catalog/data/")):
        record = json.loads(read_object(installation, path))
        write_object(installation, path, json.dumps(record | {"content": {"file_urls": file_urls}}).encode())
    proxied_cloud.client_proxy.handler = age_listings(timedelta(days=age_days))
    assert "warning" not in installation.run_command("gc").stderr
    for number in (1, 2):
        assert (
            run_sql(installation, "SELECT n FROM t WHERE random() < n", f"--dataset-version={number}") == f"n\n{number}"
        )


@pytest.mark.parametrize("is_attached", [False, True])
def test_backup_lease_defers_deletion_for_a_week(installation, proxied_cloud, is_attached):
    own = installation.with_catalog(f"{get_root_key(installation)}users/alice") if is_attached else installation
    arguments = ["gc", "--version-retention=0s", *["--catalog", own.variables["COLDQ_URL"]] * is_attached]
    run_sql(own, "CREATE TABLE t AS SELECT 1 AS n; DROP TABLE t")
    write_object(installation, "catalog/retained/backup-1", b"")
    for age_days in (0, 6, 8):
        proxied_cloud.client_proxy.handler = age_listings(timedelta(days=age_days))
        assert ("retained/backup-1" in installation.run_command(*arguments).stderr) == (age_days < 7)
        assert bool(list_table_files(own)) == (age_days < 7)


def test_backup_lease_of_an_enclosing_url_defers_deletion(installation, proxied_cloud):
    own = installation.with_catalog(f"{get_root_key(installation)}users/alice")
    run_sql(own, "CREATE TABLE t AS SELECT 1 AS n; DROP TABLE t")
    write_object(installation, "catalog/retained/backup-1", b"")
    assert "retained/backup-1" in own.run_command("gc", "--version-retention=0s").stderr
    assert list_table_files(own)

    def deny_other_prefixes(request):
        is_denied = request.method == "GET" and "list-type" in request.target and "backup-" in request.target
        is_denied &= "alice" not in request.target
        return create_s3_error(403, "AccessDenied") if is_denied else age_listings(age)(request)

    # Credentials that may not list the lease collect once it has certainly ended.
    proxied_cloud.client_proxy.handler, arguments = deny_other_prefixes, ["gc", "--version-retention=0s"]
    for age in (timedelta(days=0), timedelta(days=6), timedelta(days=8)):
        variables = {**own.get_variables(arguments), **create_faketime_variables(f"+{age.days}d")}
        process = run_coldq(*arguments, variables=variables)
        assert "is denied" in process.stderr and bool(list_table_files(own)) == (age.days < 7)


@pytest.mark.parametrize("wrong_clock", ["response", "lease"])
def test_one_wrong_clock_in_the_store_does_not_end_a_backup_lease(installation, proxied_cloud, wrong_clock):
    def advance_date(request):
        response = forward_request(request)
        if response.status != 200 or "list-type" not in request.target or "backup-" not in request.target:
            return response
        headers = [header for header in response.headers if header[0].lower() != "date"]
        return replace(response, headers=[*headers, ("Date", formatdate(time.time() + 8 * 86_400, usegmt=True))])

    run_sql(installation, "CREATE TABLE t AS SELECT 1 AS n; DROP TABLE t")
    # The script of an earlier release stores no number.
    write_object(installation, "catalog/retained/backup-1", b"%d\n" % time.time() if wrong_clock == "lease" else b"")
    proxied_cloud.client_proxy.handler = age_listings(timedelta(days=8)) if wrong_clock == "lease" else advance_date
    assert "retained/backup-1" in installation.run_command("gc", "--version-retention=0s").stderr
    assert list_table_files(installation)
    write_object(installation, "catalog/retained/backup-1", b"%d\n" % (time.time() - 8 * 86_400))
    installation.run_command("gc", "--version-retention=0s")
    assert not list_table_files(installation)


def test_one_wrong_clock_in_the_store_deletes_no_files_of_a_running_write(installation, proxied_cloud):
    def advance_date(request):
        response = forward_request(request)
        if response.status != 200 or not re.search("catalog%2Fdata|staged-copy", request.target):
            return response
        headers = [header for header in response.headers if header[0].lower() != "date"]
        return replace(response, headers=[*headers, ("Date", formatdate(time.time() + 2 * 86_400, usegmt=True))])

    paths = [f"catalog/data/{'0' * 32}/0/{'0' * 32}.parquet", f"results/coldq-staged-copy-{'0' * 32}/0.parquet"]
    run_sql(installation, "CREATE VIEW v AS SELECT 1")
    for path in paths:
        write_object(installation, path, b"rows")
    proxied_cloud.client_proxy.handler = advance_date
    installation.run_command("gc")
    assert list_paths(installation, "catalog/data/") + list_paths(installation, "results/coldq-staged") == paths
    proxied_cloud.client_proxy.handler = age_listings(timedelta(days=2))
    installation.run_command("gc")
    assert not {*list_paths(installation, "catalog/data/"), *list_paths(installation, "results/")} & {*paths}


def test_saved_result_cannot_become_a_table(installation):
    query_id = installation.run_command("query", "--detach", LARGE_SQL).stdout.strip()
    url = installation.run_command("result", query_id, "--urls").stdout.split()[0]
    for table_url in (url, url.rpartition("/")[0] + "/"):
        assert "is in a saved result" in installation.run_command("table", "add", "t", table_url, check=False).stderr
    assert run_sql(installation, f"SELECT count(*) > 0 AS has_rows FROM '{url}'") == "has_rows\ntrue"


def test_damaged_write_record_is_skipped(installation):
    run_sql(installation, "CREATE TABLE t AS SELECT 1 AS n")
    [path] = [path for path in list_paths(installation, "catalog/data/") if path.endswith("write.json")]
    write_object(installation, path, b"{")
    assert path in installation.run_command("gc").stderr
    assert run_sql(installation, "FROM t") == "n\n1"


def test_overdue_query_with_a_damaged_plan_gets_its_timeout(installation):
    query_id = run_sql(installation, "SELECT 1", "--detach")
    installation.run_command("result", query_id)
    stored = json.loads(read_object(installation, f"queries/{query_id}"))
    content, earlier_id = stored["content"], shift_query_id(query_id, timedelta(hours=2))
    content["record"] |= {"query_id": earlier_id, "started_unix_ms": 0, "deadline_unix_ms": 1000}
    content["launch"]["plan"] = "AAAA"
    write_object(installation, f"queries/{earlier_id}", json.dumps(stored).encode())
    assert "committed 1 overdue timeout" in installation.run_command("gc").stderr


def test_losing_attempt_deletes_its_result_files(installation, proxied_cloud):
    stored_paths = set()

    def wait_for_second_attempt(request):
        response = forward_request(request)
        if request.method == "PUT" and request.path.endswith(".parquet"):
            stored_paths.add(request.path)
            wait_until(lambda: len(stored_paths) > 1, "two attempts have stored their file", interval_seconds=0.005)
        return response

    proxied_cloud.worker_proxy.handler = wait_for_second_attempt
    query_id = installation.run_command("query", LARGE_SQL).stderr.split()[1]
    [url] = installation.run_command("result", query_id, "--urls").stdout.split()
    wait_until(lambda: installation.get_status()["running_worker_count"] == 0, "all workers have exited")
    assert list_paths(installation, "results/") == [url.split(get_root_key(installation))[1]]


@pytest.mark.parametrize("age_days", [0, 2])
def test_transaction_commits_only_if_gc_has_kept_its_files(installation, proxied_cloud, age_days):
    installation = disable_backup_attempts(installation)
    run_sql(installation, "CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS FROM t")
    committed_paths = list_table_files(installation)
    with start_proxy(proxied_cloud.client_proxy.upstream_url) as proxy:
        with hold_requests(proxy, is_version_write) as arrival:
            variables = {**installation.variables, "AWS_ENDPOINT_URL_S3": proxy.url}
            sql = "BEGIN; CREATE TABLE u AS SELECT 2; DELETE FROM t; INSERT INTO t FROM u; COMMIT"
            transaction = start_sql(replace(installation, variables=variables), sql)
            assert arrival.wait(60)
            proxied_cloud.client_proxy.handler = age_listings(timedelta(days=age_days))
            installation.run_command("gc", "--version-retention", "0s")
            assert (list_table_files(installation) == committed_paths) == bool(age_days)
        assert ("garbage collection has deleted" in transaction.communicate()[1]) == bool(age_days)
    assert run_sql(installation, "FROM t") == ("n\n1" if age_days else "n\n2")

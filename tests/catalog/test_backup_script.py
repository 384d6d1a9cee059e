"""The backup script of `docs/versions.md`, run with the AWS CLI beside other commands."""

import re
import subprocess
import sys
import threading
from urllib.parse import unquote

import pytest

from harness.objects import get_root_key, list_paths
from harness.process import REPOSITORY_DIRECTORY, build_environment
from harness.proxy import create_s3_error, forward_request, start_proxy
from harness.tools import require_packages


@pytest.fixture
def source(cloud, tmp_path):
    return cloud.with_catalog(f"{tmp_path.name}-source")


@pytest.fixture
def backup(cloud, tmp_path):
    return cloud.with_catalog(f"{tmp_path.name}-backup")


def run_backup(source, backup, handler=forward_request):
    [script] = re.findall(r"(?s)```sh\n(set -eu\n.*?)```", (REPOSITORY_DIRECTORY / "docs/versions.md").read_text())
    for name, cloud in {"source_url": source, "backup_url": backup}.items():
        script = re.sub(f"(?m)^{name}=.*", f"{name}={cloud.variables['COLDQ_URL'].rstrip('/')}", script)
    with start_proxy(source.loader_variables["AWS_ENDPOINT_URL_S3"], handler) as proxy:
        function = f'aws() {{ {sys.executable} -m awscli --endpoint-url {proxy.url} "$@" --only-show-errors; }}\n'
        variables = {"PYTHONPATH": str(require_packages("s3-clients")), "AWS_EC2_METADATA_DISABLED": "true"}
        environment = build_environment({**source.loader_variables, **variables})
        return subprocess.run(["sh", "-c", function + script], env=environment, capture_output=True, text=True)


def locate_own_catalog(cloud):
    return f"s3://{cloud.bucket}/{get_root_key(cloud)}users/alice"


def run_sql(cloud, sql, *arguments):
    return cloud.run_command("query", f"ATTACH '{locate_own_catalog(cloud)}' AS mine; {sql}", *arguments).stdout


def read_tables(cloud):
    for arguments in ([], ["--catalog", locate_own_catalog(cloud)]):
        cloud.run_command("table", "refresh", *arguments)
    return run_sql(cloud, "FROM (FROM t UNION ALL FROM mine.t) WHERE random() < n").split()[1:]


def test_backup_beside_commits_and_gc_has_the_files_of_every_catalog(source, backup):
    replace_tables = "CREATE OR REPLACE TABLE t AS SELECT 1 AS n; CREATE OR REPLACE TABLE mine.t AS SELECT 1 AS n;"
    # The ninth commit and each later one delete a head.
    run_sql(source, replace_tables * 8)
    listing_count, lock = 0, threading.Lock()

    def change_source_after_listing(request):
        nonlocal listing_count
        response = forward_request(request)
        if f"prefix={get_root_key(source)}" in unquote(request.target):
            with lock:
                listing_count += 1
                run_sql(source, replace_tables)
                for arguments in ([], ["--catalog", locate_own_catalog(source)]):
                    source.run_command("gc", "--version-retention=0s", *arguments)
                if listing_count == 3:
                    query_ids.append(run_sql(source, "SELECT random() FROM range(200000)", "--detach").strip())
                    source.run_command("result", query_ids[0], "--urls")
                elif listing_count == 4:
                    source.run_command("result", query_ids[0], "--delete")
        return response

    query_ids = []
    process = run_backup(source, backup, change_source_after_listing)

    assert process.returncode == 0, process.stderr
    assert "catalog/versions/0-" in process.stderr and f"results/{query_ids[0]}" in process.stderr
    assert read_tables(backup) == ["1", "1"]
    assert "deleted 0 written files" not in source.run_command("gc", "--version-retention=0s").stderr
    assert not any("backup-" in path for cloud in (source, backup) for path in list_paths(cloud))


def test_interrupted_backup_leaves_the_earlier_one_readable(source, backup):
    def deny_table_files(request):
        is_table_file = request.method == "PUT" and "/catalog/data/" in request.path
        return create_s3_error(403, "AccessDenied") if is_table_file else forward_request(request)

    run_sql(source, "CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE mine.t AS SELECT 1 AS n")
    assert run_backup(source, backup).returncode == 0
    run_sql(source, "INSERT INTO t VALUES (2); INSERT INTO mine.t VALUES (2)")
    assert run_backup(source, backup, deny_table_files).returncode != 0
    assert read_tables(backup) == ["1", "1"]

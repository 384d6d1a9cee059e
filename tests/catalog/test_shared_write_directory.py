"""Two writes that got the same directory delete none of each other's committed files."""

import json
import re
import threading
from urllib.parse import unquote

import pytest

from harness.objects import get_root_key, list_paths, read_object, write_object
from harness.proxied_cloud import start_proxied_cloud
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request

DIRECTORY_PATTERN = re.compile("catalog/data/[0-9a-f]{32}/")


@pytest.fixture(scope="module")
def proxied_cloud(tmp_path_factory):
    with start_proxied_cloud(tmp_path_factory.mktemp("cloud")) as proxied_cloud:
        yield proxied_cloud


@pytest.fixture
def installation(proxied_cloud, tmp_path):
    proxied_cloud.client_proxy.handler = proxied_cloud.worker_proxy.handler = forward_request
    installation = proxied_cloud.cloud.with_catalog(tmp_path.name)
    installation.run_command("query", "CREATE TABLE t AS SELECT 1 AS n")
    return installation


@pytest.mark.parametrize(
    ("sql", "is_success"),
    [
        ("INSERT INTO t VALUES (2)", False),
        ("CREATE TABLE u (n INTEGER)", False),
        ("INSERT INTO t SELECT 2 WHERE false", True),
        ("INSERT INTO t SELECT ('x' || range)::INTEGER FROM range(3)", False),
    ],
)
def test_write_keeps_the_files_of_the_write_that_owns_its_directory(installation, proxied_cloud, sql, is_success):
    [record_path] = [path for path in list_paths(installation, "catalog/data/") if path.endswith("write.json")]
    record, other_objects, lock = json.loads(read_object(installation, record_path)), {}, threading.Lock()

    def occupy_directory(request):
        match = DIRECTORY_PATTERN.search(unquote(request.target))
        with lock:
            if match and not other_objects:
                file_path = f"{match[0]}0/{'0' * 32}.parquet"
                record["content"]["file_urls"] = [f"s3://{installation.bucket}/{get_root_key(installation)}{file_path}"]
                other_objects.update({file_path: b"rows", f"{match[0]}write.json": json.dumps(record).encode()})
                for path, body in other_objects.items():
                    write_object(installation, path, body)
        return forward_request(request)

    proxied_cloud.client_proxy.handler = proxied_cloud.worker_proxy.handler = occupy_directory
    process = installation.run_command("query", sql, check=False)

    assert (process.returncode == 0) == is_success, process.stderr
    assert other_objects and set(other_objects) <= set(list_paths(installation))
    assert installation.run_command("query", "FROM t").stdout == "n\n1\n"


def test_write_whose_files_another_has_deleted_commits_nothing(installation):
    def clear_directory(request, process):
        if request.method == "PUT" and request.path.endswith("write.json"):
            for path in list_paths(installation, DIRECTORY_PATTERN.search(request.path)[0]):
                key = get_root_key(installation) + path
                installation.create_client().delete_object(Bucket=installation.bucket, Key=key)
        return forward_request(request)

    process = run_proxied_command(installation, clear_directory, "query", "INSERT INTO t VALUES (2)")

    assert process.returncode == 1 and "nothing was committed" in process.stderr
    assert installation.run_command("query", "FROM t").stdout == "n\n1\n"

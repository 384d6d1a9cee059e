"""Known issues: refreshes that never commit, and a check of a view that outlasts its timeout."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest

from harness.proxy import forward_request, start_proxy
from tests.support.limited_clients import run_limited_query
from tests.support.parquet_files import add_files, encode_file


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def add_table(cloud, name, file_count, create_body):
    """Returns the cloud with a catalog `name`, whose table `t` has the file `create_body(index)` for each index."""
    cloud, client = cloud.with_catalog(f"catalogs/{name}"), cloud.create_client()

    def upload_file(index):
        client.put_object(Bucket=cloud.bucket, Key=f"data/{name}/{index:05}.parquet", Body=create_body(index))

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(upload_file, range(file_count)))
    cloud.add_tables({"t": f"s3://{cloud.bucket}/data/{name}/"})
    return cloud


@mark_issue("each insertion into the table makes the refresh start again")
def test_refresh_commits_while_rows_are_inserted(cloud, tmp_path):
    """An insertion commits during each upload of the table's manifest, as it does if a table has very many files."""
    random = np.random.default_rng(0)

    def create_body(_):
        return encode_file({f"c{index}": random.random(2) for index in range(100)})

    cloud = add_table(cloud, tmp_path.name, 60, create_body)
    cloud.create_client().put_object(Bucket=cloud.bucket, Key=f"data/{tmp_path.name}/new.parquet", Body=create_body(0))
    insertion_count, max_insertion_count = 0, 6

    def insert_during_upload(request):
        nonlocal insertion_count
        if request.method == "PUT" and "/manifests/" in request.path and insertion_count < max_insertion_count:
            insertion_count += 1
            cloud.run_command("query", "INSERT INTO t (c0) VALUES (1)")
        return forward_request(request)

    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], insert_during_upload) as proxy:
        proxied_cloud = replace(cloud, variables={**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        proxied_cloud.run_command("table", "refresh", "t", "--timeout=5m")
    assert insertion_count < max_insertion_count


@pytest.mark.slow
@mark_issue("a refresh cannot divide the values of one file, and a task cannot write that many partitions")
def test_materialized_view_with_very_many_partitions_is_refused_or_can_be_refreshed(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"id": range(40_000)}})
    sql = "CREATE MATERIALIZED VIEW counts PARTITION BY id AS SELECT id, count(*) AS row_count FROM t GROUP BY id"
    cloud.run_command("query", sql, check=False)
    process = cloud.run_command("table", "refresh", check=False)
    assert process.returncode == 0, process.stderr


@pytest.mark.slow
@mark_issue("each file is hashed for each range that it overlaps, without a check of the deadline")
def test_timeout_covers_the_creation_of_a_view_whose_files_overlap(cloud, tmp_path):
    file_count = 50_000
    cloud = add_table(cloud, tmp_path.name, file_count, lambda index: encode_file({"id": [index, index + file_count]}))
    sql = "CREATE MATERIALIZED VIEW counts PARTITION BY id AS SELECT id, count(*) AS row_count FROM t GROUP BY id"
    process = run_limited_query(cloud, sql, "--timeout=3s", cpu_seconds=5)
    assert process.returncode in (0, 1)

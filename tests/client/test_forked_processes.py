"""Forked processes draw their own IDs, and a client never takes another's query for its own."""

import sys
import uuid
from dataclasses import replace

from harness.proxy import forward_request, start_proxy

CHILD_COUNT = 4


def test_forked_children_keep_each_others_writes(start_process, package_path, cloud):
    own_cloud = cloud.with_catalog(f"catalogs/{uuid.uuid4().hex}")
    export_url = f"s3://{cloud.bucket}/exports/{uuid.uuid4().hex}/"
    script = f"""
import os, coldq
coldq.connect().sql("CREATE TABLE t AS SELECT -1 AS k")
for index in range({CHILD_COUNT}):
    if os.fork() == 0:
        connection = coldq.connect()
        connection.sql(f"INSERT INTO t VALUES ({{index}})")
        connection.sql(f"COPY (SELECT {{index}} AS k) TO '{export_url}{{index}}.parquet'")
        os._exit(0)
    assert os.wait()[1] == 0
"""
    variables = {"PYTHONPATH": str(package_path), "COLDQ_URL": own_cloud.variables["COLDQ_URL"]}
    process = start_process(sys.executable, "-c", script, variables=variables)
    _, stderr = process.communicate()

    assert process.returncode == 0, stderr
    assert own_cloud.run_query("FROM t ORDER BY k").table["k"].to_pylist() == list(range(-1, CHILD_COUNT))
    exported = own_cloud.run_query(f"FROM '{export_url}*.parquet' ORDER BY k")
    assert exported.table["k"].to_pylist() == list(range(CHILD_COUNT))


def test_forked_children_draw_different_query_ids(start_process, package_path):
    script = f"""
import os, coldq
coldq.connect().sql("FROM numbers LIMIT 1")
for _ in range({CHILD_COUNT}):
    if os.fork() == 0:
        print(coldq.connect().sql("FROM numbers LIMIT 1").query_id, flush=True)
        os._exit(0)
    assert os.wait()[1] == 0
"""
    stdout, stderr = start_process(
        sys.executable, "-c", script, variables={"PYTHONPATH": str(package_path)}
    ).communicate()

    # An ID has 11 digits of its time, which is equal for children that start in one millisecond.
    assert len({query_id[11:] for query_id in stdout.split()}) == CHILD_COUNT, stdout + stderr


def test_query_whose_id_is_taken_fails(cloud):
    cloud, client = cloud.with_catalog(f"catalogs/{uuid.uuid4().hex}"), cloud.create_client()

    def store_other_record(request):
        if request.method == "PUT" and "/queries/" in request.path:
            bucket, key = request.path.split("/", 1)
            client.put_object(Bucket=bucket, Key=key, Body=request.body.replace(b"SELECT 1", b"SELECT 2"))
        return forward_request(request)

    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], store_other_record) as proxy:
        proxied_cloud = replace(cloud, variables={**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        completed = proxied_cloud.run_command("query", "SELECT 1 AS n FROM range(3)", check=False)

    assert (completed.returncode, completed.stdout) == (1, "")
    assert "is the record of another query" in completed.stderr

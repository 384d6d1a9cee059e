"""Known issues: a snapshot that a commit drops, Parquet's null type, and numbered shards."""

from dataclasses import replace
from datetime import datetime
from threading import Lock

import pytest

from harness.proxy import forward_request, start_proxy
from tests.support.optimized_tables import Table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="COMMIT drops the snapshot that the temporary table read")
@pytest.mark.parametrize("write", ["CREATE OR REPLACE TABLE t AS FROM c", "DELETE FROM t WHERE id NOT IN (FROM c)"])
def test_write_after_a_read_only_transaction_keeps_a_concurrent_insertion(cloud, write):
    table, pending_writes, lock = Table(cloud), ["INSERT INTO t VALUES (7)"], Lock()
    table.run_sql("CREATE TABLE t AS FROM range(2) r(id)")

    def commit_insertion(request):
        with lock:
            if request.method == "PUT" and pending_writes:
                table.run_sql(pending_writes.pop())
        return forward_request(request)

    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], commit_insertion) as proxy:
        proxied_cloud = replace(table.cloud, variables={**table.cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        proxied_cloud.run_command("query", f"BEGIN; CREATE TEMP TABLE c AS FROM t; COMMIT; {write}", check=False)
    assert table.read_rows() == ["0", "1", "7"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a Parquet column of the null type is an INTEGER")
def test_parquet_column_of_the_null_type_keeps_a_text_default(cloud):
    table = Table(cloud)
    table.put_file("a.parquet", id=[1], c=[None])
    table.add_files()
    assert table.run_sql("SELECT coalesce(c, '007') FROM t") == ["007"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="three short numeric directory keys count as a date")
def test_next_day_in_numbered_shards_needs_no_decision(cloud):
    table = Table(cloud)
    table.put_file("year=2026/month=1/shard=3/a.parquet", id=[1], ts=[datetime(2026, 1, 5, 10)])
    table.add_files()
    table.run_sql("DELETE FROM t")
    table.put_file("year=2026/month=1/shard=3/b.parquet", id=[2], ts=[datetime(2026, 1, 6, 10)])
    table.add_files(check=False)
    assert table.run_sql("SELECT id FROM t") == ["2"]

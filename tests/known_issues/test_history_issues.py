"""An open bug of the history."""

import json

import pytest

from harness.objects import list_paths
from harness.process import wait_until
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.parquet_files import add_files

SQL = "SELECT sum(n) FROM t"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="workers may not store a query's record")
def test_history_has_the_text_of_a_query_whose_client_lost_the_store_at_its_launch(cloud, tmp_path):
    def drop_record(request, process):
        if request.method != "PUT" or "/queries/" not in request.path:
            return forward_request(request)
        query_ids.append(request.path.rpartition("/")[2])
        wait_until(lambda: list_paths(cloud, f"outcomes/{query_ids[0]}"), "the query has an outcome")
        process.kill()
        return None

    (cloud, _), query_ids = add_files(cloud, tmp_path, {"0.parquet": {"n": range(1000)}}), []
    run_proxied_command(cloud, drop_record, "query", SQL, "--workers", 1)

    entries = json.loads(cloud.run_command("history", "--format", "json").stdout)
    [entry] = [entry for entry in entries if entry["query_id"] == query_ids[0]]

    if entry["sql"] != SQL:
        pytest.fail(f"the entry is {entry}")

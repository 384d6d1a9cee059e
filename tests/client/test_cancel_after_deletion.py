"""`coldq cancel` of a statement whose result has been deleted."""

import json

from harness.cloud import start_cloud


def test_cancel_reports_that_a_statement_with_a_deleted_result_has_succeeded(tmp_path):
    with start_cloud(tmp_path, node_count=1) as cloud:
        for sql in ["CREATE TABLE t AS SELECT 1 AS id", "INSERT INTO t VALUES (2)", "FROM t"]:
            cloud.run_command("query", sql)
        query_ids = [entry["query_id"] for entry in json.loads(cloud.run_command("history", "--format=json").stdout)]
        assert len(query_ids) >= 3
        cloud.run_command("gc", "--result-retention", "0s")
        assert "deleted" in cloud.run_command("result", query_ids[0], check=False).stderr
        for query_id in query_ids:
            assert "had already succeeded" in cloud.run_command("cancel", query_id, check=False).stderr

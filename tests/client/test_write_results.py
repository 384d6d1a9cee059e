"""What the query ID of a write gives."""

import uuid

import pytest


@pytest.mark.parametrize("statement", ["CREATE TABLE u AS {rows}", "INSERT INTO t {rows}", "COPY ({rows}) TO '{url}'"])
def test_result_of_a_write_is_its_change(cloud, coldq, statement):
    cloud, url = cloud.with_catalog(uuid.uuid4().hex), f"s3://{cloud.bucket}/exports/{uuid.uuid4().hex}"
    connection = coldq.connect(cloud.variables["COLDQ_URL"], env_file=cloud.directory / "env")
    connection.sql("CREATE TABLE t AS FROM range(1)")
    write = connection.sql(statement.format(rows="FROM range(100)", url=url))

    process = cloud.run_command("result", write.query_id)
    assert process.stdout.strip() == str(write.dataset_version or "") and "wrote 100 rows" in process.stderr
    result = connection.get_result(write.query_id)
    assert (result.row_count, result.dataset_version) == (100, write.dataset_version)
    assert "is a write" in cloud.run_command("query", f"FROM result_{write.query_id}", check=False).stderr

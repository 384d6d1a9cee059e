"""Known issues: outputs with UUIDs that other programs cannot read."""

import duckdb
import pandas
import pyarrow as pa
import pytest
from pyarrow import parquet

from tests.support.parquet_files import add_files

ROW_COUNT = 20_000


@pytest.fixture
def uuid_cloud(cloud, tmp_path):
    """A cloud with the table `t`, whose `id` is NULL only in the last row."""
    path = tmp_path / "source.parquet"
    columns = f"i, if(i < {ROW_COUNT - 1}, md5(i::VARCHAR)::UUID, NULL) AS id, 'unknown' AS note"
    duckdb.execute(f"COPY (SELECT {columns} FROM range({ROW_COUNT}) r(i)) TO '{path}'")
    return add_files(cloud, tmp_path / "files", {"0.parquet": path.read_bytes()})[0]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a value that is no UUID changes the type")
def test_files_of_one_result_have_the_same_column_types(uuid_cloud):
    sql = "SELECT i, coalesce(id, note) AS label FROM t ORDER BY i"
    query_id = uuid_cloud.run_command("query", sql, "--detach", "--workers=1").stdout.strip()
    client, tables = uuid_cloud.create_client(), []
    for url in uuid_cloud.run_command("result", query_id, "--urls").stdout.split():
        bucket, key = url.removeprefix("s3://").split("/", 1)
        tables.append(parquet.read_table(pa.BufferReader(client.get_object(Bucket=bucket, Key=key)["Body"].read())))
    assert sum(table.num_rows for table in tables) == ROW_COUNT
    if len(types := {str(table["label"].type) for table in tables}) > 1:
        pytest.fail(f"the column has the types {types}")


@pytest.mark.xfail(strict=True, raises=pa.ArrowNotImplementedError, reason="PyArrow converts no list of arrow.uuid")
def test_pandas_reads_an_arrow_file_with_a_list_of_uuids(uuid_cloud, tmp_path):
    path = tmp_path / "rows.arrow"
    uuid_cloud.run_command("query", "SELECT list(id) AS ids FROM t WHERE i < 3", "--output", path)
    assert len(pandas.read_feather(path)["ids"][0]) == 3

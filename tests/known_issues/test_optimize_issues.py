"""Known issues: changes of an optimized table's files that no listing can tell from documented ones."""

from uuid import uuid4

import pyarrow as pa
import pytest
from pyarrow import parquet


@pytest.mark.xfail(strict=True, reason="the copy of an unfinished compaction that adds rows keeps its input rows twice")
def test_compaction_with_new_rows_that_is_optimized_before_its_input_is_deleted(cloud):
    prefix = f"data/{uuid4().hex}"
    cloud, client = cloud.with_catalog(f"catalogs/{uuid4().hex}"), cloud.create_client()
    for name, ids in {"input": [1], "output": [1, 2]}.items():
        sink = pa.BufferOutputStream()
        parquet.write_table(pa.table({"id": ids}), sink)
        client.put_object(Bucket=cloud.bucket, Key=f"{prefix}/{name}.parquet", Body=sink.getvalue().to_pybytes())
    cloud.add_tables({"t": f"s3://{cloud.bucket}/{prefix}"})
    cloud.run_command("table", "optimize", "t", "--sort-by", "id", check=False)
    client.delete_object(Bucket=cloud.bucket, Key=f"{prefix}/input.parquet")
    is_refused = cloud.run_command("table", "refresh", check=False).returncode != 0
    assert is_refused or cloud.run_query("FROM t ORDER BY id").table["id"].to_pylist() == [1, 2]

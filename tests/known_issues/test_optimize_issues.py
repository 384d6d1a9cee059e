"""Known issues: changes of an optimized table's files that no listing can tell from documented ones."""

from uuid import uuid4

import pyarrow as pa
import pytest
from pyarrow import parquet
from test_optimized_tables import OPTIMIZE_BY_DAY, Table
from test_partial_compactions import put_files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two unrelated files with equal rows look the same")
def test_both_sides_of_a_copied_compaction_are_deleted_before_a_refresh(cloud, tmp_path):
    cloud, prefix, names = cloud.with_catalog(uuid4().hex), uuid4().hex, ["input.parquet", "output.parquet"]
    for name in names:
        parquet.write_table(pa.table({"id": [1]}), tmp_path / name)
    cloud.add_tables({"t": cloud.upload_directory(tmp_path, prefix)})
    cloud.run_command("table", "optimize", "t", "--sort-by", "id")
    for name in names:
        cloud.create_client().delete_object(Bucket=cloud.bucket, Key=f"{prefix}/{name}")
    is_refused = cloud.run_command("table", "refresh", check=False).returncode != 0
    assert is_refused or cloud.run_query("FROM t").table.num_rows == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other files together have all rows of the new file")
@pytest.mark.parametrize("is_copied", [False, True])
def test_file_with_some_rows_of_unrelated_files_is_optimized(cloud, is_copied):
    table = Table(cloud)
    put_files(table, {"a": [1, 2], "b": [1, 2], "c": [1, 2, 1, 2, 1]})
    if is_copied:
        table.optimize_files()
    put_files(table, {"z": [1, 1, 1, 2]})
    assert "after 1 step" in table.cloud.run_command("table", "optimize", "t", *OPTIMIZE_BY_DAY, check=False).stderr

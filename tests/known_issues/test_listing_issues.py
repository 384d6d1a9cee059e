"""Known issues: hidden copies whose names look like partitions or symbols."""

from uuid import uuid4

import pyarrow as pa
import pytest
from pyarrow import parquet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the name of the copy is taken for a name of data")
@pytest.mark.parametrize(
    "names",
    [("day=1/0", "_day_old=1/0"), ("day=1/0", "_tmp=1/day=1/0"), ("day=1", "_tmp.day=1"), ("AAPL", "_AAPL_old")],
)
def test_hidden_copy_is_not_counted(cloud, tmp_path, names):
    for name in names:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        parquet.write_table(pa.table({"id": [1]}), tmp_path / f"{name}.parquet")
    url = cloud.upload_directory(tmp_path, uuid4().hex)
    completed = cloud.run_command("query", f"SELECT count(*) FROM '{url}'", check=False)
    assert completed.returncode != 0 or completed.stdout.split()[1:] == ["1"]

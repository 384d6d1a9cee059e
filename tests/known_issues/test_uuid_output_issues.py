"""Known issue: a Parquet output of UUIDs that are merged with other text."""

import pytest
from pyarrow import parquet

from harness.process import CommandError
from tests.client.test_substituted_outputs import ROW_COUNT, uuid_cloud  # noqa: F401


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the column is written with the UUID type")
def test_parquet_output_accepts_uuids_that_are_merged_with_text(uuid_cloud, tmp_path):  # noqa: F811
    uuid_cloud.run_command("query", "SELECT coalesce(id, note) AS label FROM t", "--output", tmp_path / "rows.parquet")
    assert parquet.read_metadata(tmp_path / "rows.parquet").num_rows == ROW_COUNT

"""An open bug of lake tables."""

import pytest
from pyarrow import parquet

from tests.support.lake_logs import SCHEMA, append_ids, read_ids
from tests.support.lake_tables import Lake


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing beside the files shows their table")
def test_plainly_named_iceberg_files_outside_their_table_show_no_deleted_row(cloud, tmp_path):
    lake = Lake(cloud, tmp_path)
    table, directory = lake.create_iceberg(SCHEMA), tmp_path / "files"
    append_ids(table, [1])
    directory.mkdir()
    parquet.write_table(table.scan().to_arrow(), directory / "part-0.parquet")
    table.add_files([f"file://{directory}/part-0.parquet"])
    table.delete("id = 1")
    cloud.upload_directory(directory, f"{lake.prefix}-files")
    assert read_ids(lake) == []

    process = lake.cloud.run_command("query", f"FROM '{lake.url}-files/*.parquet'", check=False)

    if process.stdout.split()[1:]:
        pytest.fail(f"the deleted row was returned: {process.stdout!r}")

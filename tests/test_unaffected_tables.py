"""Tables that an earlier release indexed correctly stay usable. Commit e11a78a wrote the catalog."""

import shutil
from pathlib import Path

import pytest
from test_table_writes import run_sql

from harness.cloud import start_cloud

PREFIX = "version-2-unaffected"


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(Path(__file__).parent / f"data/catalog-{PREFIX}", tmp_path / "objects")


@pytest.fixture
def cloud(tmp_path):
    """The records name the keys of the files, so no other test may share the bucket."""
    with start_cloud(tmp_path / "cloud", node_count=1) as cloud:
        yield cloud.with_catalog(f"{PREFIX}/coldq")


def test_pyarrow_file_with_only_times_and_text_is_not_taken_for_one_of_fastparquet(cloud, directory):
    cloud.upload_directory(directory, PREFIX)
    assert "read 0 footers" in cloud.run_command("table", "refresh", "events").stderr


@pytest.mark.parametrize("deleted_pattern", ["00001-*.metadata.json", "snap-*.avro"])
def test_iceberg_table_of_one_metadata_file_is_readable_after_its_snapshot_expires(cloud, directory, deleted_pattern):
    (path,) = (directory / "pinned/metadata").glob(deleted_pattern)
    path.unlink()
    cloud.upload_directory(directory, PREFIX)
    assert run_sql(cloud, "FROM pinned") == ["1"]

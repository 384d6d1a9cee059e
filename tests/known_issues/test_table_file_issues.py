"""Known issues: files that a table has or lacks wrongly. Commit e11a78a wrote `catalog-version-2-unrepaired`."""

from pathlib import Path
from uuid import uuid4

import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.cloud import start_cloud


@pytest.fixture(scope="module")
def upgraded_cloud(tmp_path_factory):
    """The records name the keys of the files, so no other test may share the bucket."""
    with start_cloud(tmp_path_factory.mktemp("cloud"), node_count=1) as cloud:
        cloud.upload_directory(Path(__file__).parents[1] / "data/catalog-version-2-unrepaired", "version-2-unrepaired")
        yield cloud.with_catalog("version-2-unrepaired/coldq")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pinned version stays readable after its log expires")
def test_pinned_delta_version_that_was_indexed_without_its_first_commit_and_whose_last_has_expired(upgraded_cloud):
    key = f"version-2-unrepaired/pinned/_delta_log/{1:020}.json"
    upgraded_cloud.create_client().delete_object(Bucket=upgraded_cloud.bucket, Key=key)
    process = upgraded_cloud.run_command("query", "FROM pinned ORDER BY id", check=False)
    assert process.returncode != 0 or process.stdout.split()[1:] == ["1", "2"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the files are those of a symbol such as `_NDX`")
def test_hidden_copy_whose_original_has_been_rewritten(cloud, tmp_path):
    for name, ids in {"AAPL": [1, 2], "_SAVED": [1]}.items():
        (tmp_path / name).mkdir()
        parquet.write_table(pa.table({"id": ids}), tmp_path / name / "0.parquet")
    url = cloud.upload_directory(tmp_path, uuid4().hex)
    process = cloud.run_command("query", f"SELECT count(*) FROM '{url}'", check=False)
    assert process.returncode != 0 or process.stdout.split()[1:] == ["2"]

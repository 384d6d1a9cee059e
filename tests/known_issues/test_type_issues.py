"""Open bugs of stored types and bounds. Commit e11a78a wrote `catalog-version-2-types`."""

from pathlib import Path

import pytest

from harness.cloud import start_cloud


@pytest.fixture(scope="module")
def upgraded_cloud(tmp_path_factory):
    """The records name the keys of the files, so no other test may share the bucket."""
    with start_cloud(tmp_path_factory.mktemp("cloud"), node_count=1) as cloud:
        cloud.upload_directory(Path(__file__).parents[1] / "data" / "catalog-version-2-types", "version-2-types")
        yield cloud.with_catalog("version-2-types/coldq")


def count_rows(cloud, source):
    return cloud.run_query(f"SELECT count(*) FROM {source}").table.column(0)[0].as_py()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 2 wrote UUIDs as text, and recorded no type")
def test_a_uuid_column_of_a_table_created_in_format_2_matches_any_spelling(upgraded_cloud):
    assert count_rows(upgraded_cloud, "copied WHERE u = 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'") == 1

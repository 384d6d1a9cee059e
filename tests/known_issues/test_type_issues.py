"""Open bugs of stored types and bounds. Commit e11a78a wrote `catalog-version-2-types`."""

from contextlib import suppress
from pathlib import Path

import duckdb
import pytest

from harness.cloud import start_cloud
from harness.dataset import load_dataset
from harness.process import CommandError


@pytest.fixture(scope="module")
def upgraded_cloud(tmp_path_factory):
    """The records name the keys of the files, so no other test may share the bucket."""
    with start_cloud(tmp_path_factory.mktemp("cloud"), node_count=1) as cloud:
        cloud.upload_directory(Path(__file__).parents[1] / "data" / "catalog-version-2-types", "version-2-types")
        yield cloud.with_catalog("version-2-types/coldq")


def count_rows(cloud, source):
    return cloud.run_query(f"SELECT count(*) FROM {source}").table.column(0)[0].as_py()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a manifest does not record the writer of its files")
def test_stored_bounds_of_a_fastparquet_categorical_are_ignored(upgraded_cloud):
    assert count_rows(upgraded_cloud, "lots WHERE lot = 11") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 2 wrote UUIDs as text, and recorded no type")
def test_a_uuid_column_of_a_table_created_in_format_2_matches_any_spelling(upgraded_cloud):
    assert count_rows(upgraded_cloud, "copied WHERE u = 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the binder takes a zoned time for a plain one")
@pytest.mark.parametrize("condition", ["clock < '08:00:00'", "hour(DATE '2026-01-01' + clock) = 5"])
def test_a_zoned_time_follows_the_session_time_zone(cloud, tmp_path, condition):
    duckdb.execute(f"COPY (SELECT TIMETZ '10:00:00+00' AS clock) TO '{tmp_path}/0.parquet'")
    cloud = load_dataset(cloud, {"t": tmp_path}).cloud
    with suppress(CommandError):
        assert cloud.run_query(f"SET TimeZone = 'America/New_York'; FROM t WHERE {condition}").table.num_rows == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`--output` writes the types of a result file")
def test_an_output_file_has_the_uuid_type(cloud, tmp_path):
    duckdb.execute(f"COPY (SELECT 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::UUID AS u) TO '{tmp_path}/input.parquet'")
    path = tmp_path / "output.parquet"
    cloud.run_command("query", "--table", f"t={tmp_path}/input.parquet", "--output", str(path), "FROM t")
    assert duckdb.execute(f"SELECT typeof(u) FROM '{path}'").fetchall() == [("UUID",)]


@pytest.mark.xfail(strict=True, raises=CommandError, reason="every implicit cast of the plan gets the offset check")
def test_a_plain_time_is_compared_with_text_beside_an_unused_zoned_time(cloud, tmp_path):
    columns = "TIMETZ '10:00:00+00' AS clock, TIME '10:00:00' AS plain, '10:00:00+02' AS text"
    duckdb.execute(f"COPY (SELECT {columns}) TO '{tmp_path}/0.parquet'")
    assert count_rows(load_dataset(cloud, {"t": tmp_path}).cloud, "t WHERE plain = text") == 1

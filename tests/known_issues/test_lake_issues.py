"""Known issues: lake tables whose state the store does not show, and manifests that the Iceberg crate rejects."""

import shutil
from dataclasses import replace
from pathlib import Path
from urllib.parse import unquote
from uuid import uuid4

import pyarrow as pa
import pytest
from deltalake import write_deltalake
from pyarrow import parquet
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import write_manifest, write_manifest_list
from pyiceberg.schema import Schema
from pyiceberg.types import NestedField, TimestampNanoType

from harness.process import CommandError
from harness.proxy import create_s3_error, forward_request, start_proxy

ROWS = pa.table({"id": [1, 2]})


def create_table(directory, schema=ROWS.schema, **properties):
    catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db")
    catalog.create_namespace("test")
    return catalog.create_table("test.t", schema, location=f"file://{directory}/t", properties=properties)


def count_rows(cloud, directory, pattern="t/metadata/*.metadata.json"):
    return cloud.run_query(f"FROM '{cloud.upload_directory(directory, uuid4().hex)}{pattern}'").table.num_rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the catalog knows whether a file was committed")
def test_highest_version_that_the_catalog_never_accepted(cloud, tmp_path):
    table = create_table(tmp_path)
    table.append(ROWS)
    shutil.copy(tmp_path / "catalog.db", tmp_path / "before.db")
    table.append(ROWS)
    shutil.copy(tmp_path / "before.db", tmp_path / "catalog.db")
    assert count_rows(cloud, tmp_path) == table.catalog.load_table("test.t").scan().to_arrow().num_rows


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing leads from the file to the table's log")
def test_pattern_over_a_deleted_file_that_was_imported_from_another_directory(cloud, tmp_path):
    table = create_table(tmp_path)
    parquet.write_table(ROWS, tmp_path / "imported.parquet")
    table.add_files([f"file://{tmp_path}/imported.parquet"])
    table.delete()
    with pytest.raises(CommandError, match="replaced or deleted rows"):
        count_rows(cloud, tmp_path, "*.parquet")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the record keeps the wrong mapping until a refresh")
def test_name_mapping_that_an_earlier_release_applied(cloud):
    """Commit e11a78a indexed the table after `Id` was dropped and `corrected` was renamed to `id`."""
    cloud.upload_directory(Path(__file__).parents[1] / "data/catalog-version-2-name-mapping", "version-2-name-mapping")
    cloud = cloud.with_catalog("version-2-name-mapping/coldq")
    assert cloud.run_query("FROM t ORDER BY id").table["id"].to_pylist() == [10, 20]


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the Iceberg crate is built without bzip2")
def test_manifest_with_bzip2_compression(cloud, tmp_path):
    create_table(tmp_path, **{"write.avro.compression-codec": "bzip2"}).append(ROWS)
    assert count_rows(cloud, tmp_path) == 2


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the Iceberg crate cannot decode such a partition value")
def test_manifest_with_a_partition_of_nanosecond_timestamps(cloud, tmp_path):
    """pyiceberg does not write format version 3, so only the manifest gets the type."""
    rows = pa.table({"ts": pa.array([0], pa.timestamp("us"))})
    table = create_table(tmp_path, rows.schema)
    table.update_spec().add_identity("ts").commit()
    table.append(rows)
    [manifest] = table.current_snapshot().manifests(table.io)
    [entry] = manifest.fetch_manifest_entry(table.io)
    schema, output = Schema(NestedField(1, "ts", TimestampNanoType())), table.io.new_output(manifest.manifest_path)
    with write_manifest(2, table.spec(), schema, output, entry.snapshot_id, "deflate") as writer:
        writer.add_entry(entry)
    assert count_rows(cloud, tmp_path) == 1


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the directory looks like any plain one")
def test_delta_directory_without_a_partition_name_under_a_denied_listing(cloud, tmp_path):
    """`delta.randomizeFilePrefixes` puts data files in directories such as `xy/`."""
    write_deltalake(tmp_path, ROWS)
    [path] = tmp_path.glob("*.parquet")
    (tmp_path / "xy").mkdir()
    path.rename(tmp_path / "xy" / path.name)
    commit = tmp_path / "_delta_log" / f"{0:020}.json"
    commit.write_text(commit.read_text().replace(path.name, f"xy/{path.name}"))
    write_deltalake(tmp_path, ROWS, mode="overwrite")
    url = cloud.upload_directory(tmp_path, uuid4().hex)

    def deny_log_listing(request):
        is_denied = "list-type=2" in request.target and "_delta_log/" in unquote(request.target)
        return create_s3_error(403, "AccessDenied") if is_denied else forward_request(request)

    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], deny_log_listing) as proxy:
        cloud = replace(cloud, variables={**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        with pytest.raises(CommandError, match="_delta_log"):
            cloud.run_query(f"FROM '{url}xy/'")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="total-data-files is unreliable after a deletion")
def test_manifest_list_without_its_last_entries_after_a_deletion(cloud, tmp_path):
    table = create_table(tmp_path)
    table.append(ROWS)
    table.overwrite(ROWS)
    table.append(ROWS)
    snapshot = table.current_snapshot()
    manifests, output = snapshot.manifests(table.io), table.io.new_output(snapshot.manifest_list)
    ids = snapshot.snapshot_id, snapshot.parent_snapshot_id, snapshot.sequence_number
    with write_manifest_list(2, output, *ids, "deflate") as writer:
        writer.add_manifests(manifests[:1])
    with pytest.raises(CommandError, match="is incomplete"):
        count_rows(cloud, tmp_path)

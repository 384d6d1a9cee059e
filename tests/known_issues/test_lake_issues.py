"""Known issues: lake tables whose state the store does not show."""

import shutil
from dataclasses import replace
from urllib.parse import unquote
from uuid import uuid4

import pyarrow as pa
import pytest
from deltalake import write_deltalake
from pyarrow import parquet
from pyiceberg.catalog.sql import SqlCatalog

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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the directory looks like any plain one")
def test_delta_directory_without_a_partition_name_under_a_denied_log(cloud, tmp_path):
    """`delta.randomizeFilePrefixes` puts data files in directories such as `xy/`."""
    write_deltalake(tmp_path, ROWS)
    [path] = tmp_path.glob("*.parquet")
    (tmp_path / "xy").mkdir()
    path.rename(tmp_path / "xy" / path.name)
    commit = tmp_path / "_delta_log" / f"{0:020}.json"
    commit.write_text(commit.read_text().replace(path.name, f"xy/{path.name}"))
    write_deltalake(tmp_path, ROWS, mode="overwrite")
    url = cloud.upload_directory(tmp_path, uuid4().hex)

    def deny_log(request):
        is_denied = "_delta_log/" in unquote(request.target)
        return create_s3_error(403, "AccessDenied") if is_denied else forward_request(request)

    with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], deny_log) as proxy:
        cloud = replace(cloud, variables={**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        with pytest.raises(CommandError, match="_delta_log"):
            cloud.run_query(f"FROM '{url}xy/'")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no file in the old directory names the new one")
def test_pattern_in_the_directory_that_the_metadata_has_left(cloud, tmp_path):
    table = create_table(tmp_path)
    table.append(ROWS)
    table.transaction().set_properties({"write.metadata.path": f"file://{tmp_path}/elsewhere"}).commit_transaction()
    table.append(ROWS)
    assert count_rows(cloud, tmp_path) == 4

"""Files that a log may cover are read only if the store shows that none does, or the user says so."""

import uuid
from contextlib import contextmanager
from dataclasses import replace
from urllib.parse import unquote

import pyarrow as pa
import pytest
from deltalake import write_deltalake
from pyarrow import parquet

from harness.process import CommandError
from harness.proxy import create_s3_error, forward_request, start_proxy
from tests.support.lake_logs import SCHEMA, read_ids
from tests.support.lake_tables import Lake


@pytest.fixture
def lake(cloud, tmp_path):
    return Lake(cloud, tmp_path)


@contextmanager
def reject_requests(lake, path_part, status=403, code="AccessDenied"):
    def handle_request(request):
        return create_s3_error(status, code) if path_part in unquote(request.target) else forward_request(request)

    with start_proxy(lake.cloud.variables["AWS_ENDPOINT_URL_S3"], handle_request) as proxy:
        yield replace(lake.cloud, variables={**lake.cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})


def upload_plain_file(lake, row_id):
    lake.path.mkdir(exist_ok=True)
    parquet.write_table(pa.table({"id": [row_id]}), lake.path / f"{row_id}.parquet")
    lake.upload_table()


@pytest.mark.parametrize("directory", ["xy", "part=1"])
def test_subdirectory_of_a_delta_table_is_refused_if_its_log_is_denied(lake, directory):
    """`delta.randomizeFilePrefixes` puts data files in directories such as `xy/`."""
    write_deltalake(lake.path, pa.table({"id": [1]}))
    [path] = lake.path.glob("*.parquet")
    (lake.path / directory).mkdir()
    path.rename(lake.path / directory / path.name)
    commit = lake.path / "_delta_log" / f"{0:020}.json"
    commit.write_text(commit.read_text().replace(path.name, f"{directory}/{path.name}"))
    write_deltalake(lake.path, pa.table({"id": [2]}), mode="overwrite")
    lake.upload_table()
    with reject_requests(lake, "_delta_log/") as cloud, pytest.raises(CommandError, match=r"_delta_log.* is denied"):
        cloud.run_query(f"FROM '{lake.url}/{directory}/'")
    with pytest.raises(CommandError, match="matches files of the Delta Lake table"):
        read_ids(lake, f"read_parquet('@/{directory}/', plain_files = true)")


@pytest.mark.parametrize("log_directory", ["_delta_log/", "metadata/", ".hoodie/"])
def test_denied_listing_refuses_files_until_they_are_declared_plain(lake, log_directory):
    upload_plain_file(lake, 1)
    with reject_requests(lake, log_directory) as cloud:
        for url in (lake.url, f"{lake.url}/*.parquet"):
            with pytest.raises(CommandError, match="plain_files = true"):
                cloud.run_query(f"FROM '{url}'")
            assert cloud.run_query(f"FROM read_parquet('{url}', plain_files = true)").table["id"].to_pylist() == [1]
        assert cloud.run_query(f"FROM '{lake.url}/1.parquet'").table["id"].to_pylist() == [1]
        assert cloud.run_query(f"FROM parquet_file_metadata('{lake.url}')").table.num_rows == 1


def test_table_stores_the_declaration(lake):
    upload_plain_file(lake, 1)
    lake.run_table_command("add", "t", lake.url)
    with reject_requests(lake, "_delta_log/") as cloud:
        for arguments in (("add", "other", lake.url), ("refresh",)):
            with pytest.raises(CommandError, match="--plain-files"):
                cloud.run_command("table", *arguments)
        cloud.run_command("table", "add", "t", lake.url, "--plain-files")
        cloud.run_command("query", "INSERT INTO t (id) VALUES (9)")
        for row_id in (2, 3):
            cloud.run_command("table", "optimize", "t", "--sort-by", "id")
            upload_plain_file(lake, row_id)
            cloud.run_command("table", "refresh")
    assert read_ids(lake, "t") == [1, 2, 3, 9]


@pytest.mark.parametrize(("status", "code"), [(403, "InvalidAccessKeyId"), (400, "InvalidRequest")])
def test_other_rejection_of_a_listing_fails_despite_the_declaration(lake, status, code):
    upload_plain_file(lake, 1)
    with (
        reject_requests(lake, "_delta_log/", status, code) as cloud,
        pytest.raises(CommandError, match=code),
    ):
        cloud.run_query(f"FROM read_parquet('{lake.url}', plain_files = true)")


@pytest.mark.parametrize("entry", ["_spark_metadata/0", "_spark_metadata/9.compact", "_started_71", "_committed_71"])
def test_files_beside_the_log_of_a_spark_job_are_refused_until_they_are_declared_plain(lake, entry):
    (lake.path / "job" / entry).parent.mkdir(parents=True)
    (lake.path / "job" / entry).write_text("v1")
    for attempt_index in range(2):
        parquet.write_table(pa.table({"id": [1]}), lake.path / f"job/part-00000-{attempt_index}.parquet")
        (lake.path / f"job/part-00000-{attempt_index}.csv").write_text("id\n1\n")
    (lake.path / "job/day=1").mkdir()
    parquet.write_table(pa.table({"id": [3]}), lake.path / "job/day=1/part-00000.parquet")
    upload_plain_file(lake, 2)
    for suffix in ("", "/job", "/job/day=1", "/job/*.parquet", "/job/part-*.parquet", "/job/*.csv", "/job/part-*.csv"):
        with pytest.raises(CommandError, match="commit log of a Spark job"):
            read_ids(lake, f"'@{suffix}'")
    assert read_ids(lake, "read_parquet('@/job', plain_files = true)") == [1, 1, 3]
    assert read_ids(lake, "read_csv('@/job/part-*.csv', plain_files = true)") == [1, 1]
    assert read_ids(lake, "'@/*.parquet'") == [2]


def test_iceberg_data_files_outside_their_table_are_refused_until_they_are_declared_plain(lake, tmp_path):
    table = lake.create_iceberg(SCHEMA, **{"write.data.path": f"file://{tmp_path}/files"})
    table.append(pa.table({"id": [1, 2]}))
    table.delete("id = 2")
    url = lake.cloud.upload_directory(tmp_path / "files", uuid.uuid4().hex)
    for suffix in ("", "*.parquet"):
        with pytest.raises(CommandError, match="is named like a data file of an Iceberg table"):
            read_ids(lake, f"'{url}{suffix}'")
    for source in (f"read_parquet('{url}', plain_files = true)", f"'{url}**/[0-9]*.parquet'"):
        assert read_ids(lake, source) == [1, 1, 2]


def test_plain_directory_keeps_its_rows_if_an_iceberg_table_imports_and_deletes_them(lake, tmp_path):
    """The import changes no byte outside the table, so no reader could give another answer."""
    path = tmp_path / "vendor/0.parquet"
    path.parent.mkdir()
    parquet.write_table(pa.table({"id": [1, 2]}), path)
    contents = path.read_bytes()
    table = lake.create_iceberg(SCHEMA)
    table.add_files([f"file://{path}"])
    table.delete()

    assert {file: file.read_bytes() for file in path.parent.iterdir()} == {path: contents}
    assert read_ids(lake) == []
    assert read_ids(lake, f"'{lake.cloud.upload_directory(path.parent, uuid.uuid4().hex)}*.parquet'") == [1, 2]

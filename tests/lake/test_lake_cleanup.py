"""Delta Lake and Iceberg logs whose files are deleted between their listing and their reads."""

import threading
from dataclasses import replace

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from harness.process import CommandError
from harness.proxy import forward_request, start_proxy
from tests.support.lake_logs import SCHEMA, append_ids, delete_files
from tests.support.lake_tables import Lake

MAX_LISTING_COUNT = 4


def count_rows_during_cleanup(lake, clean_log, cleanup_count):
    """Calls `clean_log` before each of the first `cleanup_count` reads of a JSON file that still exists."""
    lock, remaining_cleanups = threading.Lock(), iter(range(cleanup_count))

    def clean_before_read(request):
        with lock:
            key = request.path.removeprefix(f"{lake.cloud.bucket}/")
            is_present = (lake.path / key.removeprefix(f"{lake.prefix}/")).is_file()
            if key.endswith(".json") and is_present and next(remaining_cleanups, None) is not None:
                clean_log()
        return forward_request(request)

    lake.upload_table()
    with start_proxy(lake.cloud.variables["AWS_ENDPOINT_URL_S3"], clean_before_read) as proxy:
        cloud = replace(lake.cloud, variables={**lake.cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
        return cloud.run_query(f"SELECT count(*) FROM '{lake.url}'").table[0][0].as_py()


@pytest.mark.parametrize("cleanup_count", [1, MAX_LISTING_COUNT - 1, MAX_LISTING_COUNT])
def test_delta_log_is_listed_again_after_a_cleanup(cloud, tmp_path, cleanup_count):
    lake = Lake(cloud, tmp_path)
    write_deltalake(lake.path, pa.table({"id": [0]}))
    write_deltalake(lake.path, pa.table({"id": [0]}), mode="append")

    def replace_commits():
        version = DeltaTable(lake.path).version()
        write_deltalake(lake.path, pa.table({"id": [0]}), mode="append")
        DeltaTable(lake.path).create_checkpoint()
        write_deltalake(lake.path, pa.table({"id": [0]}), mode="append")
        lake.upload_table()
        delete_files(lake, *(f"_delta_log/{old_version:020}.*" for old_version in range(version + 1)))

    if cleanup_count < MAX_LISTING_COUNT:
        assert count_rows_during_cleanup(lake, replace_commits, cleanup_count) == 2 + 2 * cleanup_count
    else:
        with pytest.raises(CommandError, match="_delta_log/0"):
            count_rows_during_cleanup(lake, replace_commits, cleanup_count)


def test_iceberg_metadata_is_listed_again_after_a_cleanup(cloud, tmp_path):
    lake = Lake(cloud, tmp_path)
    table = lake.create_iceberg(SCHEMA)
    append_ids(table, [0])

    def replace_metadata():
        append_ids(table, [1])
        lake.upload_table()
        delete_files(lake, "metadata/0000[01]-*.metadata.json")

    assert count_rows_during_cleanup(lake, replace_metadata, 1) == 2


def test_delta_log_is_listed_again_after_the_cleanup_of_its_only_commit(cloud, tmp_path):
    lake = Lake(cloud, tmp_path)
    write_deltalake(lake.path, pa.table({"id": [0]}))

    def replace_commit():
        write_deltalake(lake.path, pa.table({"id": [1]}), mode="append")
        DeltaTable(lake.path).create_checkpoint()
        lake.upload_table()
        delete_files(lake, f"_delta_log/{0:020}.json")

    assert count_rows_during_cleanup(lake, replace_commit, 1) == 2

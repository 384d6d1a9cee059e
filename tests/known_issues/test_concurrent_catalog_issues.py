"""Known issues: harmless cases that the catalog cannot tell from harmful ones, and so refuses."""

import threading

import pytest

from harness.objects import get_root_key, list_paths, read_object, write_object
from harness.process import CommandError, wait_until
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.old_catalogs import OldCatalog, read_objects
from tests.support.optimized_tables import Table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the refresh has not checked the inserted values")
def test_insertion_succeeds_beside_a_refresh_that_widens_a_column(cloud):
    def refresh_before_commit(request, process):
        if request.method == "PUT" and request.path.endswith("write.json"):
            with lock:
                refreshes.append(refreshes or table.refresh_files())
        return forward_request(request)

    table, lock, refreshes = Table(cloud), threading.Lock(), []
    table.put_file("a.parquet", x=[1])
    table.add_files()
    table.put_file("b.parquet", x=[0.5])
    assert run_proxied_command(table.cloud, refresh_before_commit, "query", "INSERT INTO t VALUES (2)").returncode == 0


@pytest.mark.xfail(strict=True, raises=CommandError, reason="no written file proves the descent of the last version")
def test_backup_of_format_3_opens_if_its_stale_latest_version_wrote_no_file(cloud):
    def read_modification_time(path):
        return catalog.client.head_object(Bucket=cloud.bucket, Key=get_root_key(backup) + path)["LastModified"]

    def is_copied_later():
        write_object(backup, first_path, record)
        return read_modification_time(first_path) > read_modification_time(newest_path)

    catalog = OldCatalog(cloud, "version-3-approximate", read_objects("version-3-approximate"))
    backup = catalog.cloud
    newest_path, _, first_path = list_paths(backup, "catalog/versions/")
    record = read_object(backup, first_path)
    write_object(backup, "catalog/latest", record)
    wait_until(is_copied_later, "the older record has the later modification time")
    assert catalog.run_sql("SELECT count(*) FROM t") == ["3"]

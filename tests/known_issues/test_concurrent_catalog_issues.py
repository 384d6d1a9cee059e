"""Known issues: harmless cases that the catalog cannot tell from harmful ones, and so refuses."""

import pytest

from harness.objects import get_root_key, list_paths, read_object, write_object
from harness.process import CommandError, wait_until
from tests.support.old_catalogs import OldCatalog, read_objects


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

"""Known issues: backups that lose rows or files. A failed `assert` is a failed control, and is not expected."""

import pytest

from harness.objects import copy_installation, delete_installation, get_root_key, list_paths, write_object
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import create_s3_error, forward_request
from tests.support.optimized_tables import Table


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the copy equals the original in every byte")
def test_backup_that_is_restored_in_place_keeps_a_day_that_was_promoted_later(cloud):
    table = Table(cloud)
    for day in (1, 2):
        table.put_file(f"day={day}/a.parquet", id=[day])
    table.add_files("--missing-files", "drop")
    table.optimize_files()
    backup = table.cloud.with_catalog(f"backups/{table.prefix}")
    copy_installation(table.cloud, backup)
    table.promote_parts("--partition", "day=1")
    table.delete_file("day=1/a.parquet")
    delete_installation(table.cloud)
    copy_installation(backup, table.cloud)
    table.assert_refresh_fails("day=1/a.parquet`; restore them", "--missing-files=fail")
    table.cloud.run_command("table", "refresh", check=False)
    if (ids := table.run_sql("SELECT id FROM t ORDER BY id")) != ["1", "2"]:
        pytest.fail(f"the refresh obeyed the stored `--missing-files drop`: ids={ids}")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a denied listing counts as no lease")
def test_gc_keeps_the_files_of_a_running_backup_whose_lease_it_may_not_list(tmp_path):
    def deny_enclosing_leases(request):
        is_denied = "list-type" in request.target and "backup-" in request.target and "alice" not in request.target
        return create_s3_error(403, "AccessDenied") if is_denied else forward_request(request)

    def has_table_files():
        return any(path.endswith(".parquet") for path in list_paths(attached, "catalog/data/"))

    with start_proxied_cloud(tmp_path) as proxied_cloud:
        installation = proxied_cloud.cloud.with_catalog("shared")
        attached = installation.with_catalog(f"{get_root_key(installation)}users/alice")
        attached.run_command("query", "CREATE TABLE t AS SELECT 1 AS n; DROP TABLE t")
        write_object(installation, "catalog/retained/backup-1", b"")
        attached.run_command("gc", "--version-retention=0s")
        assert has_table_files()
        proxied_cloud.client_proxy.handler = deny_enclosing_leases
        attached.run_command("gc", "--version-retention=0s", check=False)
        if not has_table_files():
            pytest.fail("`gc` deleted the files of an expired version during the backup")

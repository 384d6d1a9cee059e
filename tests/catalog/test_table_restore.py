"""`table restore` commits a table's earlier state, or changes nothing."""

import threading

import pytest

from harness.objects import copy_installation, list_paths
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.optimized_tables import Table


@pytest.fixture
def table(cloud):
    return Table(cloud)


def restore_table(cloud, number, check=True):
    return cloud.run_command("table", "restore", "T", "--dataset-version", number, check=check)


def test_dropped_table_returns_and_outlives_its_first_versions(table):
    table.run_sql("CREATE TABLE t AS SELECT 1 AS i; INSERT INTO t VALUES (2); DROP TABLE t; CREATE TABLE u AS SELECT 7")
    data_paths = list_paths(table.cloud, "catalog/data/")
    assert restore_table(table.cloud, 1).stdout == "5\n"
    assert set(list_paths(table.cloud, "catalog/data/")) <= set(data_paths)
    assert "deleted 1 written file" in table.cloud.run_command("gc", "--version-retention=0s").stderr
    assert table.run_sql("INSERT INTO t VALUES (3); FROM t, u ORDER BY i") == ["1,7", "3,7"]
    assert "was expired" in restore_table(table.cloud, 2, check=False).stderr


def test_later_refresh_applies_the_listing_again(table):
    table.put_file("a.parquet", i=[2, 1])
    table.add_files()
    table.optimize_files("--sort-by", "i")
    table.put_file("b.parquet", i=[3])
    table.cloud.run_command("table", "refresh")
    restore_table(table.cloud, 2)
    assert table.run_sql("FROM t") == ["1", "2"]
    table.cloud.run_command("table", "refresh")
    assert table.run_sql("FROM t") == ["1", "2", "3"]


@pytest.mark.parametrize("change", ["deleted", "overwritten"])
def test_restore_fails_if_a_file_is_gone(table, change):
    table.put_file("a.parquet", i=[1])
    table.put_file("b.parquet", i=[2])
    table.add_files()
    table.delete_file("b.parquet")
    if change == "overwritten":
        table.put_file("b.parquet", i=[3])
    table.cloud.run_command("table", "refresh")
    assert f"b.parquet` was {change}" in restore_table(table.cloud, 1, check=False).stderr
    assert table.cloud.run_command("table", "versions").stdout.startswith("2\t")


@pytest.mark.parametrize("change", ["deleted", "overwritten"])
def test_restore_promotes_the_parts_whose_sources_are_gone(table, change):
    for day in (1, 2):
        table.put_file(f"day={day}/a.parquet", id=[day])
    table.add_files("--missing-files", "drop")
    number = int(table.optimize_files().stdout)
    table.promote_parts("--all")
    table.delete_file("day=1/a.parquet")
    if change == "overwritten":
        table.put_file("day=1/a.parquet", id=[7])

    stderr = restore_table(table.cloud, number).stderr

    table.cloud.run_command("table", "refresh", check=change == "deleted")
    table.cloud.run_command("gc", "--version-retention=0s")
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["1", "2"]
    assert "promoted 1 part with 1 deleted or overwritten source" in stderr and "day=1/a.parquet" in stderr


@pytest.mark.parametrize("is_refreshed", [False, True])
@pytest.mark.parametrize("keeps_rows", [False, True])
def test_restore_leaves_both_choices_if_a_deleted_source_may_have_been_reissued(table, is_refreshed, keeps_rows):
    table.put_file("day=1/v1.parquet", id=[1])
    table.add_files("--missing-files", "drop")
    table.optimize_files()
    table.put_file("day=1/v2.parquet", id=[2, 3])
    if is_refreshed:
        table.refresh_files()
    table.delete_file("day=1/v1.parquet")
    number = int(table.promote_parts().stdout)

    stderr = restore_table(table.cloud, number - 1).stderr

    assert "v2.parquet` may repeat" in stderr and "no longer stores `--missing-files drop`" in stderr
    table.assert_refresh_fails("are missing")
    if keeps_rows:
        table.promote_parts()
        table.refresh_files("--accept", f"{table.url}/day=1/")
    else:
        table.refresh_files("--missing-files", "drop")
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["1"] * keeps_rows + ["2", "3"]


@pytest.mark.parametrize("change", ["deleted", "overwritten"])
def test_restore_leaves_a_pending_change_of_a_source_to_the_refresh(table, change):
    for name, value in [("day=1/v1", 1), ("day=1/v2", 2), ("day=2/v1", 3)]:
        table.put_file(f"{name}.parquet", id=[value])
    table.add_files("--missing-files", "drop")
    number = int(table.optimize_files().stdout)
    table.delete_file("day=1/v1.parquet")
    if change == "overwritten":
        table.put_file("day=1/v1.parquet", id=[7])
    table.run_sql("DELETE FROM t WHERE day = 2")
    restore_table(table.cloud, number)
    table.refresh_files()
    assert table.run_sql("SELECT id FROM t ORDER BY id") == ["2", "3"] + ["7"] * (change == "overwritten")


def test_restore_keeps_a_part_whose_sources_exist(table):
    table.put_file("day=1/a.parquet", id=[1])
    table.add_files()
    number = int(table.optimize_files().stdout)
    table.promote_parts("--all")
    assert "promoted" not in restore_table(table.cloud, number).stderr
    table.put_file("day=1/a.parquet", id=[7])
    table.assert_refresh_fails("now missing or overwritten")
    assert table.run_sql("SELECT id FROM t") == ["1"]
    table.refresh_files("--accept", f"{table.url}/day=1/a.parquet")
    assert table.run_sql("SELECT id FROM t") == ["7"]


def test_refresh_with_an_earlier_listing_does_not_undo_a_restore(table):
    def restore_before_commit(request, process):
        if request.method == "PUT" and "/catalog/versions/" in request.path:
            with lock:
                if not restores:
                    table.put_file("b.parquet", i=[2])
                    restores.append(restore_table(table.cloud, 1))
        return forward_request(request)

    lock, restores = threading.Lock(), []
    table.put_file("a.parquet", i=[1])
    table.put_file("b.parquet", i=[2])
    table.add_files()
    table.delete_file("b.parquet")
    assert run_proxied_command(table.cloud, restore_before_commit, "table", "refresh").returncode == 0
    assert restores and table.read_rows() == ["1", "2"]


def test_restore_does_not_bring_back_a_withdrawn_choice_to_drop_rows(table):
    table.put_file("a.parquet", i=[1])
    table.put_file("b.parquet", i=[2])
    table.cloud.run_command("table", "add", "t", table.url, "--missing-files", "drop")
    table.optimize_files("--sort-by", "i")
    table.cloud.run_command("table", "add", "t", table.url, "--missing-files", "fail")
    restore_table(table.cloud, 2)
    table.delete_file("b.parquet")
    assert "are missing" in table.cloud.run_command("table", "refresh", check=False).stderr
    assert table.run_sql("FROM t") == ["1", "2"]


def test_restore_needs_the_table_and_its_name(table):
    table.run_sql("CREATE TABLE t AS SELECT 1; DROP TABLE t; CREATE VIEW t AS SELECT 2")
    for number, message in [(0, "has no table"), (1, "is a view"), (2, "has no table"), (4, "does not exist")]:
        assert message in restore_table(table.cloud, number, check=False).stderr


def test_restore_in_a_backup_pins_the_copied_files(table, tmp_path):
    # The stand-in gives a copy of a file of 64 KiB or more another ETag.
    table.run_sql("CREATE TABLE t AS SELECT md5(n::VARCHAR) AS digest FROM range(20000) r(n); DROP TABLE t")
    backup = table.cloud.with_catalog(tmp_path.name)
    copy_installation(table.cloud, backup)
    restore_table(backup, 1)
    assert backup.run_command("query", "SELECT count(DISTINCT digest) AS n FROM t").stdout == "n\n20000\n"

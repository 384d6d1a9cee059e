"""The user says what a missing source of a part means: `--missing-files drop`, or `table promote`."""

import re
from dataclasses import replace
from datetime import datetime

import pytest

from harness.objects import copy_installation, delete_installation, get_root_key, list_paths, read_object
from harness.process import REPOSITORY_DIRECTORY
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.multipart_uploads import upload_in_parts
from tests.support.optimized_tables import Table


@pytest.fixture
def table(cloud):
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[2, 1])
    table.put_file("day=1/b.parquet", id=[0])
    table.put_file("day=2/a.parquet", id=[4, 3])
    table.add_files()
    table.optimize_files()
    return table


def read_ids(table):
    return [int(value) for value in table.run_sql("SELECT id FROM t ORDER BY rowid")]


def count_writes(table):
    table.cloud.run_command("gc", "--version-retention", "0s")
    return sum(path.endswith("write.json") for path in list_paths(table.cloud, "catalog/data/"))


def test_stored_choices_make_a_nightly_job_follow_a_redelivery(table):
    table.put_file("day=1/a2.parquet", id=[9, 1])
    table.delete_file("day=1/a.parquet")
    assert "day=1/a2.parquet`" in table.assert_refresh_fails("day=1/a.parquet`; restore them")
    assert "dropped 1 sorted part" in table.add_files("--missing-files", "drop").stderr
    assert read_ids(table) == [9, 1, 0, 3, 4]
    assert "after 1 step" in table.cloud.run_command("table", "optimize", "t").stderr
    table.delete_file("day=2/a.parquet")
    table.assert_refresh_fails("are missing", "--missing-files", "fail")
    table.refresh_files()
    assert read_ids(table) == [0, 1, 9]


def test_inserted_source_outlives_garbage_collection_until_its_part_is_promoted(table):
    table.run_sql("INSERT INTO t VALUES (-1, 1)")
    table.optimize_files()
    assert count_writes(table) == 3
    table.delete_file("day=1/a.parquet")
    table.refresh_files("--missing-files", "drop")
    assert read_ids(table) == [0, 3, 4, -1]
    table.optimize_files()
    table.delete_file("day=1/b.parquet")
    table.assert_refresh_fails("are missing")
    assert "promoted 1 part, and retired 1 file" in table.promote_parts().stderr
    assert count_writes(table) == 2
    table.refresh_files()
    assert "after 0 steps" in table.optimize_files().stderr
    assert read_ids(table) == [-1, 0, 3, 4]
    assert "had rows that no file" in table.cloud.run_command("table", "remove", "t").stderr


def test_backup_with_other_etags_has_the_inserted_sources_of_its_parts(table):
    table.run_sql("INSERT INTO t VALUES (-1, 1)")
    table.optimize_files()
    table.promote_parts("--partition", "day=2")
    prefix = f"backups/{table.prefix}"
    for path in list_paths(table.cloud, "catalog/"):
        upload_in_parts(table, f"{prefix}/{path}", read_object(table.cloud, path))
    table.cloud.run_command("table", "remove", "t")
    assert count_writes(table) == 0
    table.cloud = table.cloud.with_catalog(prefix)
    table.refresh_files()
    assert read_ids(table) == [-1, 0, 1, 2, 3, 4]
    table.put_file("day=1/b.parquet", id=[9])
    table.refresh_files()
    assert read_ids(table) == [2, 1, 9, 3, 4, -1]


@pytest.mark.parametrize("name", ["day=1/a.parquet", "day=1/late.parquet"])
def test_promotion_refuses_a_partition_with_a_file_that_no_refresh_has_seen(table, name):
    table.put_file(name, id=[9])
    for selection in (["--all"], ["--partition", "day=1"]):
        assert f"{name}`; run `coldq table refresh`" in table.promote_parts(*selection, check=False).stderr
    assert "same column" in table.promote_parts("--partition", "day=2", "--partition", "id=0", check=False).stderr
    assert "warning" not in table.promote_parts("--partition", "day=2").stderr
    table.refresh_files()
    assert 9 in read_ids(table)


def test_promotion_refuses_a_part_whose_file_is_missing(table):
    for path in list_paths(table.cloud, "catalog/data/"):
        table.client.delete_object(Bucket=table.cloud.bucket, Key=get_root_key(table.cloud) + path)
    assert "sources are still needed" in table.promote_parts("--all", check=False).stderr
    table.refresh_files()
    assert read_ids(table) == [2, 1, 0, 4, 3]


def test_promotion_of_a_moved_source_names_its_new_key(table):
    table.put_file("day=3/moved.parquet", id=[4, 3])
    version_number = table.refresh_files().stdout.strip()
    table.delete_file("day=2/a.parquet")
    warning = table.promote_parts().stderr
    assert "count twice" in warning and "day=3/moved.parquet" in warning and f"version {version_number}`" in warning


def test_retiring_a_directory_keeps_its_overwritten_base_file(table):
    table.put_file("day=2/a.parquet", id=[5])
    table.put_file("day=2/new.parquet", id=[9])
    table.refresh_files("--missing-files", "drop", "--retire", f"{table.prefix}/day=2/")
    assert read_ids(table) == [0, 1, 2, 5]


def test_new_files_that_match_retired_ones_are_named_by_the_user(table):
    table.promote_parts("--partition", "day=1")
    table.put_file("day=1/late.parquet", id=[7])
    table.put_file("day=3/moved.parquet", id=[2, 1])
    table.put_file("day=4/new.parquet", id=[8])
    error = table.assert_refresh_fails("may repeat rows")
    assert "late.parquet" in error and "moved.parquet" in error and "new.parquet" not in error
    table.assert_refresh_fails("is not the key", "t", "--accept", "day=1/late.parquet")
    table.assert_refresh_fails("only skips new files", "t", "--retire", f"{table.prefix}/day=2/a.parquet")
    for _ in range(2):
        table.refresh_files("--accept", f"{table.url}/day=1/", "--retire", f"{table.prefix}/day=3/moved.parquet")
    table.refresh_files()
    assert read_ids(table) == [0, 1, 2, 7, 3, 4, 8]
    assert "late.parquet`; run" in table.promote_parts("--partition", "day=1", check=False).stderr
    assert "no rows in the partition" in table.promote_parts("--partition", "day=9", check=False).stderr


@pytest.mark.parametrize("create_value", [int, lambda day: datetime(2026, 1, day, 10)], ids=["integer", "timestamp"])
def test_range_of_a_stored_partition_column_is_remembered(cloud, create_value):
    table = Table(cloud)
    table.put_file("a.parquet", id=[1], day=[create_value(5)])
    table.add_files()
    table.optimize_files()
    table.promote_parts("--partition", f"day={str(create_value(5))[:10]}")
    table.put_file("b.parquet", id=[2], day=[create_value(6)])
    table.refresh_files()
    table.put_file("c.parquet", id=[3], day=[create_value(5)])
    table.assert_refresh_fails("c.parquet` may repeat rows")
    assert read_ids(table) == [1, 2]


def test_part_with_an_archived_source_is_never_dropped(table):
    def archive_file(request, _):
        response = forward_request(request)
        body = re.sub(rb"(/b\.parquet</Key>.*?<StorageClass>)\w*", rb"\1GLACIER", response.body)
        return replace(response, body=body) if "list-type" in request.target else response

    def run_table_command(*arguments):
        return run_proxied_command(table.cloud, archive_file, "table", *arguments)

    run_table_command("refresh").check_returncode()
    assert "are archived" in run_table_command("refresh", "--type", "id=INTEGER").stderr
    assert "promoted 1 part" in run_table_command("promote", "t").stderr
    run_table_command("refresh", "--type", "id=INTEGER").check_returncode()
    assert read_ids(table) == [0, 1, 2, 4, 3]


def test_promotion_refuses_a_partition_with_an_unsorted_archived_file(table):
    def archive_file(request, _):
        response = forward_request(request)
        body = re.sub(rb"(/late\.parquet</Key>.*?<StorageClass>)\w*", rb"\1GLACIER", response.body)
        return replace(response, body=body) if "list-type" in request.target else response

    table.put_file("day=1/late.parquet", id=[9])
    table.refresh_files()
    process = run_proxied_command(table.cloud, archive_file, "table", "promote", "t", "--partition", "day=1")
    assert process.returncode == 1 and "late.parquet`; run `coldq table optimize`" in process.stderr


def test_refusal_of_one_table_does_not_stop_the_refresh_of_another(table):
    other, corrupt = Table(table.cloud), Table(table.cloud)
    for source in (other, corrupt):
        source.put_file("a.parquet", id=[1])
    table.cloud.add_tables({"other": other.url, "corrupt": corrupt.url})
    other.put_file("b.parquet", id=[2])
    corrupt.client.put_object(Bucket=table.cloud.bucket, Key=f"{corrupt.prefix}/b.parquet", Body=b"truncated")
    table.delete_file("day=2/a.parquet")
    process = table.cloud.run_command("table", "refresh", check=False)
    assert process.returncode == 1 and re.findall("cannot refresh `(.*?)`", process.stderr) == ["corrupt", "t"]
    assert table.run_sql("FROM other ORDER BY id") == ["1", "2"]
    assert read_ids(table) == [0, 1, 2, 3, 4]


def test_directory_does_not_become_a_partition_that_promoted_rows_lack(cloud):
    """One value beside a file without the directory is a plain name, as `CL=F/` is."""
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[1])
    table.put_file("other/a.parquet", id=[0])
    table.add_files()
    table.optimize_files("--sort-by", "id")
    table.delete_file("day=1/a.parquet")
    table.promote_parts("--accept", f"{table.url}/other/")
    table.put_file("day=2/a.parquet", id=[2])
    table.assert_refresh_fails("`day` would become a partition column")
    table.run_sql("CREATE TABLE saved AS FROM t")
    table.run_sql("DELETE FROM t")
    table.refresh_files("--accept", f"{table.url}/day=2/a.parquet", "--retire", f"{table.url}/other/")
    table.run_sql("INSERT INTO t SELECT id, nullif(id, 0) FROM saved")
    assert table.run_sql("SELECT id, day FROM t ORDER BY id") == ["0,", "1,1", "2,2"]


@pytest.mark.parametrize("first_command", [[], ["gc", "--version-retention=0s"], ["table", "restore", "t"]])
def test_first_refresh_of_a_backup_keeps_a_day_that_was_promoted_later(table, first_command):
    number = int(table.add_files("--missing-files", "drop").stdout)
    backup = table.cloud.with_catalog(f"backups/{table.prefix}")
    copy_installation(table.cloud, backup)
    table.promote_parts("--partition", "day=1")
    table.delete_file("day=1/a.parquet")
    table.cloud, is_restore = backup, "restore" in first_command
    if first_command:
        backup.run_command(*first_command, *[f"--dataset-version={number}"] * is_restore)
    table.assert_refresh_fails("day=1/a.parquet`; restore them")
    table.promote_parts()
    table.refresh_files()
    assert read_ids(table) == [0, 1, 2, 3, 4]
    table.delete_file("day=2/a.parquet")
    assert backup.run_command("table", "refresh", check=False).returncode == int(is_restore)


def test_documented_refresh_keeps_such_a_day_in_a_backup_that_is_restored_in_place(table):
    table.add_files("--missing-files", "drop")
    backup = table.cloud.with_catalog(f"backups/{table.prefix}")
    copy_installation(table.cloud, backup)
    table.promote_parts("--partition", "day=1")
    table.delete_file("day=1/a.parquet")
    delete_installation(table.cloud)
    copy_installation(backup, table.cloud)
    manual = (REPOSITORY_DIRECTORY / "docs/versions.md").read_text()
    [options] = re.findall("To restore, copy the backup .*? `coldq table refresh(.*?)`", manual)
    table.assert_refresh_fails("day=1/a.parquet`; restore them", *options.split())


@pytest.mark.parametrize("selection", ["--partition=day=2", "--all"])
@pytest.mark.parametrize("name", ["day=2/late/a.parquet", "day=2/000000_0"])
@pytest.mark.parametrize("is_promoted", [False, True])
def test_promotion_fails_if_its_partition_has_a_file_that_no_refresh_has_seen(table, selection, name, is_promoted):
    if is_promoted:
        table.promote_parts("--all")
    table.put_file(name, id=[5])
    table.client.put_object(Bucket=table.cloud.bucket, Key=f"{table.prefix}/day=1/notes", Body=b"no Parquet file")
    assert f"overwritten files: `{table.prefix}/{name}`;" in table.promote_parts(selection, check=False).stderr
    table.promote_parts("--partition=day=1")


def test_promotion_finds_an_unseen_file_by_its_stored_partition_column(cloud):
    table = Table(cloud)
    table.put_file("x/1.parquet", day=[1], id=[1])
    table.put_file("x/2.parquet", day=[2], id=[2])
    table.add_files()
    table.optimize_files()
    table.put_file("y/2.parquet", day=[2], id=[3])
    assert "y/2.parquet`" in table.promote_parts("--partition=day=2", check=False).stderr
    table.promote_parts("--partition=day=1")

"""A catalog over which another was copied is refused, and its recovery keeps the writes of both."""

import pytest

from harness.objects import get_root_key, list_paths, read_object, write_object
from harness.process import wait_until
from harness.proxied_command import run_proxied_command
from harness.proxy import create_s3_error, forward_request
from tests.support.backups import copy_paths, read_insertions, upload_format_3_catalog

COMMANDS = [["query", "FROM t"], ["query", "INSERT INTO t VALUES (0)"], ["gc", "--version-retention=0s"]]


@pytest.fixture
def source(cloud, tmp_path):
    return cloud.with_catalog(f"{tmp_path.name}-source")


@pytest.fixture
def backup(cloud, tmp_path):
    return cloud.with_catalog(f"{tmp_path.name}-backup")


def read_values(cloud, *arguments):
    sql = "SELECT DISTINCT n FROM t ORDER BY n"
    return [int(line) for line in cloud.run_command("query", sql, *arguments).stdout.split()[1:]]


def insert_values(cloud, values):
    cloud.run_command("query", ";".join(f"INSERT INTO t (n) VALUES ({value})" for value in values))


def create_catalogs(source, backup, source_values, backup_values):
    source.run_command("query", "CREATE TABLE t AS SELECT 1 AS n")
    copy_paths(source, backup, bool)
    insert_values(backup, backup_values)
    insert_values(source, source_values)


def read_modification_time(cloud, path):
    return cloud.create_client().head_object(Bucket=cloud.bucket, Key=get_root_key(cloud) + path)["LastModified"]


def check_recovery(backup, expected_tables):
    for arguments in COMMANDS:
        process = backup.run_command(*arguments, check=False)
        assert process.returncode == 1 and "coldq table recover" in process.stderr
    ids = [line.split()[0] for line in backup.run_command("table", "recover").stdout.splitlines()]
    number = int(backup.run_command("table", "recover", "--keep", ids[0]).stdout)
    kept_values, other_values = read_values(backup), read_values(backup, "--dataset-version", number - 1)
    assert sorted([kept_values, other_values]) == expected_tables
    backup.run_command("table", "restore", "t", "--dataset-version", number - 1)
    backup.run_command("gc", "--version-retention=0s")
    assert read_values(backup) == other_values


@pytest.mark.parametrize(("source_values", "backup_values"), [([2], [10, 11]), ([2], [10]), ([2, 3], [10])])
def test_copy_over_a_changed_backup_loses_no_write(source, backup, source_values, backup_values):
    create_catalogs(source, backup, source_values, backup_values)
    copy_paths(source, backup, lambda path: path.startswith("catalog/versions/"))
    assert "two histories" in backup.run_command("table", "list", check=False).stderr
    copy_paths(source, backup, bool)
    check_recovery(backup, [[1, *source_values], [1, *backup_values]])


@pytest.mark.parametrize("is_backup_upgraded", [False, True])
def test_copy_of_format_3_over_a_longer_history_loses_no_write(source, backup, is_backup_upgraded):
    upload_format_3_catalog("source", source)
    upload_format_3_catalog("backup", backup)
    if is_backup_upgraded:
        backup.run_command("table", "refresh")
    assert "was expired" in backup.run_command("table", "list", "--dataset-version=2", check=False).stderr
    copy_paths(source, backup, bool)
    check_recovery(backup, [[1, 2], [1, 10, 11]])


def test_intact_backup_of_format_3_opens_although_its_records_were_copied_out_of_order(backup):
    upload_format_3_catalog("backup", backup)
    newest_path, stale_path, _ = list_paths(backup, "catalog/versions/")
    record = read_object(backup, stale_path)
    write_object(backup, "catalog/latest", record)

    def is_copied_later():
        write_object(backup, stale_path, record)
        return read_modification_time(backup, stale_path) > read_modification_time(backup, newest_path)

    wait_until(is_copied_later, "the older record has the later modification time")
    assert read_values(backup) == [1, 10, 11]


@pytest.mark.parametrize("kept_index", [0, 1])
def test_recovery_that_failed_at_its_last_step_is_repeated_with_the_same_id(source, backup, kept_index):
    def deny_deletions(request, process):
        return (
            create_s3_error(403, "AccessDenied") if request.method in ("POST", "DELETE") else forward_request(request)
        )

    create_catalogs(source, backup, [2, 3], [10])
    copy_paths(source, backup, bool)
    kept_id = backup.run_command("table", "recover").stdout.splitlines()[kept_index].split()[0]
    assert run_proxied_command(backup, deny_deletions, "table", "recover", "--keep", kept_id).returncode == 1
    backup.run_command("table", "recover", "--keep", kept_id)
    assert read_values(backup) == [[1, 2, 3], [1, 10]][kept_index]


def test_backup_over_a_refreshed_backup_is_refused(source, backup):
    source.run_command("query", "CREATE TABLE t AS SELECT 1 AS n")
    for _ in range(2):
        copy_paths(source, backup, bool)
        backup.run_command("table", "refresh")
    insert_values(source, [2])
    copy_paths(source, backup, bool)
    check_recovery(backup, [[1], [1, 2]])


def test_copy_over_an_unchanged_backup_needs_no_recovery(source, backup):
    source.run_command("query", "CREATE TABLE t AS SELECT 1 AS n")
    copy_paths(source, backup, bool)
    insert_values(source, [2])
    copy_paths(source, backup, bool)
    assert read_values(backup) == [1, 2]
    paths, [line] = list_paths(backup, "catalog/"), backup.run_command("table", "recover").stdout.splitlines()
    for kept_id, message in [(line.split()[0], "needs no recovery"), ("2", "no history ends with")]:
        assert message in backup.run_command("table", "recover", "--keep", kept_id, check=False).stderr
    assert list_paths(backup, "catalog/") == paths


@pytest.mark.parametrize("kept_index", [0, 1])
def test_history_confirms_no_write_that_a_recovery_may_have_dropped(source, backup, kept_index):
    source.run_command("query", "CREATE TABLE t AS SELECT 1 AS n; INSERT INTO t VALUES (2)")
    copy_paths(source, backup, bool)
    insert_values(source, [3])
    insert_values(backup, [10, 11])
    copy_paths(source, backup, bool)
    kept_id = backup.run_command("table", "recover").stdout.splitlines()[kept_index].split()[0]
    number = int(backup.run_command("table", "recover", "--keep", kept_id).stdout)
    insert_values(backup, [20])
    assert read_insertions(backup) == [("succeeded", "2"), *3 * [("unknown", "")], ("succeeded", str(number + 1))]

"""Known issues at the start of a command."""

import os
import shutil
import subprocess

import pytest

from harness.cloud import start_cloud
from harness.process import CommandError, build_environment, get_binary_path


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="the file is read before the deadline starts")
def test_timeout_covers_the_reading_of_a_local_table(cloud, tmp_path):
    os.mkfifo(tmp_path / "rows.csv")
    command = [get_binary_path(), "query", "--timeout", "1s", "--table", f"t={tmp_path}/rows.csv", "FROM t"]
    process = subprocess.run(
        command, env=build_environment(cloud.variables), capture_output=True, text=True, timeout=5, check=False
    )
    assert "timeout of 1s" in process.stderr


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the label could be a zone or PM")
def test_timestamps_with_a_label_are_text(cloud, tmp_path):
    (tmp_path / "rows.csv").write_text("k,v\n1,2026-01-15T09:30:00 EOD\n")
    assert "EOD" in cloud.run_command("query", "--table", f"t={tmp_path}/rows.csv", "FROM t").stdout


def start_cloud_and_query(directory, sql):
    with start_cloud(directory, node_count=3) as cloud:
        return cloud.run_command("query", sql).stdout.split()


def replace_directory(source, destination):
    shutil.rmtree(destination)
    shutil.copytree(source, destination)


@pytest.mark.xfail(strict=False, reason="the abandoned history has the highest Raft term")
@pytest.mark.parametrize("is_restored", [True, False], ids=["restored_cloud", "new_cloud"])
def test_index_directory_of_an_abandoned_history_is_rebuilt(tmp_path, is_restored):
    directory, backup_directory, abandoned_directory = (tmp_path / name for name in ("cloud", "backup", "abandoned"))
    start_cloud_and_query(directory, "CREATE TABLE t AS SELECT 'abandoned' AS name")
    shutil.copytree(directory, backup_directory)
    for _ in range(3):
        start_cloud_and_query(directory, "INSERT INTO t FROM t")
    directory.rename(abandoned_directory)
    if is_restored:
        backup_directory.rename(directory)
    start_cloud_and_query(directory, "CREATE OR REPLACE TABLE t AS SELECT 'confirmed' AS name")
    replace_directory(abandoned_directory / "index-1", directory / "index-1")

    assert start_cloud_and_query(directory, "FROM t") == ["name", "confirmed"]

"""Known issues at the start of a command."""

import os
import shutil
import subprocess

import pytest

from harness.cloud import start_cloud
from harness.process import build_environment, get_binary_path


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="the file is read before the deadline starts")
def test_timeout_covers_the_reading_of_a_local_table(cloud, tmp_path):
    os.mkfifo(tmp_path / "rows.csv")
    command = [get_binary_path(), "query", "--timeout", "1s", "--table", f"t={tmp_path}/rows.csv", "FROM t"]
    process = subprocess.run(
        command, env=build_environment(cloud.variables), capture_output=True, text=True, timeout=5, check=False
    )
    assert "timeout of 1s" in process.stderr


@pytest.mark.xfail(strict=False, reason="both intact replicas wait for a candidate with the other cloud's log")
def test_cloud_starts_with_one_index_directory_of_an_earlier_cloud(tmp_path):
    directory, earlier_directory = tmp_path / "cloud", tmp_path / "earlier"

    def run_statement(sql):
        with start_cloud(directory, node_count=3) as cloud:
            return cloud.run_command("query", sql).stdout

    run_statement("CREATE TABLE t AS SELECT 'earlier' AS name")
    run_statement("INSERT INTO t FROM t")
    directory.rename(earlier_directory)
    run_statement("CREATE TABLE t AS SELECT 'current' AS name")
    shutil.rmtree(directory / "index-1")
    shutil.copytree(earlier_directory / "index-1", directory / "index-1")

    assert run_statement("FROM t").split() == ["name", "current"]

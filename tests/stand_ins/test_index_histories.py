"""A cloud in which one index node has the directory of another history."""

import json
import shutil

import pytest

from harness.cloud import start_cloud
from harness.process import get_binary_path, start_server, wait_until


def start_cloud_and_query(directory, sql):
    with start_cloud(directory, node_count=3) as cloud:
        return cloud.run_command("query", sql).stdout.split()


def replace_directory(source, destination):
    shutil.rmtree(destination)
    shutil.copytree(source, destination)


@pytest.mark.parametrize("is_restored", [True, False], ids=["restored_cloud", "new_cloud"])
def test_index_directory_of_an_abandoned_history_is_named_and_rebuilt_once_removed(tmp_path, is_restored):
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

    # The index disks equal those of a cloud whose two other directories are foreign, so no replica may be discarded.
    port = json.loads((directory / "cloud.json").read_text())["index_ports"][1]
    messages = [f"index group {group} has different histories on 127.0.0.1:{port} and its peers" for group in range(3)]
    node_log_path, log_path = directory / "logs/index-0.log", tmp_path / "conflict.log"
    command = [get_binary_path(), "cloud", "up", "--directory", directory, "--nodes", 3, "--profile", "zero-latency"]
    with start_server(command, log_path, lambda: messages[0] in log_path.read_text()):
        wait_until(lambda: all(message in node_log_path.read_text() for message in messages), "each group is named")
        assert "The cloud is ready" not in log_path.read_text()
    assert list(directory.glob("index-*/*.discarded")) == []
    for group in range(3):
        shutil.rmtree(directory / "index-1" / f"group-{group}")

    assert start_cloud_and_query(directory, "FROM t") == ["name", "confirmed"]

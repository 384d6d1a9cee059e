"""The report of an index group with two histories."""

import os
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.cloud import create_boto3_client, start_cloud
from harness.launcher import list_nodes
from harness.nodes import delay_system_calls, kill_node, start_node, wait_for_store
from harness.process import wait_until


def replace_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination)


def has_log_entry(node, marker):
    return any(marker in path.read_bytes() for path in Path(node["data_directory"]).glob("group-*/log/*"))


@pytest.mark.slow
def test_conflict_over_an_uncommitted_entry_names_one_node(tmp_path):
    """Two nodes hold an uncommitted entry, and the third has an entry of a later leader at the same log index.

    Leaders that are partitioned before their first commit leave such logs. The test assembles them from copies.
    """
    marker = b"body of an uncommitted entry"
    with start_cloud(tmp_path / "cloud", node_count=3) as cloud, ExitStack() as stack:
        nodes = list_nodes(cloud.directory, "index")
        client = create_boto3_client("s3", cloud.loader_variables, retries={"total_max_attempts": 1})

        def copy_directories(selected_nodes, name):
            for node in selected_nodes:
                replace_directory(node["data_directory"], tmp_path / name / str(nodes.index(node)))

        def start_from_copies(selected_nodes, name):
            for node in selected_nodes:
                replace_directory(tmp_path / name / str(nodes.index(node)), node["data_directory"])
                stack.enter_context(start_node(node))

        kill_node(nodes[2])
        cloud.create_client().put_object(Bucket=cloud.bucket, Key="data/committed", Body=b"x")
        copy_directories(nodes, "common")
        with ThreadPoolExecutor(1) as executor, ExitStack() as delays:
            for node in nodes[:2]:
                delays.enter_context(delay_system_calls(node, "fdatasync", 600_000))
            executor.submit(client.put_object, Bucket=cloud.bucket, Key="data/uncommitted", Body=marker)
            wait_until(lambda: all(has_log_entry(node, marker) for node in nodes[:2]), "two logs have the entry")
            copy_directories(nodes[:2], "uncommitted")
            for node in nodes[:2]:
                os.kill(node["pid"], signal.SIGKILL)
            delays.close()
        start_from_copies(nodes, "common")
        wait_for_store(cloud)
        cloud.create_client().put_object(Bucket=cloud.bucket, Key="data/later", Body=b"x")
        for node in nodes:
            kill_node(node)
        stack.enter_context(start_node(nodes[2]))
        start_from_copies(nodes[:2], "uncommitted")

        def list_conflicts():
            return [text for text in cloud.get_status()["store"]["index_recovery_waits"] if "histories" in text]

        def is_ready():
            return not cloud.get_status()["store"]["unready_index_nodes"]

        wait_until(lambda: list_conflicts() or is_ready(), "the index reports a conflict or is ready")

        assert [text for text in list_conflicts() if len(re.findall(r"[\d.]+:\d+", text)) > 1] == []

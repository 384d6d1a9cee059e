"""The stand-in store on full disks: no node exits, deletions work, and writes resume once there is space."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from harness.cloud import create_boto3_client, start_cloud
from harness.launcher import get_process_state, list_nodes
from harness.nodes import (
    create_store_client,
    inject_system_call_fault,
    kill_node,
    list_block_paths,
    start_node,
    wait_for_store,
)
from harness.process import wait_until
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import create_s3_error, forward_request
from tests.support.memory_disks import MIB, fill_disk, mount_memory_disk, remove_free_inodes, set_free_space
from tests.support.polling import poll_condition

FULL_DISK_OPTION = "--min-free-mib=1000000000"
RESERVE_MIB = 256
# The index stores a body of this size itself.
INLINE_BODY = os.urandom(60_000)


def restart_nodes(stack, nodes, *arguments):
    for node in nodes:
        kill_node(node)
        stack.enter_context(start_node(node, arguments))


def try_put_object(cloud, key, body=b"x", **conditions):
    """Returns false if the store refuses the PUT."""
    client = create_boto3_client("s3", cloud.loader_variables, retries={"total_max_attempts": 1})
    try:
        client.put_object(Bucket=cloud.bucket, Key=key, Body=body, **conditions)
    except ClientError:
        return False
    return True


def put_inline_objects(cloud, key_prefix, object_count):
    """Returns the keys. They share a directory, and so an index group."""
    client, keys = cloud.create_client(), [f"data/{key_prefix}{index}" for index in range(object_count)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda key: client.put_object(Bucket=cloud.bucket, Key=key, Body=INLINE_BODY), keys))
    return keys


def delete_objects(cloud, keys):
    for start in range(0, len(keys), 1000):
        objects = [{"Key": key} for key in keys[start : start + 1000]]
        cloud.create_client().delete_objects(Bucket=cloud.bucket, Delete={"Objects": objects})


def read_objects(cloud, keys):
    client = cloud.create_client()
    return [client.get_object(Bucket=cloud.bucket, Key=key)["Body"].read() for key in keys]


def list_exited_nodes(cloud):
    nodes = list_nodes(cloud.directory, "index") + list_nodes(cloud.directory, "store")
    return [node["log_file"] for node in nodes if not get_process_state(node["pid"])]


def test_gc_deletes_the_scratch_of_an_overdue_query_on_a_full_disk(tmp_path):
    def refuse_outcomes(request):
        # The disk is full for the outcome even if the deadline precedes the restart of the index.
        is_outcome = request.method == "PUT" and "/outcomes/" in request.path
        return create_s3_error(507, "InsufficientStorage") if is_outcome else forward_request(request)

    sql = "SELECT sum(levenshtein(repeat(range::VARCHAR, 200), repeat((7 * range)::VARCHAR, 200))) FROM range(10000000)"
    with start_proxied_cloud(tmp_path) as proxied, ExitStack() as stack:
        cloud, proxied.worker_proxy.handler = proxied.cloud, refuse_outcomes
        cloud.run_command("query", sql, "--workers", 1, "--timeout", "10s", "--detach")
        wait_until(cloud.list_scratch_keys, "the query has scratch")
        restart_nodes(stack, list_nodes(tmp_path, "index"), FULL_DISK_OPTION)
        wait_for_store(cloud)
        wait_until(lambda: cloud.get_status()["running_worker_count"] == 0, "the workers have exited at the deadline")

        process = cloud.run_command("gc", check=False)

        assert cloud.list_scratch_keys() == [], process.stderr


def test_query_fails_before_its_timeout_if_the_store_refuses_its_data(tmp_path):
    with start_cloud(tmp_path) as cloud, ExitStack() as stack:
        restart_nodes(stack, list_nodes(tmp_path, "store"), FULL_DISK_OPTION)
        wait_for_store(cloud)

        sql = "CREATE TABLE t AS SELECT md5(range::VARCHAR) AS digest FROM range(100000)"
        process = cloud.run_command("query", sql, "--timeout", "100s", check=False)

        assert "507" in process.stderr and "add disk space" in process.stderr and "timeout" not in process.stderr
        wait_until(lambda: not cloud.list_scratch_keys(), "the scratch is deleted")


def test_reserve_takes_only_small_writes_that_are_conditional_or_replace_an_object(tmp_path):
    with start_cloud(tmp_path, node_count=1) as cloud, ExitStack() as stack:
        # The free space stays between a quarter of this reserve and all of it, whatever other tests write.
        reserve_mib = 2 * shutil.disk_usage(tmp_path).free // MIB
        restart_nodes(stack, list_nodes(tmp_path, "index"), f"--min-free-mib={reserve_mib}")
        wait_for_store(cloud)

        assert not try_put_object(cloud, "data/key")
        assert not try_put_object(cloud, "data/key", INLINE_BODY, IfNoneMatch="*")
        assert try_put_object(cloud, "data/key", IfNoneMatch="*")
        assert try_put_object(cloud, "data/key", b"new")
        assert not try_put_object(cloud, "data/key", INLINE_BODY)
        assert read_objects(cloud, ["data/key"]) == [b"new"]


def test_index_refuses_data_while_two_of_three_nodes_are_below_the_reserve(tmp_path):
    with start_cloud(tmp_path, node_count=3) as cloud, ExitStack() as stack:
        restart_nodes(stack, list_nodes(tmp_path, "index")[1:], FULL_DISK_OPTION)
        wait_for_store(cloud)
        # The node with free space is the preferred leader of one group, which has a third of the directories.
        keys = [f"directory{index}/key" for index in range(40)]

        assert [key for key in keys if try_put_object(cloud, key, INLINE_BODY)] == []


def test_recoding_that_cannot_finish_leaves_few_files(tmp_path):
    object_count, files_per_successor = 6, 11
    with start_cloud(tmp_path, node_count=12) as cloud, ExitStack() as stack:
        nodes = list_nodes(tmp_path, "store")
        for node in nodes[4:]:
            kill_node(node)
        wait_until(lambda: len(cloud.get_status()["store"]["impaired_store_nodes"]) >= 8, "the dead nodes are named")
        client = create_store_client(cloud, nodes[0])
        for index in range(object_count):
            client.put_object(Bucket=cloud.bucket, Key=f"data/{index}", Body=bytes(4 * MIB))
        narrow_names = {path.name for node in nodes for path in list_block_paths(node)}

        # Ten nodes have free space for the eleven files of a successor.
        for index, node in enumerate(nodes[4:]):
            stack.enter_context(start_node(node, ["--repair-delay-seconds=1", *[FULL_DISK_OPTION] * (index < 2)]))

        def count_new_files():
            return sum(path.name not in narrow_names for node in nodes for path in list_block_paths(node))

        def count_failed_passes():
            return sum(
                Path(node["log_file"]).read_text().count("not all recoded yet: the disk is full") for node in nodes
            )

        wait_until(lambda: count_failed_passes() >= 5, "the recoding has failed five times", 120)

        assert count_new_files() <= 2 * files_per_successor


@pytest.mark.slow
def test_store_accepts_data_after_the_small_objects_that_filled_it_are_deleted(tmp_path):
    directory = tmp_path / "cloud"
    with mount_memory_disk(directory), start_cloud(directory, node_count=1) as cloud:
        keys = put_inline_objects(cloud, "", 2000)
        # The bodies take 114 MiB. Once they are deleted, the free space should exceed the reserve by half of that.
        set_free_space(directory, RESERVE_MIB - 57)
        wait_until(lambda: not try_put_object(cloud, "data/probe"), "the store refuses data")

        delete_objects(cloud, keys)

        assert poll_condition(lambda: try_put_object(cloud, "data/probe"), 20)


@pytest.mark.slow
def test_index_node_catches_up_on_a_disk_with_space_for_the_missed_writes(tmp_path):
    disk_path = tmp_path / "index-2"
    with mount_memory_disk(disk_path), start_cloud(tmp_path, node_count=3) as cloud:
        node = list_nodes(tmp_path, "index")[2]
        put_inline_objects(cloud, "stored", 1000)
        kill_node(node)
        # These 57 MiB exceed the log that the leader keeps, so it sends a snapshot.
        put_inline_objects(cloud, "missed", 1000)
        set_free_space(disk_path, 200)

        with start_node(node, ["--min-free-mib=16"]):

            def has_exited_or_caught_up():
                return not get_process_state(node["pid"]) or not cloud.get_status()["store"]["unready_index_nodes"]

            wait_until(has_exited_or_caught_up, "the node has exited or caught up")

            has_exited = poll_condition(lambda: not get_process_state(node["pid"]), 30)

            assert not has_exited, Path(node["log_file"]).read_text().splitlines()[-1]


@pytest.mark.slow
def test_objects_are_deleted_on_a_disk_without_a_free_byte(tmp_path):
    directory = tmp_path / "cloud"
    with mount_memory_disk(directory), start_cloud(directory, node_count=3) as cloud:
        kept_key, *keys = put_inline_objects(cloud, "", 1500)
        fill_disk(directory)
        wait_until(lambda: not try_put_object(cloud, "data/probe"), "the store refuses data")

        delete_objects(cloud, keys)

        # Each replica had 86 MiB of bodies.
        assert poll_condition(lambda: try_put_object(cloud, "data/probe"), 60)
        assert (list_exited_nodes(cloud), read_objects(cloud, [kept_key])) == ([], [INLINE_BODY])


@pytest.mark.slow
@pytest.mark.parametrize("system_calls", ["pwrite64", "fdatasync"])
@pytest.mark.parametrize("node_count", [1, 3])
def test_index_nodes_continue_after_their_disks_returned_enospc(tmp_path, system_calls, node_count):
    with start_cloud(tmp_path, node_count=node_count) as cloud:
        keys = put_inline_objects(cloud, "before", 100)

        with ExitStack() as stack:
            for node in list_nodes(tmp_path, "index"):
                stack.enter_context(inject_system_call_fault(node, system_calls, "error=ENOSPC"))
            assert not try_put_object(cloud, "data/during")

        wait_for_store(cloud)
        keys += put_inline_objects(cloud, "after", 100)
        assert list_exited_nodes(cloud) == []
        assert set(read_objects(cloud, keys)) == {INLINE_BODY}


def test_upgraded_node_starts_without_a_free_inode(tmp_path):
    body = os.urandom(MIB)
    with (
        mount_memory_disk(directory := tmp_path / "cloud" / "store-0"),
        start_cloud(tmp_path / "cloud", node_count=1) as cloud,
    ):
        cloud.create_client().put_object(Bucket=cloud.bucket, Key="data/object", Body=body)
        [node] = list_nodes(cloud.directory, "store")
        markers = directory / "founded-groups"
        wait_until(
            lambda: all((markers / path.parent.name).exists() for path in list_block_paths(node)), "markers exist"
        )
        kill_node(node)
        (directory / "founded-groups.upgraded").unlink()
        remove_free_inodes(directory)

        with start_node(node):
            wait_for_store(cloud)
            assert cloud.create_client().get_object(Bucket=cloud.bucket, Key="data/object")["Body"].read() == body

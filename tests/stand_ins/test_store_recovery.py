"""The store keeps its copies and stays available while disks fail, hang or fill, and while clients stall."""

import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from email.utils import parsedate_to_datetime
from http.client import HTTPConnection
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from harness.cloud import start_cloud
from harness.launcher import list_nodes
from harness.nodes import (
    create_store_client,
    delay_system_calls,
    get_node_address,
    kill_node,
    list_block_paths,
    start_node,
    wait_for_store,
)
from harness.process import wait_until
from harness.tools import create_faketime_variables
from tests.support.s3_objects import create_body, create_bucket

BODY = create_body(100_000)
# The cleanup of a hedged write runs after 5 s.
CLEANUP_SECONDS = 7


class Store:
    """The store of a cloud with three nodes of each kind."""

    def __init__(self, cloud, stack):
        self.cloud, self.stack = cloud, stack
        self.nodes, self.index_nodes = (list_nodes(cloud.directory, role) for role in ["store", "index"])
        self.clients = [create_store_client(cloud, node) for node in self.nodes]

    def start_nodes(self, nodes, *arguments, **options):
        for node in nodes:
            self.stack.enter_context(start_node(node, arguments, **options))
        wait_for_store(self.cloud)

    def restart_nodes(self, nodes, *arguments, **options):
        for node in nodes:
            kill_node(node)
        self.start_nodes(nodes, *arguments, **options)

    def put_object(self, key, body=BODY, node_index=0):
        self.clients[node_index].put_object(Bucket=self.cloud.bucket, Key=key, Body=body)

    def read_object(self, key, node_index=0):
        return self.clients[node_index].get_object(Bucket=self.cloud.bucket, Key=key)["Body"].read()

    def get_status(self):
        return self.cloud.get_status()["store"]

    def get_impairment(self, node_index):
        return self.get_status()["impaired_store_nodes"].get(get_node_address(self.nodes[node_index]))

    def list_block_names(self, node_index):
        return {path.name for path in list_block_paths(self.nodes[node_index])}


@pytest.fixture
def store(tmp_path):
    with start_cloud(tmp_path / "cloud", node_count=3) as cloud, ExitStack() as stack:
        yield Store(cloud, stack)


def damage_block(path):
    with path.open("r+b") as file:
        file.write(bytes(64))


def test_cleanup_of_a_hedged_write_keeps_both_copies(store):
    def signal_peers(signal_number):
        for node in store.nodes[1:]:
            os.kill(node["pid"], signal_number)

    for index in range(3):
        # The first copy is hedged to the spare node. The one that loses then takes the late local copy.
        with delay_system_calls(store.nodes[0], "fdatasync", 3000):
            signal_peers(signal.SIGSTOP)
            timer = threading.Timer(0.95, signal_peers, [signal.SIGCONT])
            timer.start()
            store.put_object(f"key-{index}")
            timer.join()
    time.sleep(CLEANUP_SECONDS)

    names = [name for node_index in range(3) for name in store.list_block_names(node_index)]
    assert min(map(names.count, names)) >= 2


def test_cleanup_of_a_hedged_write_keeps_a_copy_that_an_evacuation_has_made(store):
    store.restart_nodes(store.nodes, "--repair-delay-seconds=2")

    def is_node_slow():
        store.put_object("other", node_index=1)
        return store.get_impairment(1) == "slow"

    with delay_system_calls(store.nodes[1], "fdatasync", 300):
        wait_until(is_node_slow, "the node is named")
        time.sleep(1)
        os.kill(store.nodes[2]["pid"], signal.SIGSTOP)
        store.put_object("key")
        os.kill(store.nodes[2]["pid"], signal.SIGCONT)
        time.sleep(CLEANUP_SECONDS)
    kill_node(store.nodes[0])

    assert store.read_object("key", node_index=2) == BODY


def test_failed_disk_is_named_and_evacuated(store):
    store.restart_nodes(store.nodes, "--repair-delay-seconds=2")
    keys = [f"key-{index}" for index in range(12)]
    for index, key in enumerate(keys):
        store.put_object(key, node_index=index % 3)

    # Every operation on the disk now fails, and the process stays up.
    directory = Path(store.nodes[2]["data_directory"])
    directory.rename(directory.with_name("failed"))
    directory.touch()

    wait_until(lambda: store.get_impairment(2) == "disk_failed", "the node is named")
    wait_until(lambda: all(len(store.list_block_names(index)) == len(keys) for index in [0, 1]), "all blocks moved")
    wait_until(lambda: store.get_status()["blocks"]["pending_repair_count"] == 0, "the index has all moves")
    directory.unlink()
    directory.with_name("failed").rename(directory)
    wait_for_store(store.cloud)
    kill_node(store.nodes[1])
    assert all(store.read_object(key) == BODY for key in keys)


def test_node_that_dies_after_its_disk_is_named_unreachable(store):
    directory = Path(store.nodes[2]["data_directory"])
    directory.rename(directory.with_name("failed"))
    directory.touch()
    wait_until(lambda: store.get_impairment(2) == "disk_failed", "the disk is named")

    kill_node(store.nodes[2])

    wait_until(lambda: store.get_impairment(2) == "unreachable", "the node is named")


def test_hung_disk_is_named(store):
    with delay_system_calls(store.nodes[1], "fdatasync", 600_000):
        store.put_object("key", node_index=1)

        wait_until(lambda: store.get_impairment(1) == "disk_failed", "the node is named")

        assert store.read_object("key") == BODY


def test_damaged_blocks_are_repaired_by_a_node_that_cannot_log(store):
    store.put_object("key")
    wait_until(lambda: list_block_paths(store.nodes[0]), "the receiving node has its copy")
    (path,) = list_block_paths(store.nodes[0])
    damage_block(path)

    store.restart_nodes(store.nodes[:1], log_path=Path("/dev/full"))

    wait_until(lambda: path.read_bytes().startswith(BODY), "the scrub has found the damage and the file is rewritten")


def test_damaged_block_on_a_full_disk_moves_to_another_node(store):
    store.put_object("key")
    wait_until(lambda: list_block_paths(store.nodes[0]), "the receiving node has its copy")
    damage_block(*list_block_paths(store.nodes[0]))

    store.restart_nodes(store.nodes[:1], f"--min-free-mib={1 << 40}")

    wait_until(lambda: store.list_block_names(1) and store.list_block_names(2), "both other nodes have a copy")


def test_listing_shows_objects_that_are_written_after_a_restore_of_the_index(store, tmp_path):
    keys = [f"table/day={index:02}/file" for index in range(12)]

    def copy_index_directories(is_restore):
        for node_index, node in enumerate(store.index_nodes):
            kill_node(node)
            paths = [node["data_directory"], tmp_path / f"backup-{node_index}"]
            source, target = reversed(paths) if is_restore else paths
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(source, target)
        store.start_nodes(store.index_nodes)

    for is_restore in [False, True]:
        copy_index_directories(is_restore)
        for key in keys:
            store.put_object(key, b"")

    listing = store.clients[0].list_objects_v2(Bucket=store.cloud.bucket, Prefix="table/")
    assert [item["Key"] for item in listing.get("Contents", [])] == keys


def test_default_bucket_never_takes_the_single_copy_of_another_creation(store):
    def request_single_copy(request, **_):
        request.headers.add_header("x-coldq-copy-count", "1")

    store.clients[1].meta.events.register("before-sign.s3.CreateBucket", request_single_copy)
    with ThreadPoolExecutor(1) as executor:
        for index in range(20):
            bucket = f"bucket-{index}"
            creation = executor.submit(store.clients[1].create_bucket, Bucket=bucket)
            with suppress(ClientError):
                store.clients[0].create_bucket(Bucket=bucket)
                for directory in range(6):
                    store.clients[0].put_object(Bucket=bucket, Key=f"{directory}/key", Body=BODY)
            creation.result()

    names = [name for node_index in range(3) for name in store.list_block_names(node_index)]
    assert [name for name in names if names.count(name) < 2] == []


def test_group_continues_without_a_leader_whose_disk_hangs(store):
    def can_write_all_groups():
        with suppress(ClientError):
            for directory in range(12):
                store.put_object(f"{directory}/{time.time_ns()}", BODY[:60_000])
            return True

    def is_node_named():
        # Only a growing database makes the node apply entries with the disk.
        return can_write_all_groups() and address in store.get_status()["slow_index_nodes"]

    address = get_node_address(store.index_nodes[1])
    with delay_system_calls(store.index_nodes[1], "pwrite64,fdatasync,fsync,ftruncate", 600_000):
        for _ in range(10):
            wait_until(is_node_named, "all groups accept writes, and the status names the node")


def test_upload_created_while_the_leader_clock_is_behind_does_not_expire_early(store):
    timeout_option, client, bucket = "--upload-timeout-seconds=3", store.clients[0], store.cloud.bucket
    store.restart_nodes(store.index_nodes[1:], timeout_option)
    store.restart_nodes(store.index_nodes[:1], timeout_option, variables=create_faketime_variables("-2d"))
    keys = [f"directory-{index:02}/key" for index in range(24)]

    def is_leader_clock_behind():
        with suppress(ClientError):
            for key in keys:
                store.put_object(key, b"")
        objects = client.list_objects_v2(Bucket=bucket).get("Contents", [])
        return any(item["LastModified"].timestamp() < time.time() - 86400 for item in objects)

    wait_until(is_leader_clock_behind, "the node leads a group")
    for key in keys:
        client.create_multipart_upload(Bucket=bucket, Key=key)
    store.restart_nodes(store.index_nodes[:1], timeout_option)
    # Every group starts an epoch, which aborts the expired uploads.
    time.sleep(6)

    assert [upload["Key"] for upload in client.list_multipart_uploads(Bucket=bucket)["Uploads"]] == keys


def test_wrong_clock_of_one_index_node_aborts_no_upload_and_stops_no_garbage_collection(store):
    variables = create_faketime_variables("+2d")
    timeout_option, name = "--upload-timeout-seconds=5", {"Bucket": store.cloud.bucket, "Key": "upload"}
    store.restart_nodes(store.index_nodes + store.nodes, timeout_option)
    upload_id = store.clients[0].create_multipart_upload(**name)["UploadId"]

    for node in store.index_nodes:
        store.restart_nodes([node], timeout_option, variables=variables)
        # The node takes its group back, and starts an epoch.
        time.sleep(7)
        store.restart_nodes([node], timeout_option)

    store.clients[0].list_parts(**name, UploadId=upload_id)
    store.put_object("key")
    store.clients[0].delete_object(Bucket=store.cloud.bucket, Key="key")
    # The restart drops the pending deletion, so only a sweep can free the block.
    store.restart_nodes(store.nodes[:1], timeout_option)
    wait_until(lambda: not any(map(list_block_paths, store.nodes)), "the block is freed")


@pytest.mark.parametrize("role", ["store", "launcher"])
def test_date_header_follows_a_clock_that_is_set_back(store, tmp_path, role):
    node = list_nodes(store.cloud.directory, role)[0]
    offset_path, variables = tmp_path / "offset", create_faketime_variables("")
    offset_path.write_text("+0\n")
    del variables["FAKETIME"]
    variables |= {
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
    }
    store.restart_nodes([node], variables=variables)

    def is_date_ahead():
        with suppress(ConnectionError), closing(HTTPConnection(get_node_address(node), timeout=60)) as connection:
            connection.request("OPTIONS", "/")
            return parsedate_to_datetime(connection.getresponse().headers["Date"]).timestamp() > time.time() + 3600

    for offset, is_ahead in [("+2h", True), ("+0", False)]:
        (tmp_path / "next").write_text(f"{offset}\n")
        (tmp_path / "next").replace(offset_path)
        # Each thread of the node has its own cache.
        wait_until(
            lambda is_ahead=is_ahead: {is_date_ahead() for _ in range(100)} == {is_ahead}, f"all dates have {offset=}"
        )


def open_stalled_upload(bucket, key, size):
    connection = bucket.open_request("PUT", key, {"Content-Length": str(size)})
    connection.send(b"x")
    return connection


def test_stalled_small_uploads_block_no_other_upload(store):
    bucket = create_bucket({**store.cloud.loader_variables, "AWS_ENDPOINT_URL_S3": store.nodes[0]["endpoint"]})
    connections = [open_stalled_upload(bucket, f"stalled-{index}", 60_000) for index in range(300)]
    wait_until(lambda: store.get_status()["requests"]["bytes_uploaded"] >= 300 * 60_000, "all uploads have started")

    assert bucket.send_request("PUT", "key", b"body")[0] == 200

    # The idle timeout, which would also free the node, has ended none of them.
    for connection in connections:
        connection.send(bytes(59_999))
    assert {connection.getresponse().status for connection in connections} == {200}


@pytest.mark.parametrize("size", [60_000, 200_000])
def test_upload_ends_at_the_upload_timeout(store, size):
    store.restart_nodes(store.nodes[:1], "--upload-timeout-seconds=2")
    bucket = create_bucket({**store.cloud.loader_variables, "AWS_ENDPOINT_URL_S3": store.nodes[0]["endpoint"]})

    response = open_stalled_upload(bucket, "key", size).getresponse()

    assert response.status == 400 and b"--upload-timeout-seconds" in response.read()

"""The space that objects take in the store."""

from contextlib import ExitStack, suppress

from harness.cloud import start_cloud
from harness.launcher import list_nodes
from harness.nodes import create_store_client, kill_node, list_block_paths, start_node, wait_for_store
from harness.process import wait_until

OBJECT_SIZE = 8 << 20


def measure_stored_bytes(nodes):
    stored_bytes = 0
    for path in (path for node in nodes for path in list_block_paths(node)):
        with suppress(FileNotFoundError):
            stored_bytes += path.stat().st_size
    return stored_bytes


def test_object_written_during_an_outage_shrinks_to_its_usual_size(tmp_path):
    with start_cloud(tmp_path / "cloud", node_count=12) as cloud, ExitStack() as stack:
        nodes = list_nodes(cloud.directory, "store")
        for node in nodes[4:]:
            kill_node(node)
        wait_until(lambda: len(cloud.get_status()["store"]["impaired_store_nodes"]) >= 8, "the dead nodes are named")
        create_store_client(cloud, nodes[0]).put_object(Bucket=cloud.bucket, Key="key", Body=bytes(OBJECT_SIZE))

        for node in nodes[4:]:
            stack.enter_context(start_node(node, ["--repair-delay-seconds=1"]))
        wait_for_store(cloud)

        wait_until(lambda: measure_stored_bytes(nodes) <= 1.4 * OBJECT_SIZE, "the object is recoded")

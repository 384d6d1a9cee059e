"""Restarts the node processes of a local cloud, and injects disk faults into them."""

import os
import signal
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any

import pytest

from harness.cloud import Cloud, create_boto3_client
from harness.launcher import get_process_state
from harness.process import CommandError, wait_until
from harness.tools import require_program

Node = dict[str, Any]
"""An entry of `nodes.json`."""


def kill_node(node: Node) -> None:
    os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: get_process_state(node["pid"]) is None, "the node has exited")


@contextmanager
def start_node(
    node: Node, arguments: Sequence[str] = (), variables: Mapping[str, str] | None = None, log_path: Path | None = None
) -> Iterator[None]:
    """Runs a killed node with further `arguments` until the block ends, and updates its `pid`."""
    # The old process holds its port and its directory until its last thread has exited.
    wait_until(lambda: len(list(Path(f"/proc/{node['pid']}/task").glob("*"))) <= 1, "the old process has exited")
    with (
        (log_path or Path(node["log_file"])).open("ab") as log,
        subprocess.Popen(
            [*node["command"], *arguments], stderr=log, env={**os.environ, **(variables or {})}
        ) as process,
    ):
        node["pid"] = process.pid
        try:
            yield
        finally:
            process.kill()


def wait_for_store(cloud: Cloud) -> None:
    """Waits until `cloud status` names no store node and no index node."""

    def is_store_ready() -> bool:
        try:
            store = cloud.get_status()["store"]
        except CommandError:
            return False
        fields = ["unreachable_store_nodes", "impaired_store_nodes", "unready_index_nodes", "unavailable_index_groups"]
        return not any(store[field] for field in fields)

    wait_until(is_store_ready, "all store nodes and index nodes are ready", 120)


def create_store_client(cloud: Cloud, node: Node) -> Any:
    return create_boto3_client("s3", {**cloud.loader_variables, "AWS_ENDPOINT_URL_S3": node["endpoint"]})


def get_node_address(node: Node) -> str:
    return str(node["endpoint"]).removeprefix("http://")


def list_block_paths(node: Node) -> list[Path]:
    return sorted(Path(node["data_directory"]).glob("blocks/*/*"))


def delay_system_calls(node: Node, system_calls: str, delay_ms: int) -> AbstractContextManager[None]:
    return inject_system_call_fault(node, system_calls, f"delay_enter={delay_ms}ms")


@contextmanager
def inject_system_call_fault(node: Node, system_calls: str, fault: str) -> Iterator[None]:
    """Applies strace's `fault` to each of the comma-separated `system_calls` of `node` until the block ends."""
    command = [require_program("strace"), "-f", "-qq", "-o", os.devnull, "-e", f"trace={system_calls}"]
    command += ["-p", str(node["pid"])]
    with subprocess.Popen([*command, "-e", f"inject={system_calls}:{fault}"]) as tracer:
        try:
            status_path = Path(f"/proc/{node['pid']}/status")
            wait_until(
                lambda: tracer.poll() is not None or f"TracerPid:\t{tracer.pid}\n" in status_path.read_text(),
                "strace has attached",
            )
            if tracer.returncode is not None:
                pytest.skip(f"strace is not permitted to attach to pid={node['pid']}")
            yield
        finally:
            tracer.kill()

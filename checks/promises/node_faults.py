"""Kills, pauses and wipes the nodes of a local cloud, one at a time, which is the documented tolerance.

An optional fault exceeds it: an index node restarts while another is paused, so their groups must wait.
Another optional fault is a partial partition: one node's connections to some of its peers get no response.
"""

import itertools
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from random import Random
from typing import Any

from checks.promises.record import NodeFault
from harness.cloud import Cloud
from harness.launcher import get_process_state, list_nodes
from harness.process import build_environment, wait_until

ROLES = ("index", "store", "launcher")
ACTIONS = ("kill", "pause", "wipe", "restore-old-disk")
INDEX_OUTAGE_ACTION = "restart-with-paused-peer"
PARTITION_ACTION = "partial-partition"
PARTITION_SECONDS = 12
STALL_SECONDS = 2
STALL_GAP_SECONDS = 0.2
RECOVERY_TIMEOUT_SECONDS = 120
# The store does not report pending repairs, so they count as finished once their number is constant for this long.
REPAIR_SETTLE_SECONDS = 3


class NodeController:
    """Controls the processes in `nodes.json`, and those that it starts in their place."""

    def __init__(self, cloud: Cloud) -> None:
        self.cloud = cloud
        self.nodes = list_nodes(cloud.directory)
        # Signals go through pidfds, because another process can reuse the pid of a node that has exited.
        for node in self.nodes:
            node["pidfd"] = os.pidfd_open(node["pid"])
        self.restarted_processes: list[subprocess.Popen[bytes]] = []

    def kill_nodes(self, nodes: list[dict[str, Any]]) -> None:
        """Returns once the nodes' ports are free: a pidfd is readable when all threads of its process have exited."""
        descriptors = [node.pop("pidfd") for node in nodes if "pidfd" in node]
        for descriptor in descriptors:
            with suppress(ProcessLookupError):
                signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        for descriptor in descriptors:
            select.select([descriptor], [], [])
            os.close(descriptor)

    def start_node(self, node: dict[str, Any]) -> None:
        with Path(node["log_file"]).open("ab") as log:
            process = subprocess.Popen(node["command"], env=build_environment(), stdout=log, stderr=log)
        self.restarted_processes.append(process)
        node["pid"], node["pidfd"] = process.pid, os.pidfd_open(process.pid)

    @contextmanager
    def pause_node(self, node: dict[str, Any]) -> Iterator[None]:
        signal.pidfd_send_signal(node["pidfd"], signal.SIGSTOP)
        try:
            wait_until(lambda: get_process_state(node["pid"]) == "T", f"pid {node['pid']} is stopped")
            yield
        finally:
            signal.pidfd_send_signal(node["pidfd"], signal.SIGCONT)

    def inject_fault(self, node: dict[str, Any], action: str, duration_seconds: float) -> list[float]:
        """Returns the times at which the node was paused or killed."""
        stop_times = [time.time()]
        data_directory = Path(node["data_directory"])
        snapshot_directory = data_directory.with_suffix(".snapshot")
        if action == "pause":
            with self.pause_node(node):
                time.sleep(duration_seconds)
            return stop_times
        if action == "restore-old-disk":
            with self.pause_node(node):
                # The workers of a paused launcher node keep changing their temporary directories.
                shutil.copytree(data_directory, snapshot_directory, ignore=shutil.ignore_patterns("tmp"))
            time.sleep(duration_seconds)
            stop_times.append(time.time())
        self.kill_nodes([node])
        time.sleep(duration_seconds)
        if action != "kill":
            shutil.rmtree(data_directory)
        if action == "restore-old-disk":
            snapshot_directory.rename(data_directory)
        self.start_node(node)
        return stop_times

    def inject_index_outage(self, node: dict[str, Any], fault: NodeFault) -> None:
        peer = next(other for other in self.nodes if other["role"] == "index" and other is not node)
        fault.stop_times = [time.time()]
        with self.pause_node(peer):
            self.inject_fault(node, "kill", 0)
            time.sleep(1)
            process = self.cloud.run_command("cloud", "status", "--json", check=False)
        fault.outage_seconds = time.time() - fault.stop_times[0]
        fault.recovery_waits = (json.loads(process.stdout or "{}").get("store") or {}).get("index_recovery_waits", [])

    def inject_partition(self, node: dict[str, Any], random: Random) -> list[float]:
        """Restarts `node` with a silent listener's address for two peers, and later as before. Returns both times."""
        command, stop_times = node["command"], []
        roles = (node["role"], "index" if node["role"] == "store" else "store")
        with socket.create_server(("127.0.0.1", 0), backlog=4096) as listener:
            partitioned_command, silent_address = command, f"127.0.0.1:{listener.getsockname()[1]}"
            for role in roles:
                peer = random.choice([peer for peer in self.nodes if peer["role"] == role and peer is not node])
                address = peer["endpoint"].removeprefix("http://")
                partitioned_command = [argument.replace(address, silent_address) for argument in partitioned_command]
            for node["command"], duration_seconds in ((partitioned_command, PARTITION_SECONDS), (command, 0)):
                stop_times += self.inject_fault(node, "kill", 0)
                time.sleep(duration_seconds)
        return stop_times

    def stall_store_nodes(self, stop: threading.Event) -> None:
        """Pauses all store nodes for most of the time, so that every request takes seconds."""
        while not stop.wait(STALL_GAP_SECONDS):
            with ExitStack() as pauses:
                for node in self.nodes:
                    if node["role"] == "store":
                        pauses.enter_context(self.pause_node(node))
                time.sleep(STALL_SECONDS)

    def get_repair_count(self) -> int | None:
        """Returns the number of repaired blocks, or None unless every node is reachable and ready."""
        process = self.cloud.run_command("cloud", "status", "--json", check=False)
        if process.returncode != 0:
            return None
        status = json.loads(process.stdout)
        store = status.get("store")
        names = ("unreachable_store_nodes", "unready_index_nodes", "unavailable_index_groups")
        if not store or status["unreachable_launcher_nodes"] or any(store[name] for name in names):
            return None
        return int(store["blocks"]["repaired_block_count"])

    def is_recovered(self) -> bool:
        repair_count = self.get_repair_count()
        if repair_count is None:
            return False
        time.sleep(REPAIR_SETTLE_SECONDS)
        return repair_count == self.get_repair_count()

    def wait_for_recovery(self) -> None:
        wait_until(self.is_recovered, "all nodes are ready", RECOVERY_TIMEOUT_SECONDS, 0.5)

    def inject_faults(
        self,
        random: Random,
        faults: list[NodeFault],
        has_index_outages: bool,
        has_partitions: bool,
        stop: threading.Event,
    ) -> None:
        """Cycles through all pairs of a role and an action. It ends at a node that does not recover."""
        pairs = list(itertools.product(ROLES, ACTIONS))
        random.shuffle(pairs)
        if has_index_outages:
            for position in (1, 5, 9):
                pairs.insert(position, ("index", INDEX_OUTAGE_ACTION))
        if has_partitions:
            for position, role in zip((0, 3, 6), random.sample(ROLES, len(ROLES)), strict=True):
                pairs.insert(position, (role, PARTITION_ACTION))
        for role, action in itertools.cycle(pairs):
            node = random.choice([node for node in self.nodes if node["role"] == role])
            fault = NodeFault(action, Path(node["data_directory"]).name)
            faults.append(fault)
            if action == INDEX_OUTAGE_ACTION:
                self.inject_index_outage(node, fault)
            elif action == PARTITION_ACTION:
                fault.stop_times = self.inject_partition(node, random)
            else:
                fault.stop_times = self.inject_fault(node, action, random.uniform(0.5, 8))
            try:
                self.wait_for_recovery()
            except TimeoutError:
                fault.is_recovered = False
                return
            if stop.wait(random.uniform(0, 3)):
                return


@contextmanager
def control_nodes(cloud: Cloud) -> Iterator[NodeController]:
    """Kills all nodes at once on exit, as a crash of the whole cluster."""
    controller = NodeController(cloud)
    try:
        yield controller
    finally:
        controller.kill_nodes(controller.nodes)
        for process in controller.restarted_processes:
            process.wait()

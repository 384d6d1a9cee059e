"""One machine's role in the cluster, its stand-in nodes, and the barrier between phases."""

import json
import os
import signal
import subprocess
import time
from argparse import Namespace
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path
from typing import Any, TypeVar

from botocore.exceptions import BotoCoreError, ClientError

from benchmarks.answers import ShardedAnswers
from benchmarks.builds import install_worker
from benchmarks.suite import create_workload
from harness.cloud import Cloud
from harness.process import CommandError, build_environment, get_binary_path, wait_until

# All waiting machines together poll a barrier this often, unless the interval would exceed its maximum.
BARRIER_POLLS_PER_SECOND = 20
MAX_BARRIER_POLL_SECONDS = 2
# --straggler-timeout starts once this share of the machines has arrived.
QUORUM_FRACTION = 0.9
Item = TypeVar("Item")


class ClusterMachine:
    """A worker machine is in `hosts`. The client is the one machine without `host`. The others hold the index."""

    def __init__(self, options: Namespace) -> None:
        self.options = options
        self.workload = create_workload(options)
        self.is_client = options.host is None
        self.worker_hosts: list[str] = [host for host in options.hosts if host not in options.lost_hosts]
        self.worker_index = self.worker_hosts.index(options.host) if options.host in self.worker_hosts else None
        self.worker_machine_count = len(self.worker_hosts)
        self._awaited_hosts = {*options.hosts, *options.index_hosts} - {*options.lost_hosts}
        self._cloud_directory = options.cloud_directory or options.directory / "cloud"
        self._pid_path = self._cloud_directory / "join.pid"

    @cached_property
    def cloud(self) -> Cloud:
        return Cloud.from_env_file(self._cloud_directory / "env")

    @cached_property
    def s3_client(self) -> Any:
        return self.cloud.create_client()

    def list_objects(self, key_prefix: str, **parameters: str) -> list[dict[str, Any]]:
        paginator = self.s3_client.get_paginator("list_objects_v2")
        pages = paginator.paginate(Bucket=self.cloud.bucket, Prefix=key_prefix, **parameters)
        return [item for page in pages for item in page.get("Contents", [])]

    def write_json_object(self, key: str, value: object, **conditions: str) -> None:
        self.s3_client.put_object(Bucket=self.cloud.bucket, Key=key, Body=json.dumps(value), **conditions)

    def read_json_object(self, key: str) -> Any:
        return json.load(self.s3_client.get_object(Bucket=self.cloud.bucket, Key=key)["Body"])

    def open_partials(self, dataset_name: str, shard_count: int) -> ShardedAnswers:
        return ShardedAnswers(self.s3_client, self.cloud.bucket, dataset_name, shard_count)

    def select_share(self, items: Sequence[Item]) -> Sequence[Item]:
        """Returns this machine's part of work that the worker machines divide."""
        return [] if self.worker_index is None else items[self.worker_index :: self.worker_machine_count]

    def start_nodes(self) -> None:
        """Starts `coldq cloud join` so that it outlives this process, and waits until the whole cluster is ready."""
        options = self.options
        arguments = ["--directory", self._cloud_directory, "--secret-file", options.secret_file]
        arguments += ["--hosts", ",".join(options.hosts), "--index-hosts", ",".join(options.index_hosts)]
        arguments += ["--profile", options.profile, "--seed", options.seed, "--base-port", options.base_port]
        own_host = options.client_host if self.is_client else options.host
        arguments += ["--host", own_host] if own_host else []
        arguments += ["--gateway-hosts", options.client_host] if options.client_host else []
        arguments += ["--keep-paths-active"] if options.keep_paths_active else []
        arguments += ["--", install_worker(self._cloud_directory, options.binaries[0])]
        env_path, log_path = self._cloud_directory / "env", self._cloud_directory / "join.log"
        if self._find_join_process() is not None:
            wait_until(env_path.exists, "the cluster is ready", options.phase_timeout)
            return
        env_path.unlink(missing_ok=True)
        with log_path.open("ab") as log:
            process = subprocess.Popen(
                [get_binary_path(), "cloud", "join", *map(str, arguments)],
                env=build_environment(),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._pid_path.write_text(str(process.pid))
        wait_until(
            lambda: process.poll() is not None or env_path.exists(), "the cluster is ready", options.phase_timeout
        )
        if process.returncode is not None:
            raise CommandError(
                f"coldq cloud join exited with code {process.returncode}: {log_path.read_text()[-2000:]}"
            )

    def stop_nodes(self) -> None:
        pid = self._find_join_process()
        if pid is not None:
            os.kill(pid, signal.SIGTERM)
            wait_until(lambda: self._find_join_process() is None, "coldq cloud join has exited")

    def switch_workers(self, binary_path: Path, name: str) -> None:
        """Waits for the client's queries, and returns once every machine starts the workers of `binary_path`."""
        self.wait_at_barrier(f"{name}-idle")
        install_worker(self._cloud_directory, binary_path)
        self.wait_at_barrier(f"{name}-installed")

    def _find_join_process(self) -> int | None:
        """The saved process ID counts only while that process still names this machine's cloud directory."""
        try:
            pid = int(self._pid_path.read_text())
            arguments = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
        # A power loss can leave the file empty.
        except (FileNotFoundError, ProcessLookupError, ValueError):
            return None
        return pid if os.fsencode(self._cloud_directory) in arguments else None

    def wait_at_barrier(self, name: str, is_release_synchronized: bool = False) -> None:
        """Returns once every machine has arrived. Only the client lists the arrivals; the others poll one key.

        With `is_release_synchronized`, all machines return at the same time by their clocks.
        """
        prefix = f"barriers/{self.options.label}/{name}"
        interval_seconds = min(MAX_BARRIER_POLL_SECONDS, len(self.options.hosts) / BARRIER_POLLS_PER_SECOND)

        def list_names(suffix: str) -> set[str]:
            try:
                return {item["Key"].rpartition("/")[2] for item in self.list_objects(f"{prefix}/{suffix}")}
            except (BotoCoreError, ClientError) as error:
                print(f"cannot list {prefix}/{suffix}, retrying: {error}", flush=True)
                return set()

        def write_marker(suffix: str) -> bool:
            """The marker holds a time by which every machine has seen it."""
            try:
                self.write_json_object(f"{prefix}/{suffix}", time.time() + 1.25 * interval_seconds)
            except (BotoCoreError, ClientError) as error:
                print(f"cannot write {prefix}/{suffix}, retrying: {error}", flush=True)
                return False
            return True

        def wait_for_arrivals(fraction: float, timeout_seconds: float) -> None:
            count = int(fraction * len(self._awaited_hosts))
            wait_until(
                lambda: len(self._awaited_hosts & list_names("arrived/")) >= count,
                f"{count} machines have finished {name}",
                timeout_seconds,
                min(0.25, interval_seconds),
            )

        if self.is_client:
            try:
                if self.options.straggler_timeout is not None:
                    wait_for_arrivals(QUORUM_FRACTION, self.options.phase_timeout)
                wait_for_arrivals(1, self.options.straggler_timeout or self.options.phase_timeout)
            except TimeoutError as error:
                print(f"{error}; continuing without {sorted(self._awaited_hosts - list_names('arrived/'))}", flush=True)
            # A lost machine delays one barrier. A late one is awaited again once it has caught up.
            self._awaited_hosts = list_names("arrived/") or self._awaited_hosts
            wait_until(lambda: write_marker("released"), f"{name} is released", self.options.phase_timeout, 1)
        else:
            suffix = f"arrived/{self.options.host}"
            wait_until(lambda: write_marker(suffix), f"{suffix} is written", self.options.phase_timeout, 1)
            # The client waits one timeout for missing machines, and its own phases may take as long again.
            timeout_seconds = 2 * self.options.phase_timeout
            wait_until(lambda: list_names("released"), f"{name} has ended", timeout_seconds, interval_seconds)
        if is_release_synchronized:
            time.sleep(max(0, self.read_json_object(f"{prefix}/released") - time.time()))

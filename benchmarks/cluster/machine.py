"""One machine's role in the cluster, its stand-in nodes, and the barrier between phases."""

import os
import signal
import subprocess
from argparse import Namespace
from functools import cached_property
from pathlib import Path
from typing import Any

from botocore.exceptions import BotoCoreError, ClientError

from benchmarks.builds import install_worker
from benchmarks.suite import create_workload
from harness.cloud import Cloud
from harness.process import CommandError, build_environment, get_binary_path, wait_until

BARRIER_POLL_SECONDS = 3


class ClusterMachine:
    """A worker machine is in `hosts`. The client is the one machine without `host`. The others hold the index."""

    def __init__(self, options: Namespace) -> None:
        self.options = options
        self.workload = create_workload(options)
        self.is_client = options.host is None
        self.worker_index = options.hosts.index(options.host) if options.host in options.hosts else None
        self.worker_machine_count = len(options.hosts)
        # The machines without workers, in an order on which all agree. `None` is the client.
        self.other_hosts = [None, *(host for host in options.index_hosts if host not in options.hosts)]
        self._cloud_directory = options.cloud_directory or options.directory / "cloud"
        self._pid_path = self._cloud_directory / "join.pid"

    @cached_property
    def cloud(self) -> Cloud:
        return Cloud.from_env_file(self._cloud_directory / "env")

    @cached_property
    def s3_client(self) -> Any:
        return self.cloud.create_client()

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

    def claim_work(self, name: str) -> bool:
        """Returns true on one of the machines that ask for `name`, also if a retry meets its own write."""
        client, host = self.s3_client, str(self.options.host).encode()
        location = {"Bucket": self.cloud.bucket, "Key": f"claims/{self.options.label}/{name}"}
        try:
            client.put_object(**location, Body=host, IfNoneMatch="*")
        except ClientError as error:
            if error.response["Error"]["Code"] != "PreconditionFailed":
                raise
        return bool(client.get_object(**location)["Body"].read() == host)

    def _find_join_process(self) -> int | None:
        """The saved process ID counts only while that process still names this machine's cloud directory."""
        try:
            pid = int(self._pid_path.read_text())
            arguments = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
        # A power loss can leave the file empty.
        except (FileNotFoundError, ProcessLookupError, ValueError):
            return None
        return pid if os.fsencode(self._cloud_directory) in arguments else None

    def wait_at_barrier(self, name: str) -> None:
        """Returns once every machine has arrived. Only the client lists the arrivals; the others poll one key."""
        client, bucket = self.s3_client, self.cloud.bucket
        prefix = f"barriers/{self.options.label}/{name}"

        def list_names(suffix: str) -> set[str]:
            pages = client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=f"{prefix}/{suffix}")
            try:
                return {item["Key"].rpartition("/")[2] for page in pages for item in page.get("Contents", [])}
            except (BotoCoreError, ClientError) as error:
                print(f"cannot list {prefix}/{suffix}, retrying: {error}", flush=True)
                return set()

        if not self.is_client:
            client.put_object(Bucket=bucket, Key=f"{prefix}/arrived/{self.options.host}")
            # The client waits one timeout for missing machines, and its own phases may take as long again.
            timeout_seconds = 2 * self.options.phase_timeout
            wait_until(lambda: list_names("released"), f"{name} has ended", timeout_seconds, BARRIER_POLL_SECONDS)
            return
        hosts = {*self.options.hosts, *self.options.index_hosts}
        try:
            description = f"all machines have finished {name}"
            wait_until(lambda: hosts <= list_names("arrived/"), description, self.options.phase_timeout, 1)
        except TimeoutError as error:
            print(f"{error}; continuing without {sorted(hosts - list_names('arrived/'))}", flush=True)
        client.put_object(Bucket=bucket, Key=f"{prefix}/released")

"""The phase that measures the machines' own limits without the engine. All worker machines run each probe at once."""

import json
import math
import mmap
import os
import random
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path
from socketserver import BaseRequestHandler, ThreadingTCPServer
from statistics import median

from botocore.exceptions import BotoCoreError, ClientError

from benchmarks.cluster.machine import ClusterMachine
from benchmarks.report import Row, format_table, write_json
from benchmarks.roofline import MIB, MachineLimits
from harness.cloud import create_boto3_client
from harness.dataset import LAYOUTS as GENERATOR_LAYOUTS

# After the stand-ins' five ports and Trino's.
NETWORK_PORT_OFFSET = 6
NETWORK_TRANSFER_BYTES = 4 * MIB
REQUEST_TIMEOUT_SECONDS = 3
THREAD_COUNT = 16

Probe = Callable[[], int]
"""Makes one read, and returns its number of bytes."""


class PayloadHandler(BaseRequestHandler):
    payload = random.randbytes(MIB) * (NETWORK_TRANSFER_BYTES // MIB)

    def handle(self) -> None:
        with suppress(OSError):
            self.request.sendall(self.payload)


class PayloadServer(ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024


@contextmanager
def open_network_probe(machine: ClusterMachine) -> Iterator[Probe]:
    """Downloads from random other machines over plain TCP."""
    options = machine.options
    port, peers = (
        options.base_port + NETWORK_PORT_OFFSET,
        [host for host in machine.worker_hosts if host != options.host],
    )
    buffer = bytearray(MIB)

    def download_payload() -> int:
        with socket.create_connection((random.choice(peers), port), REQUEST_TIMEOUT_SECONDS) as connection:
            return sum(iter(lambda: connection.recv_into(buffer), 0))

    with PayloadServer((options.host, port), PayloadHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield download_payload
        finally:
            server.shutdown()


@contextmanager
def open_disk_probe(machine: ClusterMachine) -> Iterator[Probe]:
    """Reads the first MiB of the store's own files past the page cache. A hypervisor may still cache them."""
    paths, buffer = list(machine.cloud.directory.glob("store-*/blocks/*/*")), mmap.mmap(-1, MIB)
    if not paths:
        raise FileNotFoundError(f"{machine.cloud.directory} has no block file")

    def read_file() -> int:
        with os.fdopen(os.open(random.choice(paths), os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
            return os.preadv(file.fileno(), [buffer], 0)

    yield read_file


def create_range_reader(machine: ClusterMachine, objects: list[Row], range_size: int) -> Callable[[], int]:
    """Reads a random range of one of `objects`, with the profile's latencies but no bandwidth limit."""
    cloud = machine.cloud
    settings = {"retries": {"total_max_attempts": 1}, "read_timeout": REQUEST_TIMEOUT_SECONDS}
    client = create_boto3_client("s3", cloud.loader_variables, **settings)

    def read_range() -> int:
        item = random.choice(objects)
        start = random.randint(0, max(0, item["Size"] - range_size))
        response = client.get_object(
            Bucket=cloud.bucket, Key=item["Key"], Range=f"bytes={start}-{start + range_size - 1}"
        )
        return sum(map(len, response["Body"].iter_chunks(MIB // 4)))

    return read_range


def list_quote_objects(machine: ClusterMachine) -> list[Row]:
    url = machine.workload.get_url(machine.cloud.bucket, machine.options.layouts[0])
    key_prefix = url.removeprefix(f"s3://{machine.cloud.bucket}/") + "/quotes/"
    if machine.options.layouts[0] in GENERATOR_LAYOUTS:
        days = machine.workload.list_days()
        key_prefix += f"date={days[(machine.worker_index or 0) % len(days)]}/"
    return machine.list_objects(key_prefix)


@contextmanager
def open_large_request_probe(machine: ClusterMachine) -> Iterator[Probe]:
    """Machines read different days' directories, so that one prefix's rate does not limit a large cluster."""
    yield create_range_reader(machine, list_quote_objects(machine), 4 * MIB)


@contextmanager
def open_small_request_probe(machine: ClusterMachine) -> Iterator[Probe]:
    """Each machine writes one object under a prefix of its own, so that no request is throttled."""
    objects = {
        host: {"Key": f"limits/objects/{host}/payload", "Size": len(PayloadHandler.payload)}
        for host in machine.worker_hosts
    }
    machine.s3_client.put_object(
        Bucket=machine.cloud.bucket, Key=objects[machine.options.host]["Key"], Body=PayloadHandler.payload
    )
    yield create_range_reader(machine, list(objects.values()), 4096)


PROBES: dict[str, Callable[[ClusterMachine], AbstractContextManager[Probe]]] = {
    "network": open_network_probe,
    "store_4_mib": open_large_request_probe,
    "store_4_kib": open_small_request_probe,
    "disk": open_disk_probe,
}


def read_machine_cpu_seconds() -> float:
    """Includes steal time, because a hypervisor may run a machine's virtual devices on that machine's cores."""
    user, nice, system, _idle, _iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return (user + nice + system + irq + softirq + steal) / os.sysconf("SC_CLK_TCK")


def run_probe(probe: Probe, duration_seconds: float) -> Row:
    """The time ends with the last successful read, so that a wait for a broken peer does not lower the rate."""
    start, start_cpu_seconds, start_own_cpu_seconds = time.monotonic(), read_machine_cpu_seconds(), time.process_time()
    end = start + duration_seconds

    def read_until_deadline(_: int) -> list[int | None]:
        nonlocal end
        sizes: list[int | None] = []
        while not sizes or time.monotonic() < start + duration_seconds:
            try:
                sizes.append(probe())
                end = max(end, time.monotonic())
            except (BotoCoreError, ClientError, OSError):
                sizes.append(None)
        return sizes

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        sizes = [size for sizes in executor.map(read_until_deadline, range(THREAD_COUNT)) for size in sizes]
    return {
        "seconds": end - start,
        "byte_count": sum(filter(None, sizes)),
        "request_count": len(sizes),
        "failure_count": sizes.count(None),
        "cpu_seconds": read_machine_cpu_seconds() - start_cpu_seconds,
        "own_cpu_seconds": time.process_time() - start_own_cpu_seconds,
    }


def summarize_probe(name: str, samples: list[Row]) -> Row:
    """CPU time is that of the whole machines. `other_cpu` is without the probe's own process."""
    totals = {key: sum(sample[key] for sample in samples) for key in samples[0]}
    rates = [sample["byte_count"] / sample["seconds"] / 1e6 for sample in samples]
    other_cpu_seconds = totals["cpu_seconds"] - totals["own_cpu_seconds"]
    return {
        "probe": name,
        "machines": len(samples),
        "total_mb_per_s": sum(rates),
        "median_mb_per_s": median(rates),
        "slowest_mb_per_s": min(rates),
        "successes_per_s": (totals["request_count"] - totals["failure_count"]) / totals["seconds"] * len(samples),
        "failed_percent": 100 * totals["failure_count"] / totals["request_count"],
        "busy_cores_per_machine": totals["cpu_seconds"] / totals["seconds"],
        "cpu_ns_per_byte": 1e9 * totals["cpu_seconds"] / max(1, totals["byte_count"]),
        "other_cpu_ns_per_byte": 1e9 * other_cpu_seconds / max(1, totals["byte_count"]),
        "other_cpu_us_per_request": 1e6 * other_cpu_seconds / totals["request_count"],
    }


def measure_limits(machine: ClusterMachine) -> None:
    options, rows = machine.options, []
    for name, open_probe in PROBES.items():
        prefix = f"limits/{options.label}/{name}/"
        with ExitStack() as stack:
            probe = None
            try:
                probe = None if machine.worker_index is None else stack.enter_context(open_probe(machine))
            except Exception as error:  # Leaving the phase would skip barriers at which the others wait.
                print(f"this machine skips the probe `{name}`: {error}", flush=True)
            machine.wait_at_barrier(f"{name}-ready", is_release_synchronized=True)
            if probe is not None:
                machine.write_json_object(prefix + options.host, run_probe(probe, options.probe_seconds))
            machine.wait_at_barrier(f"{name}-measured")
        if machine.is_client and (keys := [item["Key"] for item in machine.list_objects(prefix)]):
            with ThreadPoolExecutor(64) as executor:
                rows.append(summarize_probe(name, list(executor.map(machine.read_json_object, keys))))
            write_json(options.directory / "limits.json", {row["probe"]: row for row in rows})
    if rows:
        print(format_table(rows), flush=True)


def read_limits(machine: ClusterMachine) -> MachineLimits:
    """Returns no limit that the phase has not measured."""
    path = machine.options.directory / "limits.json"
    probes = json.loads(path.read_text()) if path.exists() else {}

    def get_figure(probe_name: str, column_name: str, default: float) -> float:
        return float(probes.get(probe_name, {}).get(column_name, default))

    return MachineLimits(
        network_bytes_per_second=1e6 * get_figure("network", "total_mb_per_s", math.inf),
        disk_bytes_per_second=1e6 * get_figure("disk", "total_mb_per_s", math.inf),
        store_bytes_per_second=1e6 * get_figure("store_4_mib", "total_mb_per_s", math.inf),
        cpu_seconds_per_byte=get_figure("store_4_mib", "other_cpu_ns_per_byte", 0) / 1e9,
        cpu_seconds_per_request=get_figure("store_4_kib", "other_cpu_us_per_request", 0) / 1e6,
    )

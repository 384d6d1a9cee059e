"""Samples a machine's cumulative CPU, disk and network counters."""

import re
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 0.25
# In clock ticks. `store` is also part of `busy`, and `steal` is the time that the host gave to other machines.
CPU_COLUMNS = ("busy", "idle", "steal", "store")
COLUMNS = ("unix_seconds", *CPU_COLUMNS, "disk_ms", "sent_bytes")


def read_counters(store_pid: int) -> list[float]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    store_fields = Path(f"/proc/{store_pid}/stat").read_text().rpartition(")")[2].split()
    disks = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    links = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return [
        round(time.time(), 2),
        user + nice + system + irq + softirq,
        idle + iowait,
        steal,
        int(store_fields[11]) + int(store_fields[12]),
        max((int(disk[12]) for disk in disks if re.fullmatch(r"[sv]d[a-z]|nvme\dn\d", disk[2])), default=0),
        max((int(link[9]) for link in links if link[0] != "lo"), default=0),
    ]


@contextmanager
def sample_counters(store_pid: int) -> Iterator[list[list[float]]]:
    """Appends rows of `COLUMNS` to the list until the block ends."""
    samples, stop_event = [read_counters(store_pid)], threading.Event()

    def append_samples() -> None:
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            samples.append(read_counters(store_pid))

    thread = threading.Thread(target=append_samples)
    thread.start()
    try:
        yield samples
    finally:
        stop_event.set()
        thread.join()

"""Divides repeatable work among machines that differ in speed and may fail, through markers in the store.

The machines form pools, each with an equal share of the items, because one list of markers supports only about ten
claims a second. A machine claims an item with a conditional write. Another machine repeats an item that is overdue.
"""

import math
import os
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from statistics import median

from botocore.exceptions import ClientError

from benchmarks.cluster.machine import ClusterMachine

MACHINES_PER_POOL = 24
POLL_INTERVAL_SECONDS = 1
OVERDUE_RATIO_TO_MEDIAN = 2.5
MAX_FAILURES_PER_THREAD = 3
# The stand-ins on this machine serve the other machines' items first.
ITEM_NICENESS = 10
# Sorts after the markers of the items.
CLOSED_MARKER = "closed"


@dataclass
class PoolState:
    pending_claims: dict[int, list[float]]
    """For each unfinished item in order, the Unix times of its claims."""
    is_closed: bool


class Pool:
    def __init__(self, machine: ClusterMachine, key_prefix: str, item_indexes: range) -> None:
        self._machine = machine
        self._key_prefix = key_prefix
        self.pending_indexes: Sequence[int] = item_indexes

    def read_state(self) -> PoolState:
        claims: dict[int, list[float]] = {index: [] for index in self.pending_indexes}
        if not claims:
            return PoolState(claims, is_closed=True)
        markers = self._machine.list_objects(self._key_prefix, StartAfter=f"{self._key_prefix}{min(claims):08}")
        times = {item["Key"].removeprefix(self._key_prefix): item["LastModified"].timestamp() for item in markers}
        is_closed = times.pop(CLOSED_MARKER, None) is not None
        for name, unix_seconds in times.items():
            index_text, _, kind = name.partition(".")
            if kind == "done":
                claims.pop(int(index_text), None)
            elif int(index_text) in claims:
                claims[int(index_text)].append(unix_seconds)
        self.pending_indexes = list(claims)
        return PoolState(claims, is_closed or not claims)

    def try_claim_item(self, item_index: int, attempt_index: int) -> bool:
        """A retried write can be refused because of its own first attempt. The item is then repeated once overdue."""
        try:
            self.write_marker(f"{item_index:08}.claim-{attempt_index}", IfNoneMatch="*")
        except ClientError as error:
            if error.response["Error"]["Code"] != "PreconditionFailed":
                raise
            return False
        return True

    def write_marker(self, name: str, **conditions: str) -> None:
        self._machine.write_json_object(self._key_prefix + name, self._machine.options.host, **conditions)


class WorkQueue:
    """Every machine creates it with the same arguments. `items` start roughly in order."""

    def __init__(
        self,
        machine: ClusterMachine,
        name: str,
        items: Sequence[Callable[[], None]],
        hosts: Sequence[str],
        min_overdue_seconds: float,
    ) -> None:
        self._name, self._items, self._min_overdue_seconds = name, items, min_overdue_seconds
        self._host_index = hosts.index(machine.options.host) if machine.options.host in hosts else None
        self._durations: list[float] = []
        pool_count = math.ceil(len(hosts) / MACHINES_PER_POOL)
        self._pools = [
            Pool(machine, f"work/{machine.options.label}/{name}/{index}/", range(index, len(items), pool_count))
            for index in range(pool_count)
        ]

    def run_items(self, thread_count: int = 1, waits_for_others: bool = True) -> None:
        """Returns once this machine's pool has finished, or without `waits_for_others` once it has no item to claim."""
        if self._host_index is None:
            return
        member_index, pool_index = divmod(self._host_index, len(self._pools))

        def run_thread(rank: int) -> None:
            for remaining_count in reversed(range(MAX_FAILURES_PER_THREAD)):
                try:
                    return self._claim_and_run(self._pools[pool_index], rank, waits_for_others)
                except Exception as error:
                    if remaining_count == 0:
                        raise
                    print(f"an item of {self._name} failed: {error!r}", flush=True)

        with ThreadPoolExecutor(thread_count, initializer=os.nice, initargs=(ITEM_NICENESS,)) as executor:
            list(executor.map(run_thread, range(member_index * thread_count, (member_index + 1) * thread_count)))

    def _claim_and_run(self, pool: Pool, rank: int, waits_for_others: bool) -> None:
        while not (state := pool.read_state()).is_closed:
            overdue_seconds = max(self._min_overdue_seconds, OVERDUE_RATIO_TO_MEDIAN * median(self._durations or [0]))
            candidates = [
                (index, len(claim_times))
                for index, claim_times in state.pending_claims.items()
                if max(claim_times, default=0) + overdue_seconds * len(claim_times) < time.time()
            ]
            # All threads start at once, so each tries a different item first.
            candidates, rank = candidates[rank:] + candidates[:rank], 0
            index = next((index for index, attempt in candidates if pool.try_claim_item(index, attempt)), None)
            if index is not None:
                start = time.monotonic()
                self._items[index]()
                self._durations.append(time.monotonic() - start)
                pool.write_marker(f"{index:08}.done")
            elif waits_for_others:
                time.sleep(POLL_INTERVAL_SECONDS)
            else:
                return

    def wait_for_items(self, deadline: float) -> int:
        """Returns the number of leading items that are finished. No item starts after the monotonic `deadline`."""
        with ThreadPoolExecutor(len(self._pools)) as executor:
            while True:
                # A pool whose listing fails keeps its previous state.
                for future in [executor.submit(pool.read_state) for pool in self._pools]:
                    if future.exception():
                        print(f"cannot list the items of {self._name}: {future.exception()}", flush=True)
                pending_indexes = [index for pool in self._pools for index in pool.pending_indexes]
                if not pending_indexes:
                    return len(self._items)
                print(f"{time.strftime('%X')} {self._name}: {len(pending_indexes)} items are pending", flush=True)
                if time.monotonic() > deadline:
                    list(executor.map(lambda pool: pool.write_marker(CLOSED_MARKER), self._pools))
                    return min(pending_indexes)
                time.sleep(POLL_INTERVAL_SECONDS)

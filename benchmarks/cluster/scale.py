"""The phases of the run at the largest scale, on an archive of full-size days that fills the disks.

No phase depends on a particular worker machine, because among 1,000 some are always slow or cut off.
"""

import math
import time
from collections.abc import Sequence
from dataclasses import replace
from functools import partial

from benchmarks.archive.queries import ALL_CLASSES, bind_query
from benchmarks.cluster import scale_reference
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.cluster.scale_queries import (
    DEFINITIONS,
    LAYOUT,
    draw_analyst_queries,
    get_definition_name,
    list_queries,
)
from benchmarks.cluster.ticks import create_run_log, measure_rounds
from benchmarks.cluster.work_queue import WorkQueue
from benchmarks.loading import run_generator
from benchmarks.measurement import Job, measure_jobs
from benchmarks.queries import Query, load_queries
from benchmarks.workload import Workload

# Three files, or 7 s of one core.
QUOTES_PER_LOAD_ITEM = 24_000_000
# One generator encodes while the other starts or waits for its last upload.
LOAD_THREAD_COUNT = 2


def count_daily_load_items(workload: Workload) -> int:
    return math.ceil(workload.quotes_per_day / QUOTES_PER_LOAD_ITEM)


def create_load_queue(machine: ClusterMachine) -> WorkQueue:
    """The latest day comes first."""
    workload, item_count = machine.workload, count_daily_load_items(machine.workload)

    def load_files(day_index: int, shard_index: int) -> None:
        [arguments] = replace(workload, day_count=1, skipped_day_count=day_index).list_generate_arguments(LAYOUT)
        url = workload.get_url(machine.cloud.bucket, LAYOUT)
        run_generator(machine.cloud, url, *arguments, "--shard", f"{shard_index}/{item_count}")

    day_indexes = reversed(range(workload.day_count))
    items = [partial(load_files, day_index, index) for day_index in day_indexes for index in range(item_count)]
    return WorkQueue(machine, "load-archive", items, machine.worker_hosts, min_overdue_seconds=30)


def get_archive_record_key(machine: ClusterMachine) -> str:
    """That object holds the number of latest days that are complete."""
    return f"archives/{machine.workload.name}"


def read_archive_workload(machine: ClusterMachine) -> Workload:
    day_count = machine.read_json_object(get_archive_record_key(machine))
    return replace(machine.workload, day_count=day_count, skipped_day_count=machine.workload.day_count - day_count)


def load_archive(machine: ClusterMachine) -> None:
    """Computes the answers of `scale` and `scale-analysts`, and loads days until the client's --phase-timeout.

    Both are bound by CPU time, so the load fills the machines that the longest reference items would leave idle.
    """
    options, workload = machine.options, machine.workload
    if workload.earlier_day_fraction != 1:
        raise ValueError(f"--earlier-day-fraction is {workload.earlier_day_fraction}, expected 1 for the archive")
    deadline = time.monotonic() + options.phase_timeout
    reference_queues, load_queue = scale_reference.create_daily_queues(machine), create_load_queue(machine)
    for queue in reference_queues:
        queue.run_items(waits_for_others=False)
    load_queue.run_items(LOAD_THREAD_COUNT)
    for queue in reference_queues:
        queue.run_items()
    if machine.is_client:
        day_count = load_queue.wait_for_items(deadline) // count_daily_load_items(workload)
        machine.write_json_object(get_archive_record_key(machine), day_count)
        print(f"{day_count} of {workload.day_count} days are complete", flush=True)
        for queue in reference_queues:
            queue.wait_for_items(time.monotonic())


def store_archive_reference(machine: ClusterMachine) -> None:
    queue = scale_reference.create_archive_queue(machine, read_archive_workload(machine))
    queue.run_items()
    if machine.is_client:
        queue.wait_for_items(time.monotonic() + machine.options.phase_timeout)


def measure_queries(machine: ClusterMachine, name: str, queries: Sequence[Query]) -> None:
    options, cloud = machine.options, machine.workload.select_catalog(machine.cloud, LAYOUT)

    def create_job(query: Query) -> Job:
        is_wide = DEFINITIONS.get(query.query_class, {}).get(get_definition_name(query), {}).get("is_wide")
        arguments = ["--max-cost", options.max_cost] if options.max_cost else []
        return Job(query, LAYOUT, cloud, options.wide_workers if is_wide else None, None, arguments, is_metered=False)

    jobs = list(map(create_job, queries)) * options.runs
    measure_jobs(jobs, create_run_log(machine, name), 1, options.timeout, options.phase_timeout)


def measure_definitions(query_class: str, machine: ClusterMachine) -> None:
    """Times the queries of that class of scale.toml."""
    if machine.is_client:
        measure_queries(machine, query_class, list_queries(read_archive_workload(machine), query_class))


def measure_long_span(machine: ClusterMachine) -> None:
    if machine.is_client:
        days, workload = read_archive_workload(machine).list_days(), machine.workload
        queries = load_queries(machine.options.long_span_queries, ALL_CLASSES)
        measure_queries(
            machine, "long-span", [bind_query(query, workload.seed, days, workload.tickers) for query in queries]
        )


def measure_analysts(machine: ClusterMachine) -> None:
    measure_rounds(machine, "scale-analysts", draw_analyst_queries, machine.options.analysts)

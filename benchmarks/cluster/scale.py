"""The phases of the run at the largest scale: weeks of full-size days, then an archive that fills the disks.

No phase depends on a particular worker machine, because among 1,000 some are always slow or cut off.
"""

import math
import time
from dataclasses import replace
from functools import partial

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
from benchmarks.report import write_json
from benchmarks.workload import Workload
from harness.cloud import Cloud

# Three files, or 7 s of one core.
QUOTES_PER_LOAD_ITEM = 24_000_000
# One generator encodes while the other starts or waits for its last upload.
LOAD_THREAD_COUNT = 2


def count_daily_load_items(workload: Workload) -> int:
    return math.ceil(workload.quotes_per_day / QUOTES_PER_LOAD_ITEM)


def create_load_queue(machine: ClusterMachine, name: str, day_indexes: range) -> WorkQueue:
    workload, item_count = machine.workload, count_daily_load_items(machine.workload)

    def load_files(day_index: int, shard_index: int) -> None:
        [arguments] = replace(workload, day_count=1, skipped_day_count=day_index).list_generate_arguments(LAYOUT)
        url = workload.get_url(machine.cloud.bucket, LAYOUT)
        run_generator(machine.cloud, url, *arguments, "--shard", f"{shard_index}/{item_count}")

    items = [partial(load_files, day_index, index) for day_index in day_indexes for index in range(item_count)]
    return WorkQueue(machine, name, items, machine.worker_hosts, min_overdue_seconds=30)


def load_days(machine: ClusterMachine) -> None:
    day_count, timeout_seconds = machine.workload.day_count, machine.options.phase_timeout
    queue = create_load_queue(machine, "load", range(day_count))
    queue.run_items(LOAD_THREAD_COUNT)
    if machine.is_client:
        loaded_count = queue.wait_for_items(time.monotonic() + timeout_seconds) // count_daily_load_items(
            machine.workload
        )
        if loaded_count < day_count:
            raise TimeoutError(f"{loaded_count} of {day_count} days were loaded in --phase-timeout {timeout_seconds}")


def measure_queries(machine: ClusterMachine, workload: Workload, query_class: str, cloud: Cloud) -> None:
    options = machine.options
    wide_names = {name for name, definition in DEFINITIONS[query_class].items() if definition.get("is_wide")}
    jobs = [
        Job(query, LAYOUT, cloud, options.wide_workers if get_definition_name(query) in wide_names else None)
        for query in list_queries(workload, query_class)
    ]
    measure_jobs(jobs * options.runs, create_run_log(machine, query_class), 1, options.timeout, options.phase_timeout)


def measure_scale(machine: ClusterMachine) -> None:
    if machine.is_client:
        measure_queries(machine, machine.workload, "scale", machine.workload.select_catalog(machine.cloud, LAYOUT))


def measure_analysts(machine: ClusterMachine) -> None:
    measure_rounds(machine, "scale-analysts", draw_analyst_queries, machine.options.analysts)


def get_archive_record_key(machine: ClusterMachine) -> str:
    """That object holds the number of complete days."""
    return f"archives/{machine.workload.name}"


def read_archive_workload(machine: ClusterMachine) -> Workload:
    return replace(machine.workload, day_count=machine.read_json_object(get_archive_record_key(machine)))


def load_archive(machine: ClusterMachine) -> None:
    """Computes the reference of the earlier phases, and adds later days until the client's --phase-timeout.

    Both are bound by CPU time, so the load fills the machines that the longest reference items would leave idle. The
    catalog of the earlier phases keeps its version, without the new days.
    """
    options, workload = machine.options, machine.workload
    if options.archive_days < workload.day_count or workload.earlier_day_fraction != 1:
        raise ValueError("the archive needs --archive-days of at least --days, and --earlier-day-fraction 1")
    deadline = time.monotonic() + options.phase_timeout
    reference_queues = scale_reference.create_daily_queues(machine)
    load_queue = create_load_queue(machine, "load-archive", range(workload.day_count, options.archive_days))
    for queue in reference_queues:
        queue.run_items(waits_for_others=False)
    load_queue.run_items(LOAD_THREAD_COUNT)
    for queue in reference_queues:
        queue.run_items()
    if machine.is_client:
        added_day_count = load_queue.wait_for_items(deadline) // count_daily_load_items(workload)
        machine.write_json_object(get_archive_record_key(machine), workload.day_count + added_day_count)
        for queue in reference_queues:
            queue.wait_for_items(deadline)


def store_archive_reference(machine: ClusterMachine) -> None:
    queue = scale_reference.create_archive_queue(machine, read_archive_workload(machine))
    queue.run_items()
    if machine.is_client:
        queue.wait_for_items(time.monotonic() + machine.options.phase_timeout)


def measure_archive(machine: ClusterMachine) -> None:
    if not machine.is_client:
        return
    options, workload = machine.options, read_archive_workload(machine)
    cloud = machine.cloud.with_catalog(f"catalogs/archive-{options.label}-{workload.name}")
    url, start = machine.workload.get_url(cloud.bucket, LAYOUT), time.monotonic()
    cloud.add_tables({table: f"{url}/{table}/" for table in ("quotes", "trades")})
    figures = {"index_seconds": time.monotonic() - start, "day_count": workload.day_count}
    write_json(options.directory / f"{options.label}-archive.json", figures)
    print(figures, cloud.run_command("table", "list").stdout, sep="\n", flush=True)
    measure_queries(machine, workload, "archive", cloud)

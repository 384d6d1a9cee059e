"""One run under one profile: the load with its faults, a crash of the whole cluster, and reading everything again."""

import math
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from random import Random

from checks.promises import archive, fragmented_table, lake_tables, table_writes, tables, transactions
from checks.promises.client import read_history
from checks.promises.cost_probe import run_cost_probe
from checks.promises.node_faults import NodeController, control_nodes
from checks.promises.record import LakeHistory, Query, Record, Scenario
from checks.promises.sorted_table import SortedTableWriter
from checks.promises.stop_probe import STOP_METHODS, run_stop_probe
from checks.promises.users import Users
from checks.promises.workload import DEFAULT_TIMEOUT_SECONDS, draw_queries, insert_wide_queries
from harness.cloud import Cloud, start_cloud
from harness.process import wait_until

WRITE_INTERVAL_SECONDS = 6
GARBAGE_COLLECTION_INTERVAL_SECONDS = 5
RETRIEVAL_THREAD_COUNT = 16
FRAGMENTED_TABLE_QUERY_SHARE = 0.02
COST_PROBE_WORKER_COUNT = 40
WORKER_FAULT_NAMES = ("crash_count", "pause_count", "duplicate_count", "slow_worker_count", "throttle_count")


@dataclass(frozen=True)
class RunOptions:
    profile: str
    seed: int
    query_count: int
    analyst_count: int
    max_worker_count: int = 100
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    stop_probe_count: int = 4
    archive_query_share: float = 0.08
    """Queries on the archive, in addition to `query_count`."""
    archive_quote_count: int = 20_000_000
    default_cost_model_share: float = 0.2
    node_count: int = 3
    has_index_outages: bool = False
    has_partitions: bool = False
    wide_query_share: float = 0.02
    """Queries on 33 to 64 workers, in addition to `query_count`."""


def record_run(options: RunOptions, directory: Path) -> Record:
    random = Random(f"{options.seed} {options.profile}")
    record = Record(options.profile, options.seed, lake_histories=list(map(LakeHistory, lake_tables.FORMAT_NAMES)))
    record.queries = draw_queries(random, options.query_count, options.max_worker_count, options.timeout_seconds)
    archive_query_count = math.ceil(options.archive_query_share * options.query_count)
    archive_random = Random(f"{options.seed} {options.profile} archive")
    archive.insert_queries(archive_random, record.queries, archive_query_count, options.timeout_seconds)
    insertion_random = Random(f"{options.seed} {options.profile} insertions")
    wide_query_count = int(options.wide_query_share * options.query_count)
    insert_wide_queries(insertion_random, record.queries, wide_query_count, options.timeout_seconds)
    fragmented_query_count = math.ceil(FRAGMENTED_TABLE_QUERY_SHARE * options.query_count)
    fragmented_table.insert_queries(insertion_random, record.queries, fragmented_query_count, options.timeout_seconds)
    cost_model_random = Random(f"{options.seed} {options.profile} cost model")
    for query in record.queries:
        query.uses_default_cost_model = cost_model_random.random() < options.default_cost_model_share
    tables.write_table_files(directory, options.seed)
    archive.write_table_files(directory, options.seed, options.archive_quote_count)
    fragmented_table.write_table_files(directory, options.seed)
    cloud_directory = directory / "cloud"

    with (
        start_cloud(
            cloud_directory, profile=options.profile, node_count=options.node_count, seed=options.seed
        ) as cloud,
        control_nodes(cloud) as controller,
    ):
        users = Users(cloud, directory, record)
        users.load_initial_files()
        transactions.create_catalog(cloud)
        for index in range(options.stop_probe_count):
            worker_count = min(random.randrange(2, 16), options.max_worker_count)
            method = STOP_METHODS[index % len(STOP_METHODS)]
            record.stop_probes.append(run_stop_probe(cloud, method, worker_count, random.uniform(0, 2)))
        for is_store_stalled in (False, True):
            wait_until(lambda: cloud.get_status()["running_worker_count"] == 0, "no paused worker is left", 180, 0.5)
            worker_count = min(COST_PROBE_WORKER_COUNT, options.max_worker_count)
            record.cost_probes.append(run_cost_probe(controller, worker_count, is_store_stalled))
        run_load(users, controller, options, random)
        sorted_catalog_name = lake_tables.get_catalog_name(record.sorted_table_history.format_name)
        for name in (table_writes.CATALOG_NAME, transactions.CATALOG_NAME, sorted_catalog_name):
            table_writes.wait_for_unconfirmed_writes(cloud.with_catalog(name))
        record_leftovers(cloud, record)

    with start_cloud(
        cloud_directory, profile=options.profile, node_count=options.node_count, seed=options.seed
    ) as cloud:
        record_stored_state(Users(cloud, directory, record))
        for history, is_by_url in record.list_read_histories():
            lake_tables.read_table(cloud, history, is_by_url, options.timeout_seconds)
        transactions.read_tables(cloud, record, options.timeout_seconds)
    return record


def run_load(users: Users, controller: NodeController, options: RunOptions, random: Random) -> None:
    record, stop = users.record, threading.Event()

    def retrieve_result(query: Query) -> None:
        query.retrieval = users.retrieve_result(query, "result")

    with ThreadPoolExecutor(32) as background:
        futures = [
            background.submit(users.run_writer, table_name, writer_index, WRITE_INTERVAL_SECONDS, stop)
            for table_name in tables.INITIAL_ROW_COUNTS
            for writer_index in range(len(tables.WRITER_ROW_COUNTS))
        ]
        futures.append(background.submit(users.run_garbage_collector, GARBAGE_COLLECTION_INTERVAL_SECONDS, stop))
        futures.append(
            background.submit(
                controller.inject_faults,
                random,
                record.node_faults,
                options.has_index_outages,
                options.has_partitions,
                stop,
            )
        )
        for module in (table_writes, transactions):
            futures.append(background.submit(module.run_reader, users.cloud, record, options.timeout_seconds, stop))
            futures += [
                background.submit(module.run_writer, users.cloud, record, index, options.timeout_seconds, stop)
                for index in range(module.WRITER_COUNT)
            ]
        cloud, lake_directory = users.cloud, users.directory / "lake"
        futures += [
            background.submit(lake_tables.run_writer, cloud, history, lake_directory, users.upload_file, stop)
            for history in record.lake_histories
        ]
        futures.append(background.submit(SortedTableWriter(users).deliver_days, stop))
        for history in [*record.lake_histories, record.sorted_table_history]:
            lake_random = Random(f"{record.seed} {history.format_name}")
            futures.append(
                background.submit(lake_tables.run_reader, cloud, history, lake_random, options.timeout_seconds, stop)
            )
        try:
            with ThreadPoolExecutor(options.analyst_count) as analysts:
                list(analysts.map(users.run_query, record.queries))
                abandoned_queries = [query for query in record.queries if query.scenario == Scenario.ABANDONED]
                list(analysts.map(retrieve_result, abandoned_queries))
        finally:
            stop.set()
        for future in futures:
            future.result()


def record_leftovers(cloud: Cloud, record: Record) -> None:
    try:
        wait_until(lambda: cloud.get_status()["running_worker_count"] == 0, "all workers have exited", 180, 0.5)
    except TimeoutError:
        status = cloud.get_status("--invocations")
        record.remaining_worker_count = status["running_worker_count"]
        record.remaining_invocations = [item for item in status["invocations"] if not item.get("exit_unix_ms")]
    cloud.run_command("gc")
    # `gc` covers one COLDQ_URL, and all catalogs share the scratch buckets.
    with ThreadPoolExecutor(RETRIEVAL_THREAD_COUNT) as executor:
        catalog_names = {query.catalog_name for query in record.queries if query.catalog_name is not None}
        catalog_names |= {table_writes.CATALOG_NAME, transactions.CATALOG_NAME}
        catalog_names |= {lake_tables.get_catalog_name(item.format_name) for item, _ in record.list_read_histories()}
        list(executor.map(lambda name: cloud.with_catalog(name).run_command("gc"), catalog_names))
    record.scratch_keys = cloud.list_scratch_keys()
    status = cloud.get_status()
    record.worker_fault_counts = {name: status[name] for name in WORKER_FAULT_NAMES}


def record_stored_state(users: Users) -> None:
    record, cloud = users.record, users.cloud
    for line in cloud.run_command("table", "versions", "--limit", 1_000_000).stdout.splitlines():
        row_counts = {name: int(count) for name, count in re.findall(r"(\w+) \((\d+) rows\)", line)}
        record.version_row_counts[int(line.split()[0])] = row_counts
    record.history = {entry["query_id"]: entry for entry in read_history(cloud)}
    table_writes.record_checksums(cloud, record)
    table_writes.download_exports(cloud, record, users.directory)

    def retrieve_result(query: Query) -> None:
        query.retrieval_after_restart = users.retrieve_result(query, "result-after-restart")

    with ThreadPoolExecutor(RETRIEVAL_THREAD_COUNT) as executor:
        list(executor.map(retrieve_result, record.queries))

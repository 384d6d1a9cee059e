"""Concurrent `INSERT` and `CREATE TABLE AS` statements, in a catalog of their own. Each writes one numbered batch."""

import itertools
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from functools import partial
from random import Random

from duckdb import DuckDBPyConnection

from checks.promises.client import find_query_id, record_command
from checks.promises.record import Record, TableWrite
from harness.cloud import Cloud

CATALOG_NAME = "table-writes"
SOURCE_TABLE_NAME = "archive_trades"
WRITER_COUNT = 2
CREATE_PROBABILITY = 0.25
KILL_PROBABILITY = 0.2
CHECKSUM_SQL = "SELECT batch, count(*) AS n, sum(id) AS ids, sum(id * position) AS positions FROM {source} GROUP BY 1"


def build_batch_sql(batch_index: int) -> str:
    return f"""SELECT {batch_index} AS batch, id, row_number() OVER (PARTITION BY symbol ORDER BY ts) AS position
        FROM {SOURCE_TABLE_NAME} WHERE size % 7 = {batch_index % 7}"""


def create_catalog(cloud: Cloud, source_url: str) -> None:
    cloud = cloud.with_catalog(CATALOG_NAME)
    cloud.add_tables({SOURCE_TABLE_NAME: source_url})
    cloud.run_command("query", f"CREATE TABLE batches AS {build_batch_sql(0)} AND id < 0")


def kill_client(delay_seconds: float, process: subprocess.Popen[str], _query_id: str) -> None:
    time.sleep(delay_seconds)
    process.kill()


def run_writer(cloud: Cloud, record: Record, writer_index: int, timeout_seconds: float, stop: threading.Event) -> None:
    """Runs `gc` after each statement, and so during those of the other writer."""
    cloud, random = cloud.with_catalog(CATALOG_NAME), Random(f"{record.seed} {CATALOG_NAME} {writer_index}")
    for batch_index in itertools.count(writer_index, WRITER_COUNT):
        is_creation = random.random() < CREATE_PROBABILITY
        prefix = f"CREATE TABLE batch_{batch_index} AS" if is_creation else "INSERT INTO batches"
        options = ["--workers", str(random.choice([1, 3, 20])), "--timeout", f"{timeout_seconds:g}s"]
        action = partial(kill_client, random.uniform(0, 3)) if random.random() < KILL_PROBABILITY else None
        command = record_command(cloud, "query", f"{prefix} {build_batch_sql(batch_index)}", *options, on_launch=action)
        record.table_writes.append(TableWrite(batch_index, command))
        record.garbage_collections.append(record_command(cloud, "gc"))
        if stop.wait(random.uniform(0, 2)):
            return


def wait_for_unconfirmed_writes(cloud: Cloud, record: Record) -> None:
    """The query of a killed client can be without workers and without an outcome, and then `gc` keeps its scratch."""
    for write in record.table_writes:
        if write.command.exit_code != 0 and (query_id := find_query_id(write.command)):
            record_command(cloud.with_catalog(CATALOG_NAME), "result", query_id)


def record_checksums(cloud: Cloud, record: Record) -> None:
    cloud = cloud.with_catalog(CATALOG_NAME)
    for table_name in set(re.findall(r"\bbatch(?:es|_\d+)\b", cloud.run_command("table", "list").stdout)):
        rows = cloud.run_query(CHECKSUM_SQL.format(source=table_name)).table.to_pylist()
        record.batch_checksums += [tuple(map(int, row.values())) for row in rows]


def check_batches(record: Record, connection: DuckDBPyConnection) -> Iterator[str]:
    """A confirmed batch is stored exactly once. Any other is stored exactly once or not at all."""
    for write in record.table_writes:
        expected = connection.sql(CHECKSUM_SQL.format(source=f"({build_batch_sql(write.batch_index)})")).fetchall()
        actual = [checksum for checksum in record.batch_checksums if checksum[0] == write.batch_index]
        if actual != expected and (actual or write.command.exit_code == 0):
            yield f"a write with exit_code={write.command.exit_code} has the checksums {actual}, expected {expected}"

"""Delta Lake and Iceberg tables, each in a catalog of its own, that their libraries change during the queries."""

import itertools
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random

import pyarrow as pa
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

from checks.promises.client import record_command
from checks.promises.record import Command, LakeCommit, LakeHistory, Record
from harness.cloud import Cloud

HINTLESS_FORMAT_NAME = "hintless-iceberg"
"""Only its catalog knows the current metadata file, so each commit is added by name, and a pattern is refused."""
ICEBERG_FORMAT_NAMES = ("iceberg", HINTLESS_FORMAT_NAME)
FORMAT_NAMES = ("delta", *ICEBERG_FORMAT_NAMES)
HINT_PATH = Path("metadata/version-hint.text")
BATCH_ROW_COUNT = 1_000
DELETION_INTERVAL = 3
NAMED_METADATA_INTERVAL = 4
"""These commits are added by the URL of their metadata file, as by the user of an Iceberg catalog."""
COMMIT_INTERVAL_SECONDS = 5
READ_INTERVAL_SECONDS = 3


def get_catalog_name(format_name: str) -> str:
    return f"lake-{format_name}"


def get_table_url(cloud: Cloud, format_name: str) -> str:
    suffix = "/metadata/*.metadata.json" if format_name in ICEBERG_FORMAT_NAMES else ""
    return f"s3://{cloud.bucket}/data/lake/{format_name}{suffix}"


def format_checksum(ids: list[int]) -> str:
    return f"{len(ids)},{sum(ids)}"


def commit_changes(format_name: str, path: Path) -> Iterator[str]:
    """Appends or deletes rows of the local table at `path`, and yields the checksum of each snapshot."""
    path.mkdir(parents=True)
    schema, ids = pa.schema([("id", pa.int64())]), list[int]()
    if format_name in ICEBERG_FORMAT_NAMES:
        catalog = SqlCatalog("check", uri=f"sqlite:///{path}.db")
        catalog.create_namespace("check")
        table = catalog.create_table("check.ids", schema, location=f"file://{path}")
    for index in itertools.count(1):
        if index % DELETION_INTERVAL == 0:
            # Removes one file and rewrites a part of the next.
            start, end = (index - 2) * BATCH_ROW_COUNT, (index - 1) * BATCH_ROW_COUNT + index
            ids = [value for value in ids if not start <= value < end]
            (table if format_name in ICEBERG_FORMAT_NAMES else DeltaTable(path)).delete(f"id >= {start} AND id < {end}")
        else:
            new_ids = range(index * BATCH_ROW_COUNT, (index + 1) * BATCH_ROW_COUNT)
            ids += new_ids
            rows = pa.table([new_ids], schema=schema)
            if format_name in ICEBERG_FORMAT_NAMES:
                table.append(rows)
            else:
                write_deltalake(path, rows, mode="append", configuration={"delta.checkpointInterval": "4"})
        if format_name in ICEBERG_FORMAT_NAMES:
            (path / HINT_PATH).write_text(Path(table.metadata_location).name)
        yield format_checksum(ids)


def rank_upload(path: Path) -> tuple[bool, bool, str]:
    """Orders the files as writers store them: the commit after its data, and a checkpoint or a hint after that."""
    return "checkpoint" in path.name or path.name == HINT_PATH.name, path.suffix == ".json", path.name


def run_writer(
    cloud: Cloud,
    history: LakeHistory,
    directory: Path,
    upload_file: Callable[[str, bytes], None],
    stop: threading.Event,
) -> None:
    """Makes at least one deletion, however short the run is."""
    cloud, table_path = cloud.with_catalog(get_catalog_name(history.format_name)), directory / history.format_name
    bodies: dict[Path, bytes] = {}
    follows_log, is_hintless = False, history.format_name == HINTLESS_FORMAT_NAME
    for checksum in commit_changes(history.format_name, table_path):
        commit = LakeCommit(checksum, time.time())
        history.commits.append(commit)
        for path in sorted(filter(Path.is_file, table_path.rglob("*")), key=rank_upload):
            if bodies.get(path) != (body := path.read_bytes()) and not (is_hintless and path.name == HINT_PATH.name):
                upload_file(f"lake/{path.relative_to(directory)}", body)
                bodies[path] = body
        commit.upload_end_time = time.time()
        url = get_table_url(cloud, history.format_name)
        if is_hintless or (history.format_name == "iceberg" and len(history.commits) % NAMED_METADATA_INTERVAL == 0):
            url, follows_log = url.replace("*.metadata.json", (table_path / HINT_PATH).read_text()), False
            commit.refresh = record_command(cloud, "table", "add", "ids", url)
        else:
            commit.refresh = record_command(cloud, "table", *(["refresh"] if follows_log else ["add", "ids", url]))
            follows_log |= commit.refresh.exit_code == 0
        if stop.wait(COMMIT_INTERVAL_SECONDS) and len(history.commits) >= DELETION_INTERVAL:
            return


def query_checksum(cloud: Cloud, source: str, timeout_seconds: float) -> Command:
    # The condition keeps the planner from answering with the statistics.
    sql = f"SELECT count(*) AS n, sum(id) AS ids FROM {source} WHERE id % 2 < 2"
    return record_command(cloud, "query", sql, "--format", "csv", "--timeout", f"{timeout_seconds:g}s")


def read_table(cloud: Cloud, history: LakeHistory, is_by_url: bool, timeout_seconds: float) -> None:
    source = f"'{get_table_url(cloud, history.format_name)}'" if is_by_url else "ids"
    command = query_checksum(cloud.with_catalog(get_catalog_name(history.format_name)), source, timeout_seconds)
    (history.url_reads if is_by_url else history.table_reads).append(command)


def run_reader(
    cloud: Cloud, history: LakeHistory, random: Random, timeout_seconds: float, stop: threading.Event
) -> None:
    while not stop.wait(READ_INTERVAL_SECONDS):
        if history.has_table():
            read_table(cloud, history, random.random() < 0.5, timeout_seconds)


def check_read(history: LakeHistory, command: Command, is_by_url: bool) -> Iterator[str]:
    """A read shows one whole snapshot. By name, that is one which a refresh has pinned."""
    allowed_checksums: list[str] = []
    for commit in history.commits:
        assert commit.refresh is not None
        if is_by_url:
            start_time, end_time, is_confirmed = commit.upload_start_time, commit.upload_end_time, True
        else:
            start_time, end_time = commit.refresh.start_time, commit.refresh.end_time
            is_confirmed = commit.refresh.exit_code == 0
        if is_confirmed and end_time < command.start_time:
            allowed_checksums.clear()
        if start_time < command.end_time:
            allowed_checksums.append(commit.checksum)
    if command.exit_code == 0 and command.stdout.split()[1:] not in [[checksum] for checksum in allowed_checksums]:
        yield f"{command.arguments} returned {command.stdout!r}, expected one of {allowed_checksums}"


def is_pattern_refusal(command: Command) -> bool:
    return HINTLESS_FORMAT_NAME in command.stderr and "only its catalog knows" in command.stderr


def check_reads(record: Record) -> Iterator[str]:
    for history, is_by_url in record.list_read_histories():
        commands = history.url_reads if is_by_url else history.table_reads
        if is_by_url and history.format_name == HINTLESS_FORMAT_NAME:
            yield from (
                f"{item.arguments} was not refused: {item.stdout!r}" for item in commands if item.exit_code == 0
            )
            if not is_pattern_refusal(commands[-1]):
                yield f"{commands[-1].arguments} was not refused after the restart: {commands[-1].stderr!r}"
        elif commands[-1].exit_code != 0:
            yield f"{commands[-1].arguments} failed after the restart: {commands[-1].stderr!r}"
        for command in commands:
            yield from check_read(history, command, is_by_url)
    if (last_command := record.sorted_table_history.commits[-1].refresh) and last_command.exit_code != 0:
        yield f"every attempt of {last_command.arguments} failed: {last_command.stderr!r}"

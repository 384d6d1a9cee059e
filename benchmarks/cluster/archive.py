"""The phases that fill the disks with further days in a single-copy bucket, index them and scan one column."""

import io
import time
from dataclasses import replace

import pyarrow as pa
from pyarrow import parquet

from benchmarks.answers import ShardedAnswers
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.cluster.ticks import create_run_log
from benchmarks.loading import generate_objects
from benchmarks.measurement import Job, measure_jobs
from benchmarks.queries import Query
from benchmarks.report import write_json
from benchmarks.suite import get_worker_count
from benchmarks.workload import Workload

BUCKET = "coldq-archive"
LAYOUT = "sorted"
# Every quote has one of these conditions, which statistics cannot prove. So the answer equals the footers' counts.
SCAN_QUERY = Query(
    name="count_by_condition",
    query_class="archive",
    sql="SELECT date, count(*) AS quote_count FROM quotes WHERE condition IN ('H', 'N', 'R') GROUP BY 1 ORDER BY 1",
    partial_sql="",
    merge_sql="SELECT date, sum(row_count) AS quote_count FROM partials GROUP BY date ORDER BY date",
)


def create_workload(machine: ClusterMachine) -> Workload:
    return replace(machine.workload, day_count=machine.options.archive_days)


def open_answers(machine: ClusterMachine) -> ShardedAnswers:
    return ShardedAnswers(machine.cloud, f"archive-{create_workload(machine).name}", machine.worker_machine_count)


def load_archive(machine: ClusterMachine) -> None:
    if machine.worker_index is None:
        return
    machine.cloud.create_single_copy_bucket(BUCKET)
    file_shard = (machine.worker_index, machine.worker_machine_count)
    generate_objects(create_workload(machine), machine.cloud, LAYOUT, file_shard, BUCKET)


def count_archive_rows(machine: ClusterMachine) -> None:
    """Reads the row counts of this machine's share of the days from the files' footers."""
    if machine.worker_index is None:
        return
    workload, client = create_workload(machine), machine.cloud.create_client()
    key_prefix = workload.get_url(BUCKET, LAYOUT).removeprefix(f"s3://{BUCKET}/")

    def read_row_count(key: str) -> int:
        def read_suffix(byte_count: int) -> bytes:
            return bytes(client.get_object(Bucket=BUCKET, Key=key, Range=f"bytes=-{byte_count}")["Body"].read())

        footer_size = int.from_bytes(read_suffix(8)[:4], "little")
        return int(parquet.read_metadata(io.BytesIO(b"PAR1" + read_suffix(footer_size + 8))).num_rows)

    rows = [
        {"date": day, "row_count": read_row_count(item["Key"])}
        for day in workload.list_days()[machine.worker_index :: machine.worker_machine_count]
        for page in client.get_paginator("list_objects_v2").paginate(
            Bucket=BUCKET, Prefix=f"{key_prefix}/quotes/date={day}/"
        )
        for item in page.get("Contents", [])
    ]
    schema = pa.schema({"date": pa.date32(), "row_count": pa.int64()})
    open_answers(machine).write_partial(SCAN_QUERY, machine.worker_index, pa.Table.from_pylist(rows, schema))


def measure_archive(machine: ClusterMachine) -> None:
    options, workload = machine.options, create_workload(machine)
    if machine.is_client:
        cloud = machine.cloud.with_catalog(f"catalogs/archive-{workload.name}")
        start = time.monotonic()
        cloud.add_tables({table: f"{workload.get_url(BUCKET, LAYOUT)}/{table}/" for table in ("quotes", "trades")})
        write_json(options.directory / f"{options.label}-archive.json", {"index_seconds": time.monotonic() - start})
        jobs = [Job(SCAN_QUERY, LAYOUT, cloud, get_worker_count(options))] * options.runs
        measure_jobs(jobs, create_run_log(machine, "archive"), 1, 5 * options.timeout, options.phase_timeout)

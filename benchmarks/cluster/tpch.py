"""The phases that load TPC-H's two large tables, and time Q1, Q6 and Q12."""

import math
import tempfile
from pathlib import Path

from benchmarks.answers import ShardedAnswers
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.cluster.ticks import create_run_log
from benchmarks.measurement import Job, measure_jobs
from benchmarks.queries import Query
from benchmarks.suite import get_worker_count
from harness.reference import Reference
from harness.tpch import generate_tpch, get_tpch_queries

TABLE_NAMES = ("lineitem", "orders")

# A part holds a range of orders with all their line items, so Q12's join needs no other part.
MERGE_SQL = {
    1: """SELECT l_returnflag, l_linestatus, sum(COLUMNS('^sum_')),
              sum(COLUMNS('^avg_') * count_order) / sum(count_order), sum(count_order) AS count_order
          FROM partials GROUP BY l_returnflag, l_linestatus ORDER BY ALL""",
    6: "SELECT sum(revenue) AS revenue FROM partials",
    12: "SELECT l_shipmode, sum(COLUMNS('_count')) FROM partials GROUP BY l_shipmode ORDER BY ALL",
}


def list_queries() -> list[Query]:
    texts = get_tpch_queries()
    return [Query(f"q{number}", "tpch", texts[number], texts[number], sql) for number, sql in MERGE_SQL.items()]


def get_dataset_name(machine: ClusterMachine) -> str:
    return f"tpch-sf{machine.options.tpch_scale_factor:g}-{count_parts(machine)}parts"


def count_parts(machine: ClusterMachine) -> int:
    """A part of scale factor 1 has 220 MB of line items."""
    return max(machine.worker_machine_count, math.ceil(machine.options.tpch_scale_factor))


def open_answers(machine: ClusterMachine) -> ShardedAnswers:
    return machine.open_partials(get_dataset_name(machine), count_parts(machine))


def load_tpch(machine: ClusterMachine) -> None:
    """Generates and uploads this machine's parts, and computes their reference answers on the way."""
    if machine.worker_index is None:
        return
    answers, queries = open_answers(machine), list_queries()
    for part_index in range(machine.worker_index, answers.shard_count, machine.worker_machine_count):
        if answers.has_partial(queries[-1], part_index):
            continue
        with tempfile.TemporaryDirectory(dir=machine.options.directory) as directory:
            directories = generate_tpch(
                Path(directory),
                machine.options.tpch_scale_factor,
                *("--tables", ",".join(TABLE_NAMES), "--parts", answers.shard_count, "--part", part_index + 1),
                *("--compression", "ZSTD(1)"),
            )
            machine.cloud.upload_directory(Path(directory), get_dataset_name(machine))
            reference = Reference(directories)
            for query in queries:
                answers.write_partial(query, part_index, reference.run_query(query.partial_sql))


def measure_tpch(machine: ClusterMachine) -> None:
    options, name = machine.options, get_dataset_name(machine)
    if machine.is_client:
        cloud = machine.cloud.with_catalog(f"catalogs/{name}")
        cloud.add_tables({table: f"s3://{cloud.bucket}/{name}/{table}/" for table in TABLE_NAMES})
        jobs = [Job(query, "tpch", cloud, get_worker_count(options)) for query in list_queries()] * options.runs
        measure_jobs(jobs, create_run_log(machine, "tpch"), 1, options.timeout, options.phase_timeout)

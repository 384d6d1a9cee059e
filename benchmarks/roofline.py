"""A lower bound on each query's time, from the profile and the machine. It uses no figure that the engine reports.

    roofline = serial round trips at their median latency + max(link time, CPU time)

Link time moves the needed column chunks, and the exchanged bytes out and in, over each worker's link. CPU time only
decodes those chunks, at pyarrow's speed on this machine, and pays for the transfer where the network costs CPU.
Filtering, joining and aggregating count as free.
"""

import re
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from pyarrow import parquet, types

from benchmarks.loading import generate_files
from benchmarks.queries import Query
from benchmarks.workload import SCAN_DAY_COUNT, Workload
from benchmarks.writers import get_row_order

MIB = 1 << 20
SAMPLE_QUOTE_COUNT = 5_000_000
ROWS_PER_QUOTE = {"quotes": 1.0, "trades": 0.05}
# Queries whose groups, join keys or sort keys are as many as their rows and are not in file order.
SHUFFLING_QUERY_NAMES = {"bid_value_distribution", "distinct_messages", "reordered_quotes", "same_microsecond_quotes"}


@dataclass(frozen=True)
class ColumnCost:
    bytes_per_row: float
    decode_seconds_per_row: float


@dataclass(frozen=True)
class Machine:
    core_count: int
    worker_count: int
    transfer_cpu_seconds_per_byte: float = 0


def measure_column_costs(workload: Workload, layout: str) -> dict[str, dict[str, ColumnCost]]:
    """Decodes each column of the first file of each table of a one-day sample."""
    # A shard of the symbols has the full dataset's density of ticks, which decides how well they compress when sorted.
    shard_count = max(1, workload.quotes_per_day // SAMPLE_QUOTE_COUNT) if get_row_order(layout) == "sorted" else 1
    with tempfile.TemporaryDirectory() as directory:
        if get_row_order(layout) == "arrival":
            workload = replace(workload, quotes_per_day=min(workload.quotes_per_day, 4 * SAMPLE_QUOTE_COUNT))
        symbol_shard = (shard_count // 8, shard_count)
        directories = generate_files(replace(workload, day_count=1), Path(directory), layout, symbol_shard)
        return {table: measure_file(min(directories[table].rglob("*.parquet"))) for table in ROWS_PER_QUOTE}


def measure_file(path: Path) -> dict[str, ColumnCost]:
    schema, metadata = parquet.read_schema(path), parquet.read_metadata(path)
    file = parquet.ParquetFile(path, read_dictionary=[field.name for field in schema if types.is_string(field.type)])
    costs = {}
    for index, name in enumerate(schema.names):
        chunks = [metadata.row_group(group_index).column(index) for group_index in range(metadata.num_row_groups)]
        durations = []
        for _ in range(3):
            start = time.process_time()
            for _ in file.iter_batches(columns=[name], use_threads=False):
                pass
            durations.append(time.process_time() - start)
        byte_count = sum(chunk.total_compressed_size for chunk in chunks)
        costs[name] = ColumnCost(byte_count / metadata.num_rows, min(durations) / metadata.num_rows)
    return costs


def compute_roofline_seconds(
    query: Query,
    layout: str,
    workload: Workload,
    column_costs: dict[str, dict[str, ColumnCost]],
    profile: dict[str, Any],
    machine: Machine,
) -> float:
    """`query` has unbound parameters, which tell how many days and symbols it reads."""
    parameter_names = query.list_parameter_names()
    quote_count = workload.quotes_per_day * float(
        min(SCAN_DAY_COUNT, workload.day_count) if "first_day" in parameter_names else 1
    )
    if get_row_order(layout) == "sorted" and "symbol" in parameter_names:
        quote_count /= workload.symbol_count
    if get_row_order(layout) == "sorted" and "top_symbol" in parameter_names:
        quote_count *= (workload.top_symbol_percent or 100 / workload.symbol_count) / 100

    words = set(re.findall(r"(?<![\w$])\w+", re.sub(r"--.*|/\*.*?\*/", "", query.sql)))
    byte_count = cpu_seconds = 0.0
    for table in words & ROWS_PER_QUOTE.keys():
        for name in words & column_costs[table].keys():
            byte_count += quote_count * ROWS_PER_QUOTE[table] * column_costs[table][name].bytes_per_row
            cpu_seconds += quote_count * ROWS_PER_QUOTE[table] * column_costs[table][name].decode_seconds_per_row
    # A shuffle writes and reads the columns once more, at best as compactly as the files hold them.
    exchanged_byte_count = byte_count if query.name in SHUFFLING_QUERY_NAMES else 0
    cpu_seconds += (byte_count + 2 * exchanged_byte_count) * machine.transfer_cpu_seconds_per_byte
    link_seconds = compute_link_seconds((byte_count + exchanged_byte_count) / machine.worker_count, profile)
    link_seconds += compute_link_seconds(exchanged_byte_count / machine.worker_count, profile)

    is_single_task = get_row_order(layout) == "sorted" and query.query_class == "lookup"
    exchange_count = 0 if is_single_task else 1 + (query.query_class not in ("lookup", "scan"))
    return compute_latency_seconds(exchange_count, profile) + max(link_seconds, cpu_seconds / machine.core_count)


def compute_link_seconds(byte_count: float, profile: dict[str, Any]) -> float:
    bandwidth = profile["store"].get("bandwidth")
    if bandwidth is None:
        return 0
    burst_mib = min(byte_count / MIB, bandwidth["worker_burst_mib"])
    sustained_seconds = (byte_count / MIB - burst_mib) / bandwidth["worker_mib_per_second"]
    return float(burst_mib / bandwidth["worker_burst_mib_per_second"] + sustained_seconds)


def compute_latency_seconds(exchange_count: int, profile: dict[str, Any]) -> float:
    """Reads: version, manifest, data, outcome. Writes: query record, outcome. An exchange adds one of each."""
    store, launcher = profile["store"], profile["launcher"]
    read_ms, write_ms = (store.get(name, {}).get("p50", 0) for name in ("read_latency_ms", "write_latency_ms"))
    launch_ms = launcher.get("invoke_latency_ms", 0) + launcher.get("cold_start_ms", {}).get("median", 0)
    return float(launch_ms + (4 + exchange_count) * read_ms + (2 + exchange_count) * write_ms) / 1000

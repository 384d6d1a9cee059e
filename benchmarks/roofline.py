"""A model of each query's least time, from the profile and the machines. It uses no figure that the engine reports.

    roofline = serial round trips at their median latency + the time of the busiest resource

The resources are the workers' links, the machines' network, their disks, the store, the busiest prefix's request rate,
and the cores. CPU time decodes the needed columns at pyarrow's speed on this machine, and pays for the store's
transfers. Filtering, joining and aggregating count as free. Reading whole files saves requests and costs bytes, so the
roofline takes the best mix of whole files and column chunks.
"""

import math
import re
import tempfile
import time
from dataclasses import dataclass, replace
from datetime import date
from functools import cache
from itertools import groupby
from pathlib import Path
from typing import Any

from pyarrow import parquet, types

from benchmarks.archive.queries import ALL_CLASSES
from benchmarks.loading import generate_files
from benchmarks.queries import ANALYSIS_CLASS, HELD_OUT_CLASS, Query
from benchmarks.workload import Workload
from benchmarks.writers import get_row_order

MIB = 1 << 20
MAX_WORKER_COUNT = 2000
# The generator's default.
ROWS_PER_FILE = 8_000_000
SAMPLE_QUOTE_COUNT = 5_000_000
ROWS_PER_QUOTE = {"quotes": 1.0, "trades": 0.05}
LARGEST_VENUE_SHARE = 0.28
# Queries whose groups, join keys or sort keys are as many as their rows and are not in file order.
SHUFFLING_QUERY_NAMES = {
    "bid_value_distribution",
    "distinct_messages",
    "reordered_quotes",
    "same_microsecond_quotes",
    "shuffle",
}
# These can skip rows by a filter or a join that the model does not follow, so they have no roofline.
SELECTIVE_QUERY_NAMES = {
    *("correlated_pairs", "crossed_markets", "last_quote_before_time", "liquidity_deciles", "order_arrival_prices"),
    *("order_flow_regression", "quotes_around_largest_trades", "rolling_median_outliers", "run_up_before_blocks"),
    *("closing_quotes", "volume_bars", "watchlist_spreads"),
}
UNMODELLED_CLASSES = {ANALYSIS_CLASS, HELD_OUT_CLASS, *ALL_CLASSES, "archive", "large_scan", "optimize", "tpch"}


@dataclass(frozen=True)
class MachineLimits:
    """Of all machines together. By default, only the profile and the cores limit a query."""

    network_bytes_per_second: float = math.inf
    disk_bytes_per_second: float = math.inf
    store_bytes_per_second: float = math.inf
    cpu_seconds_per_byte: float = 0
    cpu_seconds_per_request: float = 0


@dataclass(frozen=True)
class FileSample:
    """The mappings have the columns in file order."""

    rows_per_row_group: int
    bytes_per_row: dict[str, float]
    decode_seconds_per_row: dict[str, float]


@dataclass(frozen=True)
class TableScan:
    byte_count: float
    request_count: float
    decode_seconds: float


@cache
def sample_tables(workload: Workload, layout: str) -> dict[str, FileSample]:
    """Measures the first file of each table of a one-day sample."""
    # A shard of the symbols has the full dataset's density of ticks, which decides how well they compress when sorted.
    quote_count, shard_count = workload.quotes_per_day, max(1, workload.quotes_per_day // SAMPLE_QUOTE_COUNT)
    if get_row_order(layout) == "arrival":
        quote_count, shard_count = min(quote_count, 4 * SAMPLE_QUOTE_COUNT), 1
    sample = replace(workload, quotes_per_day=quote_count, day_count=1)
    with tempfile.TemporaryDirectory() as directory:
        directories = generate_files(sample, Path(directory), layout, (shard_count // 8, shard_count))
        return {table: sample_file(min(directories[table].rglob("*.parquet"))) for table in ROWS_PER_QUOTE}


def sample_file(path: Path) -> FileSample:
    schema, metadata = parquet.read_schema(path), parquet.read_metadata(path)
    file = parquet.ParquetFile(path, read_dictionary=[field.name for field in schema if types.is_string(field.type)])
    sample = FileSample(metadata.row_group(0).num_rows, {}, {})
    for index, name in enumerate(schema.names):
        chunks = [metadata.row_group(group_index).column(index) for group_index in range(metadata.num_row_groups)]
        durations = []
        for _ in range(3):
            start = time.process_time()
            for _ in file.iter_batches(columns=[name], use_threads=False):
                pass
            durations.append(time.process_time() - start)
        sample.bytes_per_row[name] = sum(chunk.total_compressed_size for chunk in chunks) / metadata.num_rows
        sample.decode_seconds_per_row[name] = min(durations) / metadata.num_rows
    return sample


def model_scan(sample: FileSample, row_count: float, words: set[str], whole_file_fraction: float) -> TableScan:
    """The needed columns are those among `words`. Adjacent ones take one request."""
    column_names = words & sample.bytes_per_row.keys()
    range_count = sum(is_needed for is_needed, _ in groupby(name in words for name in sample.bytes_per_row))
    whole_row_count, chunk_row_count = row_count * whole_file_fraction, row_count * (1 - whole_file_fraction)
    return TableScan(
        whole_row_count * sum(sample.bytes_per_row.values())
        + chunk_row_count * sum(sample.bytes_per_row[name] for name in column_names),
        whole_row_count / ROWS_PER_FILE + chunk_row_count / sample.rows_per_row_group * range_count,
        row_count * sum(sample.decode_seconds_per_row[name] for name in column_names),
    )


@dataclass(frozen=True)
class Roofline:
    workload: Workload
    profile: dict[str, Any]
    core_count: int
    limits: MachineLimits

    def compute_seconds(self, query: Query, layout: str, worker_count: int | None) -> float | None:
        """`query` is bound. Returns `None` where the model cannot tell how many rows it needs."""
        if query.query_class in UNMODELLED_CLASSES or query.name in SELECTIVE_QUERY_NAMES:
            return None
        text = re.sub(r"--.*|/\*.*?\*/", "", query.sql)
        words, is_sorted = set(re.findall(r"\w+", text)), get_row_order(layout) == "sorted"
        quote_count, prefix_share = self._count_quotes(text, layout)
        if is_sorted and query.query_class == "lookup":
            quote_count /= self.workload.symbol_count
        if is_sorted and query.name.startswith("top_symbol"):
            quote_count *= (self.workload.top_symbol_percent or 100 / self.workload.symbol_count) / 100
        samples = sample_tables(self.workload, layout)
        strategies = [
            [
                model_scan(samples[table], quote_count * ROWS_PER_QUOTE[table], words, step / 20)
                for table in words & samples.keys()
            ]
            for step in range(21)
        ]
        # A shuffle writes and reads the columns once more, at best as compactly as the files hold them.
        is_shuffling = query.name.partition("-")[0] in SHUFFLING_QUERY_NAMES
        exchanged_byte_count = sum(scan.byte_count for scan in strategies[0]) if is_shuffling else 0
        is_single_task = is_sorted and query.query_class == "lookup"
        exchange_count = 0 if is_single_task else 1 + (query.query_class not in ("lookup", "scan"))
        return self._compute_latency_seconds(exchange_count) + min(
            self._compute_busy_seconds(scans, prefix_share, exchanged_byte_count, worker_count or MAX_WORKER_COUNT)
            for scans in strategies
        )

    def _count_quotes(self, sql: str, layout: str) -> tuple[float, float]:
        """Returns the quotes of the days that the dates in `sql` span, and the share of their busiest prefix."""
        all_days = self.workload.list_days()
        days = sorted(map(date.fromisoformat, re.findall(r"'(\d{4}-\d\d-\d\d)", sql))) or all_days
        if not re.search(r"\bdate (=|BETWEEN) ", sql):
            days = [days[0], all_days[-1]]
        quote_count = self.workload.count_quotes(days[0], days[-1])
        if layout == get_row_order(layout):
            return quote_count, self.workload.count_quotes(days[-1], days[-1]) / quote_count
        return quote_count, 1 if get_row_order(layout) == "sorted" else LARGEST_VENUE_SHARE

    def _compute_busy_seconds(
        self, scans: list[TableScan], prefix_share: float, exchanged_byte_count: float, worker_count: int
    ) -> float:
        limits, rate_limit = self.limits, self.profile["store"].get("rate_limit")
        scanned_byte_count, request_count = (
            sum(scan.byte_count for scan in scans),
            sum(scan.request_count for scan in scans),
        )
        byte_count = scanned_byte_count + 2 * exchanged_byte_count
        cpu_seconds = sum(scan.decode_seconds for scan in scans)
        cpu_seconds += byte_count * limits.cpu_seconds_per_byte + request_count * limits.cpu_seconds_per_request
        rate_seconds = 0.0
        if rate_limit is not None:
            if rate_limit["scope"] == "prefix":
                request_count = max(scan.request_count for scan in scans) * prefix_share
            rate_seconds = request_count / rate_limit["reads_per_second"] - rate_limit["burst_seconds"]
        return max(
            self._compute_link_seconds((scanned_byte_count + exchanged_byte_count) / worker_count)
            + self._compute_link_seconds(exchanged_byte_count / worker_count),
            byte_count / min(limits.network_bytes_per_second, limits.store_bytes_per_second),
            scanned_byte_count / limits.disk_bytes_per_second,
            rate_seconds,
            cpu_seconds / self.core_count,
        )

    def _compute_link_seconds(self, byte_count: float) -> float:
        bandwidth = self.profile["store"].get("bandwidth")
        if bandwidth is None:
            return 0
        burst_mib = min(byte_count / MIB, bandwidth["worker_burst_mib"])
        sustained_seconds = (byte_count / MIB - burst_mib) / bandwidth["worker_mib_per_second"]
        return float(burst_mib / bandwidth["worker_burst_mib_per_second"] + sustained_seconds)

    def _compute_latency_seconds(self, exchange_count: int) -> float:
        """Reads: version, manifest, data, outcome. Writes: query record, outcome. An exchange adds one of each."""
        store, launcher = self.profile["store"], self.profile["launcher"]
        read_ms, write_ms = (store.get(name, {}).get("p50", 0) for name in ("read_latency_ms", "write_latency_ms"))
        launch_ms = launcher.get("invoke_latency_ms", 0) + launcher.get("cold_start_ms", {}).get("median", 0)
        return float(launch_ms + (4 + exchange_count) * read_ms + (2 + exchange_count) * write_ms) / 1000

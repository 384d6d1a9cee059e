"""Checks saved runs whose whole reference answer costs too much: against each other, and on a sample of the symbols."""

from argparse import ArgumentParser, Namespace
from collections.abc import Mapping, Sequence
from pathlib import Path

import pyarrow as pa
from pyarrow import compute, parquet

from benchmarks import suite
from benchmarks.answers import compute_partials
from benchmarks.archive.queries import ALL_CLASSES
from benchmarks.archive.samples import check_sample
from benchmarks.measurement import Run, RunLog
from benchmarks.metering import load_profile
from benchmarks.queries import CONCATENATION_SQL, Query
from benchmarks.roofline import MachineLimits, Roofline
from benchmarks.workload import Workload
from harness.comparison import assert_tables_equal
from harness.reference import find_ordered_columns


def add_options(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("runs_directory", type=Path, help="has runs.jsonl; repeat the options that chose the data")
    add("--shard-index", type=int, default=150, help="rank of the first sampled symbol (default: %(default)s)")
    add("--shard-count", type=int, default=400, help="distance of the sampled ranks (default: %(default)s)")
    suite.add_workload_options(parser)
    suite.add_measurement_options(parser)


def check_sampled_runs(log: RunLog, partials: Mapping[Query, pa.Table], symbols: Sequence[str | int]) -> list[Run]:
    """A run is checked if it was compared with another run, or with `partials`, which has the rows of `symbols`."""
    runs, is_sampled = log.read_runs(), compute.field("symbol").isin(symbols)
    for query in dict.fromkeys(run.query for run in runs):
        answered_runs = [run for run in runs if run.query == query and run.error is None]
        results = [parquet.ParquetFile(log.get_result_path(run)).read() for run in answered_runs]
        has_sample = query in partials and "symbol" in partials[query].column_names
        for run, result in zip(answered_runs, results, strict=True):
            run.is_checked = has_sample or len(results) > 1
            try:
                if has_sample:
                    run.figures["sampled_rows"] = partials[query].filter(is_sampled).num_rows
                    assert_tables_equal(result.filter(is_sampled), partials[query].filter(is_sampled))
                assert_tables_equal(result, results[0], find_ordered_columns(query.sql, result.column_names))
            except AssertionError as error:
                run.error = f"differs from the sample or from the first run: {error}"
    return runs


def check_long_span_runs(options: Namespace, workload: Workload, log: RunLog) -> list[Run]:
    runs = log.read_runs()
    for run in (run for run in runs if run.error is None):
        result, run.is_checked = parquet.ParquetFile(log.get_result_path(run)).read(), True
        try:
            check_sample(run.query, result, workload, options.shard_count, options.directory / "samples")
        except AssertionError as error:
            run.error = f"differs from the sample: {error}"
        print(f"{run.query.name}: {run.error or 'equals the sample'}", flush=True)
    return runs


def check_symbol_runs(options: Namespace, workload: Workload, log: RunLog) -> list[Run]:
    queries = list(dict.fromkeys(run.query for run in log.read_runs() if run.query.merge_sql == CONCATENATION_SQL))
    partials = dict(compute_partials(options.directory, workload, (options.shard_index, options.shard_count), queries))
    symbols = workload.list_symbols(options.layouts[0])[options.shard_index :: options.shard_count]
    runs = check_sampled_runs(log, partials, symbols)
    print(f"{sum(run.figures.get('sampled_rows', 0) > 0 for run in runs)} of {len(runs)} runs have rows in the sample")
    return runs


def run_command(options: Namespace) -> bool:
    workload, log = suite.create_workload(options), RunLog(options.runs_directory)
    is_long_span = log.read_runs()[0].query.query_class in ALL_CLASSES
    runs = (check_long_span_runs if is_long_span else check_symbol_runs)(options, workload, log)
    roofline = Roofline(workload, load_profile(options.profile), options.cores, MachineLimits())
    return suite.publish_report(options, runs, roofline, log.directory / "report.json")

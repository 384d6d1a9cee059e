"""Compares the workers' CPU time on TPC-H or TPC-DS with DuckDB's on local files, and checks the answers."""

import math
import statistics
import time
from argparse import ArgumentParser, Namespace
from dataclasses import replace
from pathlib import Path

from benchmarks.builds import install_worker
from harness.cloud import Cloud, start_cloud
from harness.comparison import assert_tables_equal
from harness.process import CACHE_DIRECTORY, CommandError, get_binary_path
from harness.reference import Reference, find_ordered_columns
from harness.tpcds import generate_tpcds
from harness.tpch import generate_tpch, get_tpch_queries


def add_options(parser: ArgumentParser) -> None:
    parser.add_argument("suite", choices=["tpch", "tpcds"])
    parser.add_argument("--scale-factor", type=int, default=10, help="default: %(default)s")
    parser.add_argument("--queries", type=int, nargs="+", metavar="NUMBER")
    parser.add_argument("--binaries", type=Path, nargs="+", metavar="PATH", help="builds that alternate")
    parser.add_argument("--runs", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--profile", default="fault-free", help="default: %(default)s")
    parser.add_argument("--directory", type=Path, default=CACHE_DIRECTORY / "tpc", help="keeps the data between runs")


def prepare_suite(suite: str, directory: Path, scale_factor: int) -> tuple[dict[int, str], dict[str, Path]]:
    """Returns the texts by query number, and the tables' directories."""
    if suite == "tpcds":
        return generate_tpcds(directory, scale_factor)
    if not (directory / "tables").exists():
        generate_tpch(directory / "unfinished-tables", scale_factor, "--parts", scale_factor)
        (directory / "unfinished-tables").rename(directory / "tables")
    return get_tpch_queries(), {path.name: path for path in (directory / "tables").iterdir()}


def measure_query(
    sql: str, reference: Reference, cloud: Cloud, binaries: list[Path], run_count: int
) -> tuple[list[float], str]:
    """Returns the ratio of the median CPU times for each of `binaries`, and a description of the runs."""
    expected = reference.run_query(sql)
    reference_seconds = []
    seconds: dict[Path, list[float]] = {path: [] for path in binaries}
    details = {}
    for _ in range(run_count):
        start = time.process_time()
        reference.run_unchanged_query(sql)
        reference_seconds.append(time.process_time() - start)
        for path in binaries:
            install_worker(cloud.directory, path)
            result = replace(cloud, binary_path=path).run_query(sql)
            assert_tables_equal(result.table, expected, find_ordered_columns(sql, expected.column_names))
            seconds[path].append(result.statistics["usage"]["cpu_seconds"])
            scanned, exchanged = (result.statistics[f"bytes_{name}"] / 1e6 for name in ("scanned", "exchanged"))
            details[path] = f"{result.statistics['worker_count']} workers, {scanned:.0f} + {exchanged:.0f} MB"
    reference_median = statistics.median(reference_seconds)
    ratios = [statistics.median(seconds[path]) / reference_median for path in binaries]
    columns = [
        f"{ratio:5.2f} ({min(seconds[path]):.2f} to {max(seconds[path]):.2f} s, {details[path]})"
        for path, ratio in zip(binaries, ratios, strict=True)
    ]
    return ratios, " | ".join([f"DuckDB {reference_median:5.2f} s", *columns])


def run_command(options: Namespace) -> bool:
    directory = options.directory.resolve() / f"{options.suite}-{options.scale_factor}"
    queries, table_directories = prepare_suite(options.suite, directory, options.scale_factor)
    settings: dict[str, str | int] = {"threads": 4, "memory_limit": "5GB", "temp_directory": str(directory / "spill")}
    reference = Reference(table_directories, settings)
    binaries = [path.resolve() for path in options.binaries or [get_binary_path()]]
    arguments = ["--", str(install_worker(directory / "cloud", binaries[0]))]
    numbers, ratios = options.queries or sorted(queries), []
    with start_cloud(
        directory / "cloud", profile=options.profile, node_count=1, arguments=arguments, scales_plans=False
    ) as cloud:
        if not (cloud.directory / "loaded").exists():
            cloud.add_tables({name: cloud.upload_directory(path, name) for name, path in table_directories.items()})
            (cloud.directory / "loaded").touch()
        print("For each build: its ratio (worker CPU time, workers, bytes scanned + exchanged)")
        for number in numbers:
            try:
                query_ratios, description = measure_query(queries[number], reference, cloud, binaries, options.runs)
                ratios.append(query_ratios)
            except (AssertionError, CommandError) as error:
                description = f"FAILED: {error}"
            print(f"query {number:2}: {description}", flush=True)
    for index, path in enumerate(binaries):
        values = [query_ratios[index] for query_ratios in ratios] or [math.inf]
        print(f"{path}: geometric mean {statistics.geometric_mean(values):.2f}, maximum {max(values):.2f}")
    return len(ratios) == len(numbers)

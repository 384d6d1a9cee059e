"""The benchmark's own logic: merged reference answers, the accounting of misses, and the command."""

import json
import math
import random
import socket
import subprocess
import sys
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import groupby

import pyarrow as pa
import pytest
from pyarrow import parquet

from benchmarks.answers import check_runs, compute_partial, merge_partials
from benchmarks.cluster.command import PHASES
from benchmarks.cluster.limits import PROBES
from benchmarks.loading import generate_files
from benchmarks.measurement import Run, RunLog
from benchmarks.metering import compute_last_tenth_seconds, load_profile
from benchmarks.queries import ANALYSIS_CLASS, HELD_OUT_CLASS, QUERY_CLASSES, Query, load_queries
from benchmarks.report import summarize_runs
from benchmarks.roofline import MachineLimits, Roofline
from benchmarks.sample_check import check_sampled_runs
from benchmarks.suite import select_queries
from benchmarks.workload import Workload
from benchmarks.writers import get_reference_layout
from harness.comparison import assert_tables_equal
from harness.process import REPOSITORY_DIRECTORY, get_binary_path
from harness.reference import Reference, find_ordered_columns

WORKLOAD = Workload(seed=9, quotes_per_day=400_000, day_count=3, symbol_count=200, earlier_day_fraction=0.25)
QUERIES = load_queries(classes=(*QUERY_CLASSES, ANALYSIS_CLASS, HELD_OUT_CLASS))


@pytest.fixture(scope="module", params=["arrival-pyarrow", "arrival-duckdb"])
def references(request, tmp_path_factory):
    """A layout, the reference over all of its files, and the tables of three shards of its reference layout."""
    shard_layout = get_reference_layout(request.param)
    shards = [
        generate_files(WORKLOAD, tmp_path_factory.mktemp("shard"), shard_layout, (index, 3)) for index in range(3)
    ]
    whole = Reference(generate_files(WORKLOAD, tmp_path_factory.mktemp("whole"), request.param), {"threads": 2})
    return request.param, whole, shards


@pytest.mark.parametrize("query", QUERIES, ids=lambda query: query.name)
def test_answer_merged_from_shards_equals_whole_answer(references, query):
    layout, whole, shards = references
    [query] = WORKLOAD.bind_queries([query], 0, layout)
    expected = whole.run_query(query.sql)
    merged = merge_partials(query, [compute_partial(tables, query, is_timed=False) for tables in shards])
    assert expected.num_rows > 0
    assert_tables_equal(merged, expected, find_ordered_columns(query.sql, expected.column_names))


@pytest.mark.parametrize(
    ("layout", "row_group_size", "price_type", "symbol_type"),
    [
        ("sorted-pyarrow", 65_536, pa.decimal128(18, 4), pa.string()),
        ("sorted-duckdb", 122_880, pa.float64(), pa.int32()),
    ],
)
def test_rewritten_files_have_the_writers_format(tmp_path, layout, row_group_size, price_type, symbol_type):
    file = parquet.ParquetFile(generate_files(WORKLOAD, tmp_path, layout)["quotes"] / "2026-01-07-00000.parquet")
    types = [file.schema_arrow.field(name).type for name in ("ts", "symbol", "bid", "date")]
    assert types == [pa.timestamp("ns", "UTC"), symbol_type, price_type, pa.date32()]
    row_group = file.metadata.row_group(0)
    assert (row_group.num_rows, row_group.column(0).has_offset_index) == (row_group_size, False)


def test_wrong_answers_and_errors_are_misses(tmp_path):
    query = Query("one", "scan", "SELECT 1 AS x", "", "")
    log = RunLog(tmp_path)
    for index, value in enumerate([1, 1, 1, 2]):
        run = Run(query, "sorted", 0, elapsed_seconds=index + 1, statistics={"query_id": index})
        log.append_run(run, pa.table({"x": [value]}))
    log.append_run(Run(query, "sorted", 0, error="timed out"), None)

    summary = summarize_runs(check_runs(log, lambda _: pa.table({"x": [1]})))

    assert (summary["runs"], summary["misses"], summary["unchecked"]) == (5, 2, 0)
    assert (summary["p50_s"], summary["p95_s"]) == (3, math.inf)
    assert summarize_runs(check_runs(log, lambda _: None))["unchecked"] == 4


@pytest.mark.parametrize(
    ("results", "expected_errors"),
    [([[1, 2], [1, 2]], [False, False]), ([[1, 2], [1, 3]], [False, True]), ([[0, 2], [0, 2]], [True, True])],
)
def test_sample_check_compares_runs_with_the_sample_and_with_each_other(tmp_path, results, expected_errors):
    query, log = Query("one", "scan", "SELECT symbol, x FROM t", "", ""), RunLog(tmp_path)
    for index, values in enumerate(results):
        result = pa.table({"symbol": ["A", "B"], "x": values})
        log.append_run(Run(query, "sorted", 0, statistics={"query_id": index}), result)
    runs = check_sampled_runs(log, {query: pa.table({"symbol": ["A"], "x": [1]})}, ["A"])
    assert [run.error is not None for run in runs] == expected_errors


def test_last_tenth_counts_overlapping_wide_stages_once():
    end_times = [[100] * 18 + [200, 600], [400] * 18 + [500, 900], [0, 5000]]
    attempts = [
        {"stage_index": stage_index, "task_index": task_index, "finish_ms": finish_ms}
        for stage_index, times in enumerate(end_times)
        for task_index, finish_ms in enumerate(times)
    ]
    assert compute_last_tenth_seconds(attempts) == 0.8


def test_roofline_reads_whole_files_only_when_the_prefix_rate_is_the_limit():
    [query] = WORKLOAD.bind_queries(load_queries(["effective_spread"]), 0)

    def compute_seconds(reads_per_second, **limits):
        profile = load_profile("zero-latency")
        profile["store"]["rate_limit"] = {"scope": "prefix", "reads_per_second": reads_per_second, "burst_seconds": 0}
        return Roofline(WORKLOAD, profile, 10**6, MachineLimits(**limits)).compute_seconds(
            query, "sorted-pyarrow", None
        )

    # 400,000 quotes are a twentieth of a full file.
    assert compute_seconds(1) == pytest.approx(1 / 20)
    network_seconds = compute_seconds(10**6, network_bytes_per_second=10**6)
    assert network_seconds == compute_seconds(10**6, disk_bytes_per_second=10**6) > 1
    assert network_seconds * 1.2 < compute_seconds(1, network_bytes_per_second=10**6) < 2 * 400_000 / 65_536


def run_benchmark_command(*arguments):
    command = [sys.executable, "-m", "benchmarks", *map(str, arguments)]
    process = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, capture_output=True, text=True, timeout=600)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


def test_benchmark_command_reports_each_class_and_layout(tmp_path):
    run_benchmark_command(
        *("run", "--directory", tmp_path, "--output", tmp_path / "report.json", "--nodes", 1, "--cores", 2),
        *("--quotes-per-day", 50_000, "--symbols", 50, "--days", 2, "--runs", 1),
        *("--queries", "symbol_bars", "feed_latency", "effective_spread"),
    )

    rows = json.loads((tmp_path / "report.json").read_text())["classes"]
    assert {(row["layout"], row["class"]) for row in rows} == {
        (layout, query_class) for layout in ("sorted", "arrival") for query_class in ("lookup", "scan", "join")
    }
    for row in rows:
        assert (row["runs"], row["misses"], row["unchecked"]) == (1, 0, 0)
        assert row["dollars"] > 0 and row["cpu_s"] > 0 and row["p50_over_roofline"] > 0
    [runs_directory] = (tmp_path / "runs").iterdir()
    run_benchmark_command(
        *("check-sample", runs_directory, "--directory", tmp_path, "--shard-index", 0, "--shard-count", 1),
        *("--quotes-per-day", 50_000, "--symbols", 50, "--days", 2),
    )


def test_real_size_benchmark_alternates_the_clients_and_workers_of_two_binaries(tmp_path):
    for name in ("old", "new"):
        (tmp_path / name).write_text(f'#!/bin/sh\necho {name} $1 >> {tmp_path}/calls\nexec {get_binary_path()} "$@"\n')
        (tmp_path / name).chmod(0o755)

    run_benchmark_command(
        *("run", "--directory", tmp_path, "--output", tmp_path / "report.json", "--nodes", 1, "--runs", 2),
        *("--real-size", 0.0001, "--symbols", 50, "--profile", "fault-free", "--queries", "symbol_trades_with_quotes"),
        *("--layouts", "arrival-pyarrow", "sorted-duckdb", "--binaries", tmp_path / "old", tmp_path / "new"),
    )

    calls = [line.split() for line in (tmp_path / "calls").read_text().splitlines()]
    # Workers also index each of the two layouts.
    for expected_command, pair_count in [("query", 2), ("worker", 4)]:
        names = (name for name, command in calls if command == expected_command)
        assert [name for name, _ in groupby(names)] == ["old", "new"] * pair_count
    rows = json.loads((tmp_path / "report.json").read_text())["queries"]
    assert [(row["binary"], row["runs"], row["unchecked"]) for row in rows] == [("A", 2, 0), ("B", 2, 0)] * 2
    assert all(row[name] > 0 for row in rows for name in ("billed_s", "duckdb_cpu_s", "planning_s", "requests"))


def test_held_out_queries_need_their_class_to_be_named():
    assert {query.query_class for query in load_queries()} == set(QUERY_CLASSES)
    with pytest.raises(ValueError, match="no query or class matches"):
        load_queries([HELD_OUT_CLASS])


@pytest.mark.parametrize(
    ("pattern", "is_held_out_enabled", "expected_classes"),
    [
        ("*", False, set(QUERY_CLASSES)),
        ("*", True, {*QUERY_CLASSES, HELD_OUT_CLASS}),
        (ANALYSIS_CLASS, False, {ANALYSIS_CLASS}),
        ("trade_through_rate", False, {ANALYSIS_CLASS}),
        ("trade_through_rate", True, {ANALYSIS_CLASS}),
    ],
)
def test_analysis_queries_are_selected_only_by_name_or_class(pattern, is_held_out_enabled, expected_classes):
    queries = select_queries(Namespace(queries=[pattern], held_out=is_held_out_enabled))
    assert {query.query_class for query in queries} == expected_classes


def test_cluster_benchmark_runs_every_phase_on_three_loopback_machines(tmp_path):
    hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    (tmp_path / "secret").write_text("the secret of the test cluster")
    options = ["--hosts", ",".join(hosts), "--secret-file", tmp_path / "secret", "--base-port", find_port_range(5)]
    options += ["--profile", "zero-latency", "--quotes-per-day", 50_000, "--symbols", 50, "--days", 2, "--runs", 1]
    options += ["--queries", "symbol_trades_with_quotes", "quote_quality", "effective_spread", "--layouts", "sorted"]
    options += ["--tpch-scale-factor", 0.01, "--long-span-queries", "monthly_quote_statistics", "--phase-timeout", 120]
    options += ["--wide-workers", 4, "--probe-seconds", 0.1, "--variants", tmp_path / "variants.json"]
    variant = {"binary": str(get_binary_path())}
    variants = {"default": variant, "whole": {**variant, "COLDQ_POLICY": {"max_piece_count": 1}}}
    (tmp_path / "variants.json").write_text(json.dumps(variants))

    def run_everywhere(*phases):
        def run_on_host(host):
            own_options = ["--host", host, "--directory", tmp_path / host] if host else ["--directory", tmp_path]
            run_benchmark_command("cluster", *phases, *options, *own_options)

        with ThreadPoolExecutor(len(hosts) + 1) as executor:
            list(executor.map(run_on_host, [None, *hosts]))

    try:
        run_everywhere(*(phase for phase in PHASES if phase != "stop" and "trino" not in phase))
    finally:
        run_everywhere("stop")

    limits = json.loads((tmp_path / "limits.json").read_text())
    assert [(limits[name]["machines"], limits[name]["total_mb_per_s"] > 0) for name in PROBES] == [(3, True)] * 4
    run_counts = {"benchmark": 3, "analysts": 5, "launch": 1, "tpch": 3, "scale": 5, "scale-analysts": 5, "archive": 2}
    run_counts |= {"large-scan": 1, "optimize": 6, "optimized": 3, "compare": 6}
    for name, run_count in run_counts.items():
        rows = json.loads((tmp_path / f"runs/main-{name}/report.json").read_text())["classes"]
        assert [sum(row[key] for row in rows) for key in ("runs", "misses", "unchecked")] == [run_count, 0, 0]
    run_benchmark_command(
        *("check-sample", tmp_path / "runs/main-long-span", "--directory", tmp_path, "--shard-count", 2),
        *("--quotes-per-day", 50_000, "--symbols", 50, "--days", 2),
    )
    table = run_benchmark_command("time-table", tmp_path / "runs/main-compare", "--cores", 3)
    assert "sorted+optimize, whole: 3 runs, 0 failed" in table


def find_port_range(port_count):
    """Returns the first of `port_count` free ports, below those that `cloud up` and the kernel assign."""
    for base_port in random.sample(range(2000, 9000), 100):
        with suppress(OSError), ExitStack() as stack:
            for port in range(base_port, base_port + port_count):
                stack.enter_context(socket.socket()).bind(("", port))
            return base_port
    raise TimeoutError(f"found no {port_count} consecutive free ports")

"""The benchmark's own logic: merged reference answers, the accounting of misses, and the command."""

import json
import math
import random
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pyarrow as pa
import pytest

from benchmarks.answers import check_runs, merge_partials
from benchmarks.cluster.command import PHASES, STANDALONE_PHASES
from benchmarks.measurement import Run, RunLog
from benchmarks.queries import Query, load_queries
from benchmarks.report import summarize_runs
from harness.comparison import assert_tables_equal
from harness.dataset import generate_ticks
from harness.process import REPOSITORY_DIRECTORY
from harness.reference import Reference, find_ordered_columns
from tests.conftest import TICK_ARGUMENTS

STATISTICS = {"cost_dollars": 1, "worker_count": 1, "bytes_scanned": 0, "bytes_exchanged": 0}


@pytest.fixture(scope="module")
def shard_references(tmp_path_factory):
    shards = [f"{index}/3" for index in range(3)]
    return [
        Reference(generate_ticks(tmp_path_factory.mktemp("shard"), *TICK_ARGUMENTS, "--symbol-shard", shard))
        for shard in shards
    ]


@pytest.mark.parametrize("name", [query.name for query in load_queries()])
def test_answer_merged_from_shards_equals_whole_answer(tick_directories, shard_references, benchmark_queries, name):
    query = benchmark_queries[name]
    expected = Reference(tick_directories["arrival"]).run_query(query.sql)
    merged = merge_partials(query, [reference.run_query(query.partial_sql) for reference in shard_references])
    assert expected.num_rows > 0
    assert_tables_equal(merged, expected, find_ordered_columns(query.sql, expected.column_names))


def test_wrong_answers_and_errors_are_misses(tmp_path):
    query = Query("one", "scan", "SELECT 1 AS x", "", "")
    log = RunLog(tmp_path)
    for index, value in enumerate([1, 1, 1, 2]):
        run = Run(query, "sorted", 0, elapsed_seconds=index + 1, statistics={"query_id": index, **STATISTICS})
        log.append_run(run, pa.table({"x": [value]}))
    log.append_run(Run(query, "sorted", 0, error="timed out"), None)

    summary = summarize_runs(check_runs(log, lambda _: pa.table({"x": [1]})))

    assert (summary["runs"], summary["misses"], summary["unchecked"]) == (5, 2, 0)
    assert (summary["p50_s"], summary["p95_s"]) == (3, math.inf)
    assert summarize_runs(check_runs(log, lambda _: None))["unchecked"] == 4


def run_benchmark_command(*arguments):
    command = [sys.executable, "-m", "benchmarks", *map(str, arguments)]
    process = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, capture_output=True, text=True, timeout=600)
    assert process.returncode == 0, process.stdout + process.stderr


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


def test_cluster_benchmark_runs_every_phase_on_three_loopback_machines(tmp_path):
    hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    (tmp_path / "secret").write_text("the secret of the test cluster")
    options = ["--hosts", ",".join(hosts), "--secret-file", tmp_path / "secret", "--base-port", find_port_range(5)]
    options += ["--profile", "zero-latency", "--quotes-per-day", 50_000, "--symbols", 50, "--days", 2, "--runs", 1]
    options += ["--queries", "symbol_bars", "feed_latency", "effective_spread", "--layouts", "sorted"]
    options += ["--tpch-scale-factor", 0.01, "--archive-days", 4, "--phase-timeout", 120]

    def run_everywhere(*phases):
        def run_on_host(host):
            own_options = ["--host", host, "--directory", tmp_path / host] if host else ["--directory", tmp_path]
            run_benchmark_command("cluster", *phases, *options, *own_options)

        with ThreadPoolExecutor(len(hosts) + 1) as executor:
            list(executor.map(run_on_host, [None, *hosts]))

    try:
        run_everywhere("prepare-reference")
        run_everywhere(*(phase for phase in PHASES if phase not in STANDALONE_PHASES and "trino" not in phase))
    finally:
        run_everywhere("stop")

    for name, run_count in [("benchmark", 3), ("analysts", 6), ("launch", 1), ("tpch", 3), ("archive", 1)]:
        rows = json.loads((tmp_path / f"runs/main-{name}/report.json").read_text())["classes"]
        assert [sum(row[key] for row in rows) for key in ("runs", "misses", "unchecked")] == [run_count, 0, 0]


def find_port_range(port_count):
    """Returns the first of `port_count` free ports, below those that `cloud up` and the kernel assign."""
    for base_port in random.sample(range(2000, 9000), 100):
        with suppress(OSError), ExitStack() as stack:
            for port in range(base_port, base_port + port_count):
                stack.enter_context(socket.socket()).bind(("", port))
            return base_port
    raise TimeoutError(f"found no {port_count} consecutive free ports")

"""Times the command line, the shell and Python on a one-row result and on a large one.

    python -m benchmarks.client_timing [--rows 50000000] [--runs 3] [--directory DIR]

The Python rows need the `coldq` package. The one-row query runs under `zero-latency`. The overhead is its whole
time, less the time from the spawn of its first worker to the first exit. The large result is read under `standard`.
"""

import argparse
import math
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path
from subprocess import DEVNULL, PIPE
from typing import Any

from harness.cloud import Cloud, start_cloud
from harness.process import Argument, build_environment, get_binary_path, run_coldq

CLIENT_LINK_BYTES_PER_SECOND = 50 * 2**20
ONE_ROW_SQL = "SELECT count(*) FROM symbols WHERE is_etf"
LARGE_SQL = "SELECT * FROM quotes"
STATEMENT_COUNT = 20
ONE_ROW_PROGRAM = f"""
import time, coldq
connection = coldq.connect()
print(time.time())
for _ in range({STATEMENT_COUNT}):
    connection.sql({ONE_ROW_SQL!r}).to_arrow()
    print(time.time())
"""
READ_PROGRAM = "import sys, coldq; result = coldq.connect().get_result(sys.argv[1]); "


def run_process(cloud: Cloud, command: Sequence[Argument], script: str = "") -> tuple[float, float, float]:
    """Discards stdout, and returns wall seconds, CPU seconds and peak resident MB.

    `script` goes to stdin. The wall time excludes the `elapsed_seconds` of its query, so that the delivery remains.
    """
    arguments, environment = list(map(str, command)), build_environment(cloud.variables)
    start = time.monotonic()
    process = subprocess.Popen(arguments, env=environment, stdin=PIPE, stdout=DEVNULL, stderr=PIPE, text=True)
    assert process.stdin is not None and process.stderr is not None
    with process.stdin:
        process.stdin.write(script)
    with process.stderr:
        messages = process.stderr.read()
    _, status, usage = os.wait4(process.pid, 0)
    wall_seconds = time.monotonic() - start
    if status != 0:
        raise RuntimeError(f"{command} ended with wait status {status}: {messages}")
    if script:
        wall_seconds -= float(re.findall(r"rows? in ([\d.]+) s", messages)[0])
    return wall_seconds, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024


def time_command(cloud: Cloud) -> list[float]:
    """Returns the Unix times of the first statement's start and of each statement's end, as the next two do."""
    times = [time.time()]
    for _ in range(STATEMENT_COUNT):
        run_process(cloud, [get_binary_path(), "query", ONE_ROW_SQL])
        times.append(time.time())
    return times


def time_shell(cloud: Cloud) -> list[float]:
    """Each statement's summary line marks its end."""
    command, environment = [str(get_binary_path()), "shell"], build_environment(cloud.variables)
    times = [time.time()]
    with subprocess.Popen(command, env=environment, stdin=PIPE, stdout=DEVNULL, stderr=PIPE, text=True) as process:
        assert process.stdin is not None and process.stderr is not None
        with process.stdin:
            process.stdin.write(f"{ONE_ROW_SQL};\n" * STATEMENT_COUNT)
        times.extend(time.time() for line in process.stderr if line.startswith("1 row in "))
    return times


def time_python(cloud: Cloud) -> list[float]:
    output = subprocess.check_output([sys.executable, "-c", ONE_ROW_PROGRAM], env=build_environment(cloud.variables))
    return list(map(float, output.split()))


def load_ticks(cloud: Cloud, row_count: int) -> None:
    url = f"s3://{cloud.bucket}/ticks"
    run_coldq("generate", url, "--days", 1, "--quotes-per-day", row_count, variables=cloud.loader_variables)
    cloud.add_tables({name: f"{url}/{name}" for name in ("quotes", "symbols")})


def measure_worker_seconds(invocations: Sequence[dict[str, Any]], start: float, end: float) -> float:
    """A look-up is invoked twice, and the first response ends it."""
    records = [record for record in invocations if start <= record["spawn_unix_ms"] / 1000 < end]
    first_exit_ms = min(end * 1000, *(record["exit_unix_ms"] or math.inf for record in records))
    return float(first_exit_ms - min(record["spawn_unix_ms"] for record in records)) / 1000


def print_latencies(cloud: Cloud) -> None:
    print("| One row | Median ms | Worst ms | Median overhead ms | Worst overhead ms |\n|---|---|---|---|---|")
    for name, time_client in {"Command line": time_command, "Shell": time_shell, "Python": time_python}.items():
        intervals = list(pairwise(time_client(cloud)))
        invocations = cloud.get_status("--invocations")["invocations"]
        durations = [end - start for start, end in intervals]
        overheads = [end - start - measure_worker_seconds(invocations, start, end) for start, end in intervals]
        cells = [
            f"{1000 * reduce(values):.0f}" for values in (durations, overheads) for reduce in (statistics.median, max)
        ]
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


def print_throughputs(cloud: Cloud, directory: Path, run_count: int) -> None:
    query_id = cloud.run_command("query", LARGE_SQL, "--detach", "--timeout", "10m").stdout.strip()
    keys = [url.split("/", 3)[3] for url in cloud.run_command("result", query_id, "--urls").stdout.split()]
    s3_client = cloud.create_client()
    byte_count = sum(s3_client.head_object(Bucket=cloud.bucket, Key=key)["ContentLength"] for key in keys)
    result_command: list[Argument] = [get_binary_path(), "result", query_id]
    clients: dict[str, list[Argument]] = {
        "Parquet file": [*result_command, "--output", directory / "rows.parquet"],
        "Arrow on stdout": [*result_command, "--format", "arrow"],
        "CSV on stdout": [*result_command, "--format", "csv"],
        "JSON lines on stdout": [*result_command, "--format", "jsonl"],
        "Shell, CSV on stdout": [get_binary_path(), "shell", "--timeout", "10m"],
        "Python batches": [sys.executable, "-c", READ_PROGRAM + "[None for _ in result.to_batches()]", query_id],
    }
    print(f"\n| {byte_count / 1e6:.0f} MB result | Seconds | Median share of the link | CPU seconds | Peak MB |")
    print("|---|---|---|---|---|")
    for name, command in clients.items():
        runs = [run_process(cloud, command, LARGE_SQL if "shell" in command else "") for _ in range(run_count)]
        wall_times, cpu_times, peak_sizes = zip(*runs, strict=True)
        link_share = byte_count / statistics.median(wall_times) / CLIENT_LINK_BYTES_PER_SECOND
        cells = [f"{min(wall_times):.1f} to {max(wall_times):.1f}", f"{link_share:.0%}"]
        cells += [f"{statistics.median(cpu_times):.1f}", f"{max(peak_sizes):.0f}"]
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description="Times the clients on one row and on a large result.")
    parser.add_argument("--rows", type=int, default=50_000_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="holds the cloud's data while the benchmark runs")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        with start_cloud(Path(directory, "cloud"), profile="zero-latency") as cloud:
            load_ticks(cloud, arguments.rows)
            print_latencies(cloud)
        with start_cloud(Path(directory, "cloud"), profile="standard") as cloud:
            print_throughputs(cloud, Path(directory), arguments.runs)


if __name__ == "__main__":
    main()

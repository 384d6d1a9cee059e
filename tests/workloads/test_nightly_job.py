"""examples/nightly gives the same tables however often it is killed and repeated."""

import gzip
import os
import signal
import subprocess
from datetime import date

from harness.process import REPOSITORY_DIRECTORY, build_environment, get_binary_path

DAYS = [date(2026, 1, 5), date(2026, 1, 6)]
TRADE_COUNT = 300


def deliver_day(cloud, day, cancelled_ids):
    rows = [f"{day} 14:30:00.{n:09}|S{n % 3}|{n}|{n}|{n}" for n in range(TRADE_COUNT)]
    files = {"trades": ["ts|symbol|trade_id|price|size", *rows, "END|"], "cancellations": ["trade_id", *cancelled_ids]}
    for name, lines in files.items():
        body = gzip.compress("".join(f"{line}\r\n" for line in lines).encode())
        cloud.create_client().put_object(Bucket=cloud.bucket, Key=f"nightly-vendor/{day}/{name}.csv.gz", Body=body)


def run_job(cloud, day, line_count_before_kill=None):
    environment = build_environment({**cloud.variables, "PATH": f"{get_binary_path().parent}:{os.environ['PATH']}"})
    command = [REPOSITORY_DIRECTORY / "examples/nightly/run", f"s3://{cloud.bucket}/nightly-vendor", str(day)]
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True, process_group=0) as job:
        for line_count, line in enumerate(job.stderr, 1):
            print(line, end="")
            if line_count == line_count_before_kill:
                os.killpg(job.pid, signal.SIGKILL)
    return job.returncode


def check_tables(cloud, cancelled_ids_by_day):
    trades, bars = [], []
    for day, cancelled_ids in cancelled_ids_by_day.items():
        for symbol_index in range(3):
            ids = [n for n in range(symbol_index, TRADE_COUNT, 3) if n not in cancelled_ids]
            trades += [{"date": day, "trade_id": n} for n in ids]
            bars.append({"date": day, "symbol": f"S{symbol_index}", "close": ids[-1], "volume": sum(ids)})
    # Ties keep the stored order, which must be the sorted one.
    assert cloud.run_query("SELECT date, trade_id FROM trades ORDER BY date").table.to_pylist() == trades
    assert cloud.run_query("FROM bars ORDER BY ALL").table.to_pylist() == bars
    assert "2 partitions stored; missing: none" in cloud.run_command("table", "list").stdout


def check_bars_match_trades(cloud):
    expected = cloud.run_query("SELECT date, symbol, sum(size) AS volume FROM trades GROUP BY ALL ORDER BY ALL").table
    assert cloud.run_query("SELECT date, symbol, volume FROM bars ORDER BY ALL").table == expected


def test_killed_and_repeated_job_stores_each_day_once(cloud):
    cloud = cloud.with_catalog("nightly")
    deliver_day(cloud, DAYS[0], [])
    assert run_job(cloud, DAYS[0]) == 0
    exit_codes = []
    for line_count in range(2, 24, 3):
        cancelled_ids = [line_count, TRADE_COUNT - 1]
        deliver_day(cloud, DAYS[1], cancelled_ids)
        exit_codes.append(run_job(cloud, DAYS[1], line_count))
        check_bars_match_trades(cloud)
        assert run_job(cloud, DAYS[1]) == 0
        check_tables(cloud, {DAYS[0]: [], DAYS[1]: cancelled_ids})
    assert -signal.SIGKILL in exit_codes

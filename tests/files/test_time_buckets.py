"""Bounds decide filters on clock times, and spare an aggregate the times of a row group within one bucket."""

import duckdb
import pytest
from pyarrow import parquet

from harness.dataset import load_dataset

# Two days around the end of daylight saving time in New York, in files of 20 minutes. One has a NULL time.
TICKS_SQL = """
    SELECT if(i = 5000, NULL, TIMESTAMPTZ '2025-11-01 00:00:00+00' + to_microseconds(offset_us)) AS ts,
           (i % 3)::INT AS size
    FROM (SELECT i, i * 600000 + (hash(i) % 500000)::BIGINT AS offset_us FROM range(288000) r(i))
"""
FILE_ROW_COUNT = 2000
LOCAL_TIME = "(ts AT TIME ZONE 'America/New_York')"


@pytest.fixture(scope="module")
def ticks(cloud, tmp_path_factory):
    directory = tmp_path_factory.mktemp("ticks")
    rows = duckdb.sql(TICKS_SQL).to_arrow_table()
    # A scan may read through the gaps between the row groups of one file.
    for start in range(0, len(rows), FILE_ROW_COUNT):
        parquet.write_table(rows.slice(start, FILE_ROW_COUNT), directory / f"{start:06}.parquet")
    return load_dataset(cloud, {"ticks": directory})


def count_scanned_bytes(ticks, sql: str, worker_count: int = 1) -> int:
    return ticks.check_query(sql, worker_count=worker_count).statistics["bytes_scanned"]


@pytest.fixture(scope="module")
def time_byte_count(ticks):
    return count_scanned_bytes(ticks, "SELECT size, max(second(ts)) AS last_second FROM ticks GROUP BY ALL")


@pytest.mark.parametrize("worker_count", [1, 5])
@pytest.mark.parametrize(
    "key",
    [
        "time_bucket(INTERVAL 2 HOUR, ts)",
        "date_trunc('hour', ts)",
        "hour(ts)",
        "dayofweek(ts)",
        f"hour({LOCAL_TIME})",
        f"{LOCAL_TIME}::TIME < TIME '01:30'",
    ],
)
def test_aggregate_skips_times_within_one_bucket(ticks, time_byte_count, key, worker_count):
    sql = f"SELECT {key} AS bucket, sum(size) AS volume FROM ticks GROUP BY ALL"
    assert count_scanned_bytes(ticks, sql, worker_count) < time_byte_count / 2


@pytest.mark.parametrize(
    "query",
    [
        "SELECT hour(ts) AS h, min(ts) AS value FROM ticks GROUP BY ALL",
        "SELECT hour(ts) AS h, first(size ORDER BY ts DESC) AS value FROM ticks GROUP BY ALL",
        "SELECT hour(ts) AS h, sum(size) FILTER (second(ts) < 7) AS value FROM ticks GROUP BY ALL",
        "SELECT hour(ts) AS h, sum(size) AS value FROM ticks WHERE second(ts) < 7 GROUP BY ALL",
        "SELECT minute(ts) AS m, sum(size) AS value FROM ticks GROUP BY ALL",
        "SELECT time_bucket(INTERVAL 7 MINUTE, ts) AS bucket, sum(size) AS value FROM ticks GROUP BY ALL",
    ],
)
def test_aggregate_reads_times_that_its_bounds_do_not_decide(ticks, query):
    ticks.check_query(query, worker_count=3)


@pytest.mark.parametrize(
    "condition",
    [
        f"{LOCAL_TIME}::TIME BETWEEN TIME '01:15' AND TIME '01:45'",
        f"{LOCAL_TIME}::TIME >= TIME '23:30'",
        "hour(ts) = 14",
        "ts::TIMESTAMP::TIME < TIME '00:10' OR ts::TIMESTAMP::TIME > TIME '23:50'",
    ],
)
def test_filter_on_clock_time_prunes_row_groups(ticks, time_byte_count, condition):
    assert count_scanned_bytes(ticks, f"SELECT ts, size FROM ticks WHERE {condition}") < time_byte_count / 4


def test_time_that_rounds_to_midnight_is_not_pruned(cloud, tmp_path):
    times = "['2026-01-05 00:00:00', '2026-01-05 12:00:00', '2026-01-05 23:59:59.9999999']::TIMESTAMP_NS[]"
    parquet.write_table(duckdb.sql(f"SELECT unnest({times}) AS ts").to_arrow_table(), tmp_path / "0.parquet")
    ticks = load_dataset(cloud, {"ticks": tmp_path})
    ticks.check_query("SELECT count(*) AS row_count FROM ticks WHERE ts::TIME = TIME '12:00'")

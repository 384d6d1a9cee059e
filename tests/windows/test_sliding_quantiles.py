"""Sliding quantiles take logarithmic time for each row with any frame. Otherwise the long frames take hours."""

import duckdb
import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile

TICKS = """SELECT i, i % 3 AS k, nullif(hash(i) % 40, 0)::BIGINT AS step, nullif(hash(-i) % 23, 5)::INT - 11 AS n,
    TIMESTAMP '2026-01-05' + to_days(step::INT * 3) AS ts FROM range(1500) r(i)"""
CALLS = [
    "median(n)",
    "median(n) FILTER (i % 7 < 3)",
    "quantile_cont(n / 4, [0.25, 0.75])",
    "quantile_disc(if(n = 0, 'nan'::FLOAT, n::FLOAT), 0.9)",
    "quantile_disc(n::TINYINT, 0.3)",
    "quantile_disc(n::DECIMAL(30, 2), [0, 1])",
    "median(n::DECIMAL(9, 2))",
    "median(ts + to_hours(n))",
    "quantile_disc(ts::DATE + n, 0.4)",
    "quantile_disc('a long common prefix ' || n, 0.5)",
    "quantile_disc(n > 0, 0.5)",
    "quantile_disc([n, k], 0.5) FILTER (n IS NOT NULL)",
]
FRAMES = [
    "i ROWS BETWEEN 200 PRECEDING AND 3 FOLLOWING",
    "step RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING EXCLUDE TIES",
    "step::DOUBLE RANGE BETWEEN 3.5 PRECEDING AND 1 PRECEDING",
    "step::DECIMAL(9, 1) DESC RANGE BETWEEN UNBOUNDED PRECEDING AND 0.5 FOLLOWING",
    "step GROUPS BETWEEN 2 FOLLOWING AND 4 FOLLOWING",
    "ts RANGE INTERVAL 1 MONTH PRECEDING",
]


@pytest.mark.parametrize("frame", FRAMES)
def test_quantiles_of_each_type_equal_reference(load_tables, frame):
    dataset = load_tables(ticks=duckdb.sql(TICKS).to_arrow_table())
    columns = ", ".join(f"{call} OVER w AS c{index}" for index, call in enumerate(CALLS))
    dataset.check_query(f"SELECT i, {columns} FROM ticks WHERE step > 0 WINDOW w AS (PARTITION BY k ORDER BY {frame})")


def test_intervals_are_ordered_by_their_lengths(cloud):
    """DuckDB's window puts any number of hours before one day."""
    sql = """SELECT epoch(quantile_disc(span, 0.5) OVER w) = quantile_disc(epoch(span), 0.5) OVER w
        FROM (SELECT i, if(i % 2 = 0, to_days(i::INT % 7), to_hours(i * 37 % 200)) AS span FROM range(500) r(i))
        WINDOW w AS (ORDER BY i ROWS 40 PRECEDING)"""
    assert cloud.run_query(sql).table[0].to_pylist() == [True] * 500


def assert_medians_are_frame_centers(cloud, row_count, frame, frame_length):
    """A row is 100 ms after the previous one, and its frame has `frame_length` earlier rows."""
    ticks = (
        f"SELECT i, TIMESTAMPTZ '2026-01-05 00:00:00+00' + to_milliseconds(100 * i) AS ts FROM range({row_count}) r(i)"
    )
    sql = f"""SELECT count(*) FILTER (2 * middle = i + greatest(i - {frame_length}, 0))
        FROM (SELECT i, median(i) OVER (ORDER BY {frame} PRECEDING) AS middle FROM ({ticks}))"""
    assert cloud.run_query(sql, "--time-zone=America/New_York", worker_count=1).table[0][0].as_py() == row_count


@pytest.mark.parametrize(
    "frame",
    ["ts RANGE INTERVAL 1 DAY", "i::DOUBLE RANGE 864000", "i GROUPS 864000"],
    ids=["calendar", "float", "groups"],
)
def test_median_over_a_long_frame_finishes(cloud, frame):
    assert_medians_are_frame_centers(cloud, 1_000_000, frame, 864_000)


@pytest.mark.parametrize("hour_count", [8, 24])
def test_median_over_a_frame_that_fills_the_memory_finishes(tmp_path, hour_count):
    with start_cloud(tmp_path / "cloud", profile=write_profile(tmp_path, memory_mb=256), node_count=1) as cloud:
        assert_medians_are_frame_centers(cloud, 1_500_000, f"ts RANGE INTERVAL {hour_count} HOUR", 36_000 * hour_count)


def test_frames_to_the_end_of_a_partition_beyond_memory_finish(tmp_path):
    sql = """SELECT count(*) FILTER (value_count = 300 - step AND last_step = 299) AS n FROM (
        SELECT step, count(DISTINCT step) OVER w AS value_count, quantile_disc(step, 1) OVER w AS last_step
        FROM (SELECT i, i // 10000 AS step FROM range(3000000) r(i))
        WINDOW w AS (ORDER BY i ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING))"""
    with start_cloud(tmp_path / "cloud", profile=write_profile(tmp_path, memory_mb=256), node_count=1) as cloud:
        assert cloud.run_query(sql, worker_count=1).table.to_pylist() == [{"n": 3_000_000}]

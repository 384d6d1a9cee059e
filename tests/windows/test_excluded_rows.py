"""Frames with `EXCLUDE` that are no union of plain frames, or whose function's results cannot be merged."""

import duckdb
import pytest

TICKS = """SELECT i, i % 2 AS k, (hash(i) % 150)::BIGINT AS step, TIMESTAMP '2026-01-05' + to_hours(step * 19) AS ts,
    CASE WHEN step NOT BETWEEN 40 AND 100 THEN nullif(hash(-i) % 23, 5)::INT - 11 END AS n FROM range(3000) r(i)"""
CALLS = [
    "count(n)",
    "sum(n / 4) FILTER (i % 3 = 0)",
    "min(n)",
    "max('text ' || n)",
    "arg_max(i, n * 10000 + i)",
    "bit_xor(n)",
    "var_pop(n)",
    "count(DISTINCT n)",
    "median(n)",
    "quantile_disc(n, [0.1, 0.9]) FILTER (i % 3 > 0)",
]


@pytest.mark.parametrize("exclusion", ["CURRENT ROW", "GROUP", "TIES"])
@pytest.mark.parametrize(
    "frame",
    [
        "step::DOUBLE RANGE BETWEEN 25 PRECEDING AND 20.5 FOLLOWING",
        "ts RANGE BETWEEN INTERVAL 1 MONTH PRECEDING AND INTERVAL 1 MONTH FOLLOWING",
        "step GROUPS BETWEEN 30 PRECEDING AND 2 PRECEDING",
    ],
    ids=["float", "calendar", "groups"],
)
def test_long_frames_equal_reference(load_tables, frame, exclusion):
    dataset = load_tables(ticks=duckdb.sql(TICKS).to_arrow_table())
    # DuckDB adds the current row to any frame that excludes its ties.
    exclusion = "GROUP" if exclusion == "TIES" and "GROUPS" in frame else exclusion
    columns = ", ".join(f"{call} OVER w AS c{index}" for index, call in enumerate(CALLS))
    dataset.check_query(
        f"SELECT i, {columns} FROM ticks WINDOW w AS (PARTITION BY k ORDER BY {frame} EXCLUDE {exclusion})"
    )


def test_long_frame_is_not_read_for_each_row(cloud):
    sql = """SELECT count(*) FILTER (previous = i - 1 AND 2 * middle = i - 1) AS n FROM (
        SELECT i, last_value(i) OVER w AS previous, median(i) OVER w AS middle FROM range(400000) r(i)
        WINDOW w AS (ORDER BY i::DOUBLE RANGE 400000 PRECEDING EXCLUDE CURRENT ROW))"""
    assert cloud.run_query(sql, worker_count=1).table.to_pylist() == [{"n": 399_999}]

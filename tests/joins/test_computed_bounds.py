"""Bounds from subqueries, and lists of tuples, prune scans without losing a row."""

from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pytest

from harness.comparison import assert_tables_equal

ROW_COUNT = 4000
# Daylight saving time ends in New York on 1 November.
TIMES = [datetime(2026, 10, 28, tzinfo=UTC) + timedelta(minutes=3 * index) for index in range(ROW_COUNT)]


@pytest.fixture
def dataset(load_tables):
    times = [None if index % 17 == 0 else time for index, time in enumerate(TIMES)]
    columns = {
        "id": range(ROW_COUNT),
        "symbol": [None if index % 13 == 0 else f"S{index % 50}" for index in range(ROW_COUNT)],
        "ts": times,
        "day": [time and time.date() for time in times],
        "price": [float("nan") if index % 19 == 0 else index / 2 for index in range(ROW_COUNT)],
    }
    return load_tables(file_count=20, bars=pa.table(columns))


def check_query(dataset, sql):
    result = dataset.cloud.run_query(sql, worker_count=3)
    assert_tables_equal(result.table, dataset.reference.run_query(sql), [0])
    return result


def test_computed_bounds_match_the_reference(dataset, monkeypatch):
    monkeypatch.setenv("COLDQ_COST_MODEL", '{"stage_latency_seconds": 0.000001}')
    local_time = "(ts AT TIME ZONE 'America/New_York')"
    for condition, is_pruned in [
        ("day >= (SELECT max(day) - 1 FROM bars)", True),
        ("day > (SELECT max(day) - INTERVAL 36 HOUR FROM bars)", True),
        ("ts < (SELECT min(ts) + INTERVAL 1 DAY FROM bars)", True),
        ("day > (SELECT day FROM bars WHERE id % 7 = 9)", True),
        ("day > (SELECT first_day FROM period) AND day < (SELECT first_day + 2 FROM period)", True),
        ("ts::DATE <= (SELECT min(day) FROM bars)", False),
        ("day < (SELECT greatest(max(day), DATE 'infinity') FROM bars)", False),
        ("id > (SELECT avg(id) FROM bars)", False),
        (f"{local_time} >= (SELECT {local_time} FROM bars WHERE id = 2050)", False),
        (f"{local_time} < (SELECT {local_time} FROM bars WHERE id = 2030)", False),
    ]:
        period = "WITH period AS (SELECT min(day) AS first_day FROM bars)"
        result = check_query(dataset, f"{period} SELECT id FROM bars WHERE {condition} ORDER BY id")

        assert not is_pruned or any("prune" in stage["label"] for stage in result.statistics["stages"]), condition

    # DuckDB returns no row for this text on Parquet files, whose bounds omit NaN.
    result = dataset.cloud.run_query("SELECT id FROM bars WHERE price >= (SELECT max(price) FROM bars) ORDER BY id")
    assert result.table["id"].to_pylist() == list(range(0, ROW_COUNT, 19))


def test_estimate_of_a_pruned_scan_has_a_range(dataset, monkeypatch):
    monkeypatch.setenv("COLDQ_COST_MODEL", '{"stage_latency_seconds": 0.000001}')
    for bound, has_range in [("(SELECT day FROM bars WHERE id % 7 = 9)", True), ("DATE '2026-11-01'", False)]:
        sql = f"SELECT id FROM bars WHERE day > {bound}"
        estimate = dataset.cloud.run_command("query", "--dry-run", "--workers", 3, sql).stdout
        assert ("as little as" in estimate) == has_range, estimate


def test_long_tuple_lists_match_the_reference(dataset):
    indices = range(0, 2400, 37)
    days = ", ".join(f"('S{index % 50}', DATE '{TIMES[index].date()}')" for index in indices)
    times = ", ".join(f"({index}, TIMESTAMPTZ '{TIMES[index]}')" for index in indices)
    for condition in [
        f"(symbol, day) IN ({days})",
        f"(symbol, day) NOT IN ({days})",
        f"(symbol, day) IN ({days}, ('S1', NULL))",
        f"(id, ts) IN ({times})",
    ]:
        check_query(dataset, f"SELECT id FROM bars WHERE {condition} ORDER BY id")
        check_query(dataset, f"SELECT id, {condition} AS is_member FROM bars ORDER BY id")

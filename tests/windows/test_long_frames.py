"""`RANGE` frames of many rows, over partitions beyond a worker's memory and across changes of a zone's offset."""

import duckdb
import pytest

from harness.cloud import start_cloud
from harness.dataset import load_dataset
from harness.launcher import write_profile
from harness.process import CommandError

# Each time has 400 rows, five minutes after the previous one. The ten days include New York's change of November 1.
TICKS_SQL = """
    SELECT i % 1009 AS size,
           CASE i % 5000 WHEN 0 THEN NULL WHEN 1 THEN 'infinity' WHEN 2 THEN '-infinity'
                ELSE TIMESTAMPTZ '2026-10-27 00:00+00' + INTERVAL (i // 400 * 5) MINUTE END AS ts
    FROM range(1152000) r(i)
"""
FRAMES = {
    "ts RANGE BETWEEN CURRENT ROW AND INTERVAL 1 DAY FOLLOWING": "a.ts AND a.ts + INTERVAL 1 DAY",
    "ts RANGE INTERVAL 1 DAY PRECEDING": "a.ts - INTERVAL 1 DAY AND a.ts",
    "ts DESC NULLS FIRST RANGE INTERVAL 30 HOUR PRECEDING": "a.ts AND a.ts + INTERVAL 30 HOUR",
}
MONTH_FRAMES = {
    "ts RANGE INTERVAL '1 month 1 day' PRECEDING": "a.ts - INTERVAL '1 month 1 day' AND a.ts",
    "ts DESC RANGE INTERVAL '1 month 1 day' PRECEDING": "a.ts AND a.ts + INTERVAL '1 month 1 day'",
}


@pytest.fixture(scope="module")
def small_workers(create_module_directory):
    directory, table_directory = create_module_directory("cloud"), create_module_directory("ticks")
    duckdb.sql(TICKS_SQL).write_parquet(str(table_directory / "0.parquet"))
    with start_cloud(directory, profile=write_profile(directory, memory_mb=256), node_count=1) as cloud:
        yield load_dataset(cloud, {"ticks": table_directory})


def check_frame(dataset, table, zone, window, bounds):
    """Compares the frames of `window` with DuckDB's band join of the distinct times of `table`."""
    expected_sql = f"""
        SET TimeZone = '{zone}';
        WITH times AS (SELECT ts, sum(size) AS volume FROM {table} GROUP BY ts)
        SELECT sum(b.volume)::BIGINT AS volume
        FROM times a JOIN times b ON b.ts BETWEEN {bounds} WHERE a.ts IS NOT NULL GROUP BY a.ts
        UNION ALL SELECT volume::BIGINT FROM times WHERE ts IS NULL ORDER BY volume
    """
    volumes = f"SELECT DISTINCT ts, (sum(size) OVER (ORDER BY {window}))::BIGINT AS volume FROM {table}"
    result = dataset.cloud.run_query(
        f"SELECT volume FROM ({volumes}) ORDER BY volume", "--time-zone", zone, worker_count=1, timeout_seconds=600
    )
    assert result.table.to_pylist() == dataset.reference.run_query(expected_sql).to_pylist()


@pytest.mark.parametrize("window", FRAMES)
def test_long_frame_beyond_memory_has_the_rows_between_its_bounds(small_workers, window):
    initial_kill_count = small_workers.cloud.get_status()["limit_kill_count"]
    check_frame(small_workers, "ticks", "America/New_York", window, FRAMES[window])
    assert small_workers.cloud.get_status()["limit_kill_count"] == initial_kill_count


@pytest.mark.parametrize(
    ("zone", "change_date"),
    [
        ("America/New_York", "2026-03-08"),
        ("America/New_York", "2026-11-01"),
        ("Australia/Lord_Howe", "2026-04-05"),
        ("Antarctica/Troll", "2026-10-25"),
        ("Pacific/Apia", "2011-12-30"),
        ("Pacific/Kwajalein", "1969-10-01"),
    ],
)
def test_frame_includes_the_largest_change_of_its_zone(small_workers, zone, change_date):
    table = f"""(SELECT i AS size, TIMESTAMPTZ '{change_date} 00:00+00' + INTERVAL (30 * i - 50400) MINUTE AS ts
                 FROM range(3360) r(i))"""
    for window, bounds in (FRAMES | MONTH_FRAMES).items():
        check_frame(small_workers, table, zone, window, bounds)


@pytest.mark.parametrize(
    "window",
    [
        "i % 4 + 0.5::DOUBLE RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING",
        "i RANGE 4000000 PRECEDING",
        "make_timestamp(i) RANGE BETWEEN CURRENT ROW AND INTERVAL 1 MONTH FOLLOWING",
    ],
    ids=["ties", "preceding", "month"],
)
def test_frame_beyond_memory_fails_with_the_cause(small_workers, window):
    initial_kill_count = small_workers.cloud.get_status()["limit_kill_count"]
    sql = f"SELECT max(total) FROM (SELECT sum(i) OVER (ORDER BY {window}) AS total FROM range(5000000) r(i))"
    with pytest.raises(CommandError, match=r"Resources exhausted: .* whole frame in memory"):
        small_workers.cloud.run_query(sql, worker_count=1, timeout_seconds=600)
    assert small_workers.cloud.get_status()["limit_kill_count"] == initial_kill_count


@pytest.mark.parametrize("bounds", ["{} PRECEDING AND CURRENT ROW", "CURRENT ROW AND {} FOLLOWING"])
@pytest.mark.parametrize("direction", ["ASC", "DESC"])
def test_offset_that_is_negative_for_some_row_is_refused(cloud, bounds, direction):
    """A month less 30 days is negative only across February."""
    frame = bounds.format("INTERVAL '1 month -30 days'")
    sql = f"""SELECT count(*) OVER (ORDER BY DATE '{{}}' + n::INTEGER {direction} RANGE BETWEEN {frame})
        FROM range(60) r(n)"""
    assert cloud.run_query(sql.format("2026-06-01")).table.num_rows == 60
    with pytest.raises(CommandError, match="must not be negative"):
        cloud.run_query(sql.format("2026-02-01"))

"""Frames to `UNBOUNDED FOLLOWING`, and offsets, over a partition beyond a 256 MB worker's memory."""

import duckdb
import pytest

from harness.cloud import start_cloud
from harness.dataset import load_dataset
from harness.launcher import write_profile

EVENTS_SQL = """
    SELECT i AS id, if(i % 1001 = 0, NULL, i // 2) AS ts,
           if(i * 7919 % 13 < 9 OR i > 599900, NULL, i * 7919 % 1000003) AS size,
           if(i % 7 = 0, NULL, md5(i::VARCHAR) || repeat('x', 150)) AS body
    FROM range(600000) r(i)
"""
AGGREGATES = ["sum(size)", "count(size) FILTER (size > 500)", "max(body)", "bit_xor(size)"]
VALUES = ["first_value(size IGNORE NULLS)", "last_value(body IGNORE NULLS)", "first_value(body)", "nth_value(size, 3)"]
OFFSETS = ["lag(size, 20000)", "lead(body, 30000, 'none')", "lead([id], 3, [1, 2])", "lag(size, 700000, 1)"]
CASES = {
    "rows": ("ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING", AGGREGATES + VALUES),
    "range": ("ORDER BY ts DESC NULLS FIRST RANGE BETWEEN 5 PRECEDING AND UNBOUNDED FOLLOWING", AGGREGATES),
    "groups": ("ORDER BY ts GROUPS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING", AGGREGATES),
    "beside_offsets": (
        "PARTITION BY id % 50 = 0 ORDER BY id DESC ROWS BETWEEN 9000 PRECEDING AND UNBOUNDED FOLLOWING",
        ["min(size)", "row_number()", "lead(size IGNORE NULLS)", *OFFSETS],
    ),
}


@pytest.fixture(scope="module")
def small_workers(create_module_directory):
    directory, table_directory = create_module_directory("cloud"), create_module_directory("events")
    duckdb.execute(f"COPY ({EVENTS_SQL}) TO '{table_directory}/0.parquet' (ROW_GROUP_SIZE 20000)")
    with start_cloud(directory, profile=write_profile(directory, memory_mb=256), node_count=1) as cloud:
        yield load_dataset(cloud, {"events": table_directory})


@pytest.mark.parametrize(("window", "calls"), CASES.values(), ids=CASES)
def test_window_beyond_memory_matches_duckdb(small_workers, window, calls):
    results = ", ".join(f"{call} OVER w AS x{index}" for index, call in enumerate(calls))
    checksums = ", ".join(
        f"sum((id % 1009 + 1) * ascii(md5(x{index}::VARCHAR)))::BIGINT AS x{index}" for index in range(len(calls))
    )
    sql = f"SELECT {checksums} FROM (SELECT id, {results} FROM events WINDOW w AS ({window}))"
    small_workers.check_query(sql, worker_count=1, timeout_seconds=600)
    assert small_workers.cloud.get_status()["limit_kill_count"] == 0


@pytest.mark.parametrize(
    ("call", "row_count"), [("max(payload)", 4_000_000), ("bit_xor(id)", 1_500_000)], ids=["strings", "near_the_pool"]
)
def test_frame_to_unbounded_following_has_a_value_in_each_row(small_workers, call, row_count):
    rows = f"""SELECT i AS id, i * 7919 % {row_count} AS ts, md5(i::VARCHAR) || md5((-i)::VARCHAR) AS payload
               FROM range({row_count}) r(i)"""
    window = "ORDER BY ts ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"
    sql = f"SELECT count(x) FROM (SELECT {call} OVER ({window}) AS x FROM ({rows}))"
    assert small_workers.cloud.run_query(sql, worker_count=1, timeout_seconds=600).table[0][0].as_py() == row_count

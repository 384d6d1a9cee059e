"""ASOF joins of one key, or of a frequent one, whose inputs both exceed a worker's memory."""

import duckdb
import pytest

from harness.cloud import start_cloud
from harness.dataset import load_dataset
from harness.launcher import write_profile

ROW_COUNT = 800_000
# About eight chunks of left rows. Nine rows in ten have the key 0, and each time occurs about four times.
EVENTS_SQL = f"""
    SELECT i AS id, if(i % 10 = 0, nullif(i % 7, 3), 0) AS k, nullif(i * 7919 % {ROW_COUNT} // 4, 1000) AS ts,
           repeat(md5(i::VARCHAR), 12) AS payload
    FROM range({ROW_COUNT}) r(i)
"""
TOTALS = """count(*) AS n, count(b.id) AS match_count, sum(b.id * (a.id % 101)) AS ids,
            count(*) FILTER (a.payload < b.payload) AS rise_count"""
LAST = "events /* keep last per k, ts */"
FIRST = "events /* keep first per k, ts */"
JOINS = {
    "backward": f"ASOF JOIN {LAST} b ON a.k = b.k AND a.ts >= b.ts",
    "strict_backward": f"ASOF LEFT JOIN {LAST} b ON a.k = b.k AND a.ts > b.ts",
    "forward": f"ASOF LEFT JOIN {FIRST} b ON a.k IS NOT DISTINCT FROM b.k AND a.ts <= b.ts",
    "strict_forward_without_key": "ASOF LEFT JOIN events /* keep first per ts */ b ON a.ts < b.ts",
    "chain": f"""ASOF LEFT JOIN {LAST} c ON a.k = c.k AND a.ts >= c.ts
                 ASOF LEFT JOIN {LAST} b ON a.k = b.k AND a.ts - 70000 > b.ts WHERE c.id % 3 > 0""",
}


@pytest.fixture(scope="module")
def table_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("events")
    with duckdb.connect(config={"threads": 2}) as connection:
        connection.execute(f"COPY ({EVENTS_SQL}) TO '{directory}/0.parquet' (ROW_GROUP_SIZE 50000, COMPRESSION zstd)")
    return directory


@pytest.fixture(scope="module")
def events(create_module_directory, table_directory):
    directory = create_module_directory("cloud")
    with start_cloud(directory, profile=write_profile(directory, memory_mb=256), node_count=1) as cloud:
        yield load_dataset(cloud, {"events": table_directory})
        assert cloud.get_status()["limit_kill_count"] == 0


@pytest.mark.parametrize("name", JOINS)
def test_join_equals_reference(events, name):
    events.check_query(f"SELECT {TOTALS} FROM events a {JOINS[name]}", worker_count=1, timeout_seconds=600)


def test_join_whose_inputs_exceed_the_disk_takes_more_passes(tmp_path, table_directory):
    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=10)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1) as cloud:
        sql = f"SELECT {TOTALS} FROM events a {JOINS['strict_forward_without_key']}"
        load_dataset(cloud, {"events": table_directory}).check_query(sql, worker_count=1, timeout_seconds=600)


def test_join_without_a_key_leaves_the_disk_to_a_later_sort(tmp_path):
    rows = """SELECT i AS id, i * 7919 % 1500000 AS ts,
                     md5(i::VARCHAR) || md5((-i)::VARCHAR) || md5(i || 'a') || md5(i || 'b') AS payload
              FROM range(1500000) r(i)"""
    directory = tmp_path / "events"
    directory.mkdir()
    with duckdb.connect(config={"threads": 2}) as connection:
        connection.execute(f"COPY ({rows}) TO '{directory}/0.parquet' (ROW_GROUP_SIZE 50000, COMPRESSION zstd)")
    sql = """SELECT count(*) FILTER (previous < payload) AS n FROM (
                 SELECT a.payload, lag(a.payload) OVER (ORDER BY b.payload, a.id) AS previous
                 FROM events a ASOF JOIN events b ON a.ts > b.ts)"""
    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=400)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        load_dataset(cloud, {"events": directory}).check_query(sql, worker_count=1, timeout_seconds=600)

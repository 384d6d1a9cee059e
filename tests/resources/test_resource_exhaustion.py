"""Tasks whose operators together need more memory than a worker has, or more disk."""

import duckdb
import pytest

from harness.cloud import start_cloud
from harness.dataset import load_dataset
from harness.launcher import write_profile
from harness.process import CommandError

WIDE_ROWS = "(SELECT i AS id, i % 100 AS k, i AS ts, repeat('x', 1000) || i % 10 AS body FROM range(200000) r(i))"


def test_chain_of_asof_joins_shares_memory(tmp_path):
    sql = f"SELECT sum(strlen(a.body || b.body || c.body || d.body) + d.id) FROM {WIDE_ROWS} a "
    sql += " ".join(f"ASOF JOIN {WIDE_ROWS} {name} USING (k, ts)" for name in "bcd")
    with start_cloud(tmp_path / "cloud", profile=write_profile(tmp_path, memory_mb=256), node_count=1) as cloud:
        assert cloud.run_query(sql, worker_count=1).table[0][0].as_py() == 200_000 * 4004 + sum(range(200_000))
        assert cloud.get_status()["limit_kill_count"] == 0


@pytest.mark.parametrize(
    "sql",
    ["FROM {0} ORDER BY payload", "SELECT max(a.payload || b.payload) FROM {0} a JOIN {0} b USING (payload)"],
    ids=["sort", "join"],
)
def test_task_beyond_the_disk_fails_with_the_cause(tmp_path, sql):
    rows = "(SELECT md5(i::VARCHAR) || md5((-i)::VARCHAR) AS payload FROM range(4000000) r(i))"
    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=40)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1) as cloud:
        with pytest.raises(CommandError, match=r"Resources exhausted: .* 35 MB of temporary disk"):
            cloud.run_query(sql.format(rows), worker_count=1)
        assert cloud.get_status()["limit_kill_count"] == 0


def test_offsets_past_nulls_span_several_batches_of_a_large_partition(tmp_path):
    # The even numbers are the values, so 20,000 of them span 40,000 rows.
    sql = """SELECT count(*) FILTER (later = if(i < 2960000, i + 40000 - i % 2, -1)
                                     AND earlier = if(i >= 39999, i - 40000 + i % 2, -1) AND padding > '')
             FROM (SELECT i, padding, lead(even, 20000, -1 IGNORE NULLS) OVER w AS later,
                          lag(even, 20000, -1 IGNORE NULLS) OVER w AS earlier
                   FROM (SELECT i, if(i % 2 = 0, i, NULL) AS even, repeat('x', 30) || i AS padding
                         FROM range(3000000) r(i))
                   WINDOW w AS (ORDER BY i))"""
    with start_cloud(tmp_path / "cloud", profile=write_profile(tmp_path, memory_mb=256), node_count=1) as cloud:
        assert cloud.run_query(sql, worker_count=1).table[0][0].as_py() == 3_000_000


@pytest.fixture(scope="module")
def events_on_small_disks(create_module_directory):
    directory, table_directory = create_module_directory("cloud"), create_module_directory("events")
    rows = "SELECT i AS id, md5(i::VARCHAR) || md5((-i)::VARCHAR) AS payload FROM range(4000000) r(i)"
    duckdb.execute(f"COPY ({rows}) TO '{table_directory}/0.parquet' (ROW_GROUP_SIZE 100000)")
    profile = write_profile(directory, memory_mb=256, temporary_disk_mb=100)
    with start_cloud(directory, profile=profile, node_count=1, scales_plans=False) as cloud:
        yield load_dataset(cloud, {"events": table_directory})


@pytest.mark.parametrize(("join_type", "frequent_key"), [("INNER", "0"), ("FULL", "0"), ("LEFT", "NULL")])
def test_rows_of_a_frequent_key_are_not_spilled(events_on_small_disks, join_type, frequent_key):
    sql = f"""SELECT count(*) AS n, count(*) FILTER (a.payload || b.payload > '') AS pair_count, sum(b.id) AS ids
              FROM (SELECT if(id % 10 = 0, id, {frequent_key}) AS k, payload FROM events) a
              {join_type} JOIN events b ON a.k = b.id"""
    events_on_small_disks.check_query(sql, worker_count=8)


def test_frequent_key_without_build_rows_is_dropped(events_on_small_disks):
    sql = """SELECT count(*) AS n, max(a.payload || b.payload) AS payload
             FROM (SELECT if(id = 5, 1, 0) AS k, payload[:1] AS payload FROM events) a
             JOIN (SELECT 1 + id // 9000000 AS k, payload FROM events WHERE id < 600000) b USING (k)"""
    events_on_small_disks.check_query(sql, worker_count=1)

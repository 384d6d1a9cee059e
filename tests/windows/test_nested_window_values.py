"""Window functions that return nested strings from a long frame, below another window, on workers of 256 MB."""

import duckdb
import pytest

from harness.cloud import start_cloud
from harness.dataset import load_dataset
from harness.launcher import write_profile

ROWS = """
    SELECT i AS id, i % 97 AS k, {'body': body} AS record, map(['body'], [body]) AS entries, [body] AS items
    FROM (SELECT i, repeat(md5(i::VARCHAR), 10) AS body FROM range(400000) r(i))
"""
CALLS = {
    "short_lag": "lag(record) OVER (ORDER BY id)",
    "lag_of_structs": "lag(record, 25000) OVER (ORDER BY id)",
    "lag_of_lists": "lag(items, 25000) OVER (ORDER BY id)",
    "lead_past_nulls": "lead(record, 9000 IGNORE NULLS) OVER (ORDER BY id)",
    "last_map": "last_value(entries) OVER (ORDER BY id ROWS BETWEEN 20000 PRECEDING AND 9000 FOLLOWING)",
    "first_struct": "first_value(record IGNORE NULLS) OVER (ORDER BY id RANGE BETWEEN 30000 PRECEDING AND 5 PRECEDING)",
}


@pytest.fixture(scope="module")
def small_workers(create_module_directory):
    directory, table_directory = create_module_directory("cloud"), create_module_directory("events")
    duckdb.execute(f"COPY ({ROWS}) TO '{table_directory}/0.parquet' (ROW_GROUP_SIZE 10000, COMPRESSION zstd)")
    with start_cloud(directory, profile=write_profile(directory, memory_mb=256), node_count=1) as cloud:
        yield load_dataset(cloud, {"events": table_directory})


@pytest.mark.parametrize("call", CALLS.values(), ids=CALLS)
def test_nested_results_of_a_long_frame_fit_in_memory(small_workers, call):
    sql = f"""SELECT sum((id % 1009 + y) * ascii(md5(x::VARCHAR || record.body)))::BIGINT AS checksum
              FROM (SELECT *, lag(k) OVER (ORDER BY -id) AS y FROM (SELECT id, k, record, {call} AS x FROM events))"""
    initial_kill_count = small_workers.cloud.get_status()["limit_kill_count"]
    small_workers.check_query(sql, worker_count=1, timeout_seconds=240)
    assert small_workers.cloud.get_status()["limit_kill_count"] == initial_kill_count


@pytest.mark.parametrize(
    ("row_count", "value_count", "repeat_count", "preceding_count"),
    [(1_500_000, 10, 15, 300_000), (140_000, 140_000, 30, 130_000)],
    ids=["shared_strings", "distinct_strings"],
)
def test_long_frame_does_not_copy_nested_strings_in_use(
    small_workers, row_count, value_count, repeat_count, preceding_count
):
    record = f"{{'body': repeat(md5(j::VARCHAR), {repeat_count})}} AS record"
    rows = f"SELECT j AS id, {record} FROM range({row_count}) r(j)"
    if value_count < row_count:
        values = f"SELECT j, {record} FROM range({value_count}) r(j)"
        rows = f"SELECT id, record FROM range({row_count}) r(id) JOIN ({values}) ON id % {value_count} = j"
    sums = f"SELECT record, sum(id) OVER (ORDER BY id ROWS {preceding_count} PRECEDING) AS total FROM ({rows})"
    sql = f"SELECT sum(total)::BIGINT AS total, sum(ascii(record.body))::BIGINT AS codes FROM ({sums})"
    small_workers.check_query(sql, worker_count=1, timeout_seconds=240)

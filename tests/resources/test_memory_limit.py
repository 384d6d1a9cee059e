"""Queries whose tasks hold more data than a worker has memory. The launcher kills a worker that passes the limit."""

import duckdb
import pytest

from harness.cloud import start_cloud
from harness.dataset import load_dataset
from harness.launcher import write_profile

MEMORY_MB = 256
# About 100 bytes each, so the table is 1.5 times a worker's memory. Nine rows in ten have the symbol 0.
ROW_COUNT = 4_000_000
EVENTS_SQL = f"""
    SELECT i AS id, make_timestamp((i * 7919) % {ROW_COUNT}) AS ts, if(i % 10 = 0, i % 7, 0) AS symbol,
           md5(i::VARCHAR) || md5((-i)::VARCHAR) AS payload, 'account number ' || i % 1500000 AS account
    FROM range({ROW_COUNT}) AS numbers(i)
"""
QUERIES = {
    "sort": "SELECT * FROM events ORDER BY payload",
    "large_limit": "SELECT * FROM events ORDER BY payload DESC LIMIT 10 OFFSET 3000000",
    "join": """
        SELECT count(*) AS n, sum(a.id + b.id) AS ids, max(a.payload || b.payload) AS payload
        FROM events a JOIN events b ON a.id = (b.id * 7) % 4000000
    """,
    "aggregate": """
        SELECT n, count(*) AS group_count, sum(ids) AS ids
        FROM (SELECT payload, count(*) AS n, sum(id) AS ids FROM events GROUP BY payload) GROUP BY n
    """,
    "quantiles_of_a_large_group": """
        SELECT symbol, quantile_disc(id * 7919 % 30000001 + copy * 3000017, [0.5, 0.99]) AS quantiles
        FROM events, range(8) AS copies(copy) GROUP BY symbol
    """,
    "text_statistics_of_a_large_group": """
        SELECT symbol, median(payload) AS payload, mode(if(id % 1000 < 80, 'frequent', payload)) AS frequent_payload,
               count(DISTINCT account) AS account_count
        FROM events GROUP BY symbol
    """,
    "window": """
        SELECT symbol, count(*) AS n, count(*) FILTER (previous < payload) AS rise_count, max(total) AS total
        FROM (
            SELECT symbol, payload, lag(payload) OVER w AS previous, sum(id) OVER w AS total
            FROM events WINDOW w AS (PARTITION BY symbol ORDER BY ts)
        ) GROUP BY symbol
    """,
    "short_window": """
        SELECT count(*) FILTER (previous < payload) AS rise_count
        FROM (SELECT payload, lag(payload) OVER (PARTITION BY symbol ORDER BY ts) AS previous FROM events)
    """,
    "calendar_frame": """
        SELECT sum(n) AS n, sum(ids) AS ids, max(payload) AS payload FROM (
            SELECT payload, count(*) OVER w AS n, sum(id) OVER w AS ids FROM events
            WINDOW w AS (ORDER BY DATE '1970-01-01' + (id // 100)::INT
                         RANGE BETWEEN INTERVAL 1 MONTH PRECEDING AND INTERVAL 1 DAY FOLLOWING)
        )
    """,
    "whole_partition_window": """
        SELECT symbol, count(*) FILTER (payload < last_payload) AS n, sum(row_count) AS row_counts
        FROM (
            SELECT symbol, payload, max(payload) OVER w AS last_payload, count(*) OVER w AS row_count
            FROM events WINDOW w AS (PARTITION BY symbol)
        ) GROUP BY symbol
    """,
    "asof_join": """
        SELECT a.symbol, count(*) AS n, sum(b.id) AS ids, count(*) FILTER (a.payload < b.payload) AS rise_count
        FROM events a ASOF JOIN events b ON a.symbol = b.symbol AND a.ts > b.ts GROUP BY a.symbol
    """,
    "asof_join_of_one_key_in_several_passes": """
        SELECT count(*) AS n, sum(b.id) AS ids, count(*) FILTER (a.payload < b.payload) AS rise_count
        FROM (FROM events WHERE id < 900000) a ASOF JOIN (FROM events WHERE id < 900000) b
        ON a.symbol = b.symbol AND a.ts > b.ts
    """,
    "asof_join_with_wide_matches": """
        SELECT count(*) AS n, max(b.wide) AS wide, sum(b.id) AS ids
        FROM (SELECT id % 1000 AS k, id FROM events WHERE id < 500000) a
        ASOF JOIN (SELECT id % 1000 AS k, id, max(repeat(payload, 5)) AS wide
                   FROM events WHERE id < 600000 GROUP BY ALL) b
        USING (k, id)
    """,
    "asof_look_back_for_many_keys": """
        SELECT count(*) AS n, sum(b.id) AS ids
        FROM (SELECT id, account FROM events WHERE id >= 3000000) a ASOF JOIN events b
        ON a.account = b.account AND a.id > b.id
    """,
    "offsets_past_nulls": """
        SELECT sum(earlier) AS earlier, sum(later) AS later FROM (
            SELECT lag(if(id % 9 = 0, id, NULL) IGNORE NULLS) OVER w AS earlier,
                   lead(if(id % 999999 = 0, id, NULL), 2 IGNORE NULLS) OVER w AS later
            FROM events WINDOW w AS (ORDER BY ts)
        )
    """,
    "long_offsets_past_nulls": """
        SELECT count(later) AS n, count(*) FILTER (payload < later) AS rise_count, sum(earlier * (id % 7)) AS ids,
               sum(sparse * (id % 7)) AS sparse_ids
        FROM (
            SELECT id, payload, lead(payload, 257 IGNORE NULLS) OVER w AS later,
                   lag(nullif(id % 1000, 3), 300 IGNORE NULLS) OVER w AS earlier,
                   lead(if(id % 2 = 0, id, NULL), 300, -1 IGNORE NULLS) OVER w AS sparse
            FROM events WINDOW w AS (ORDER BY ts)
        )
    """,
    "ntile": "SELECT n, sum(id) AS ids FROM (SELECT id, ntile(7) OVER (ORDER BY ts) AS n FROM events) GROUP BY n",
    "whole_partition_edges": """
        SELECT count(*) FILTER (payload BETWEEN a AND b) AS n, min(a) AS a, max(b) AS b, max(round(s)) AS s
        FROM (
            SELECT payload, first_value(payload) OVER w AS a, last_value(payload) OVER w AS b, stddev(id) OVER w AS s
            FROM events WINDOW w AS (ORDER BY ts ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
        )
    """,
    "large_result": "SELECT * FROM events",
}


@pytest.fixture(scope="module")
def events(create_module_directory):
    directory, table_directory = create_module_directory("cloud"), create_module_directory("events")
    with duckdb.connect(config={"threads": 2}) as connection:
        rows = connection.sql(EVENTS_SQL)
        rows.write_parquet(str(table_directory / "events.parquet"), compression="zstd", row_group_size=100_000)
    with start_cloud(directory, profile=write_profile(directory, memory_mb=MEMORY_MB), node_count=1) as cloud:
        yield load_dataset(cloud, {"events": table_directory})


@pytest.mark.parametrize("worker_count", [1, 2])
@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=[pytest.mark.slow] if name == "asof_join" else []) for name in QUERIES]
)
def test_data_beyond_worker_memory_gives_the_reference_answer(events, name, worker_count):
    initial_kill_count = events.cloud.get_status()["limit_kill_count"]
    # The default cases take seconds of CPU time, and their timeout leaves room for a loaded machine.
    timeout_seconds = 120 if name == "asof_join" else 600

    result = events.check_query(QUERIES[name], worker_count=worker_count, timeout_seconds=timeout_seconds)

    assert events.cloud.get_status()["limit_kill_count"] == initial_kill_count
    if name in ("sort", "large_result"):
        assert result.table.nbytes > MEMORY_MB * 2**20

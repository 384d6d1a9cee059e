"""Aggregates over equi-joins whose keys repeat in both inputs equal DuckDB's, and list no pairs."""

import pyarrow as pa
import pytest

ROW_COUNT = 6000
AGGREGATES = """count(*) AS pair_count, count(b.size) AS size_count, sum(a.size) AS left_total,
    sum(b.size) AS right_total, avg(b.size) AS mean, min(a.id) AS first_id, max(b.symbol) AS last_symbol,
    sum(b.large) AS large_total, count(*) FILTER (a.size > 2 AND b.size < 4) AS filtered_count"""
CONDITIONS = [
    "a.symbol = b.symbol AND date_trunc('minute', a.ts) = date_trunc('minute', b.ts)",
    "a.symbol = b.symbol",
    "a.size = b.size",
    "a.id // 1000 = b.id // 1000",
]


@pytest.fixture
def dataset(load_tables):
    def create_table(symbols):
        indices = range(ROW_COUNT)
        times = [None if index % 97 == 0 else index * 20_000 for index in indices]
        columns = {
            "id": indices,
            "symbol": [symbols[index % len(symbols)] for index in indices],
            "ts": pa.array(times, pa.timestamp("us")),
            "size": [None if index % 11 == 0 else index % 5 + len(symbols) - 3 for index in indices],
            "large": [2**63 - 1 - index for index in indices],
        }
        return pa.table(columns)

    return load_tables(file_count=4, a=create_table(["A", "B", None]), b=create_table(["B", "C", "B", None]))


def has_band_aggregate(dataset, sql):
    return "BandAggregateExec" in dataset.cloud.run_command("query", f"EXPLAIN {sql}").stdout


@pytest.mark.parametrize("condition", CONDITIONS)
@pytest.mark.parametrize("worker_count", [1, 6])
def test_aggregates_without_pairs_equal_reference(dataset, condition, worker_count):
    assert has_band_aggregate(dataset, f"SELECT count(*), sum(b.size) FROM a JOIN b ON {condition}")
    for keys, join_type in [("", "INNER"), ("a.symbol,", "LEFT"), ("b.size,", "INNER"), ("b.id,", "RIGHT")]:
        for aggregates in (AGGREGATES, "count(*) AS pair_count, sum(a.size) AS total"):
            sql = f"SELECT {keys} {aggregates} FROM a {join_type} JOIN b ON {condition} GROUP BY ALL"
            dataset.check_query(sql, worker_count=worker_count)


def test_aggregates_that_need_pairs_and_empty_inputs_equal_reference(dataset):
    for sql in [
        "SELECT count(DISTINCT b.id) AS n, sum(DISTINCT a.size) AS total FROM a JOIN b USING (size)",
        "SELECT sum(a.id * b.id) AS total FROM a JOIN b USING (size)",
        "SELECT count(*) AS n FROM a FULL JOIN b USING (size)",
        "SELECT count(*) AS n FROM a JOIN b ON a.size IS NOT DISTINCT FROM b.size",
        "SELECT count(*) AS n, sum(b.id) AS total FROM a JOIN b ON a.size = b.size AND b.id % 2 = 2",
        "SELECT count(*) AS n, sum(b.id) AS total FROM a LEFT JOIN b ON a.size = b.size AND b.id % 2 = 2",
        "SELECT count(*) AS n, sum(b.id) AS total FROM a LEFT JOIN b USING (size) WHERE a.id % 2 = 2",
        # The sum overflows only in the rows of `b` that have no match.
        "SELECT sum(b.size + 9223372036854775803) AS total FROM a JOIN b USING (size)",
    ]:
        dataset.check_query(sql, worker_count=3)


@pytest.mark.parametrize("condition", ["a.id = b.id", "a.id = b.id AND a.size // 4 = b.size // 4"])
def test_join_on_a_unique_key_stays_a_hash_join(dataset, condition):
    assert not has_band_aggregate(dataset, f"SELECT sum(b.size) FROM a JOIN b ON {condition}")


def test_time_bucket_join_lists_no_pairs_if_statistics_hide_a_frequent_symbol(load_tables):
    symbols = [f"S{index // 10 % 100}" if index % 10 == 0 else "TOP" for index in range(50_000)]
    times = pa.array([index * 2000 for index in range(50_000)], pa.timestamp("us"))
    quotes = pa.table({"symbol": symbols, "ts": times, "size": range(50_000)})
    dataset = load_tables(quotes=quotes, trades=quotes.take(list(range(0, 50_000, 2))))
    sql = """SELECT count(*) AS pair_count, sum(q.size) AS total FROM trades t JOIN quotes q
        ON t.symbol = q.symbol AND date_trunc('second', t.ts) = date_trunc('second', q.ts)"""
    assert has_band_aggregate(dataset, sql)
    dataset.check_query(sql, worker_count=4)


def test_self_join_on_a_time_bucket_lists_no_pairs_if_statistics_hide_a_frequent_symbol(load_tables):
    symbols = ["TOP" if index % 5 < 2 else f"S{index % 500}" for index in range(100_000)]
    times = pa.array([index * 2000 for index in range(100_000)], pa.timestamp("us"))
    dataset = load_tables(quotes=pa.table({"symbol": symbols, "ts": times}))
    condition = "a.symbol = b.symbol AND date_trunc('second', a.ts) = date_trunc('second', b.ts)"
    sql = f"SELECT count(*) AS n FROM quotes a JOIN quotes b ON {condition}"
    assert has_band_aggregate(dataset, sql)
    dataset.check_query(sql, worker_count=4)


def test_string_aggregate_of_the_smaller_input_lists_no_pairs(dataset):
    sql = """SELECT a.id, count(*) AS n, max(b.symbol) AS symbol FROM a JOIN (FROM b WHERE id < 4000) b
        ON date_trunc('hour', a.ts) = date_trunc('hour', b.ts) GROUP BY 1"""
    assert has_band_aggregate(dataset, sql)
    dataset.check_query(sql, worker_count=3)


def test_join_on_a_bucket_of_times_without_statistics_lists_no_pairs(cloud):
    rows = """(SELECT strptime('2024-01-02 0' || i % 2, '%Y-%m-%d %H') AS ts FROM range(300000) r(i)
        UNION ALL SELECT NULL FROM range(3))"""
    sql = f"SELECT count(*) FROM {rows} a JOIN {rows} b ON date_trunc('hour', a.ts) = date_trunc('hour', b.ts)"
    assert "BandAggregateExec" in cloud.run_command("query", f"EXPLAIN {sql}").stdout
    assert cloud.run_query(sql).table[0][0].as_py() == 2 * 150_000**2


def test_aggregate_of_a_join_on_a_time_bucket_finishes(cloud):
    rows = "(SELECT i // 300000 AS bucket, i % 2 AS size FROM range(600000) r(i))"
    sql = f"SELECT sum(b.size) AS total FROM {rows} a JOIN {rows} b USING (bucket)"
    assert "BandAggregateExec" in cloud.run_command("query", f"EXPLAIN {sql}").stdout
    result = cloud.run_query(sql, worker_count=1)
    assert result.table.to_pylist() == [{"total": 300_000**2}]
    assert result.statistics["usage"]["cpu_seconds"] < 3


def test_aggregate_of_a_join_with_two_rows_for_each_key_keeps_its_hash_join(cloud):
    rows = "(SELECT i // 2 AS k, i FROM range(12000000) r(i))"
    sql = f"EXPLAIN SELECT count(*), max(b.i) FROM {rows} a JOIN {rows} b ON a.k = b.k"
    assert "BandAggregateExec" not in cloud.run_command("query", sql).stdout

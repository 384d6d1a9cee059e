"""ASOF chains, band joins and band aggregates whose inputs or states exceed a 256 MB worker's memory."""

import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile


@pytest.fixture(scope="module")
def small_cloud(create_module_directory):
    directory = create_module_directory("cloud")
    profile = write_profile(directory, memory_mb=256)
    with start_cloud(directory / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        yield cloud


def fetch_row(cloud, sql):
    return [column[0].as_py() for column in cloud.run_query(sql, worker_count=1).table.columns]


def test_chain_of_asof_joins_finishes_with_any_size_of_the_right_inputs(small_cloud):
    """Two indexes must not nearly fill the pool together, so the test tries several sizes."""
    quotes = "SELECT i AS ts, i % 50 AS k FROM range(150000) r(i)"
    trades = "SELECT i AS ts, i % 50 AS k, repeat('x', 400) || i % 3 AS note FROM range(100000) r(i)"
    small_cloud.run_command("query", f"CREATE TABLE quotes AS {quotes}")
    small_cloud.run_command("query", f"CREATE TABLE trades AS {trades}")
    for row_count in range(55_000, 80_000, 2_500):
        joins = " ".join(
            f"ASOF JOIN (FROM trades WHERE ts < {row_count + index}) {name} ON q.k = {name}.k AND q.ts >= {name}.ts"
            for index, name in enumerate("abc")
        )
        sql = f"SELECT count(*) FILTER (a.note <> '' AND b.note <> '' AND c.note <> '') FROM quotes q {joins}"
        assert fetch_row(small_cloud, sql) == [150_000]


@pytest.mark.parametrize("call", ["last(q.note ORDER BY q.ts)", "max(q.note)"])
def test_band_aggregate_of_long_strings_pads_each_unmatched_row_once(small_cloud, call):
    """Of every ten trades, seven have the quotes of their own time and of the two before it, as far as those exist."""
    quotes = "(SELECT i AS ts, 1000000 + i || repeat('x', 4000) AS note FROM range(200000) r(i) WHERE i % 10 < 5)"
    sql = f"""SELECT count(*) FILTER (left(note, 7)::INT = 1000000 + least(ts, ts // 10 * 10 + 4)),
               count(note), sum(n)::BIGINT
        FROM (SELECT t.ts, {call} AS note, count(*) AS n
              FROM range(200000) t(ts) LEFT JOIN {quotes} q ON q.ts BETWEEN t.ts - 2 AND t.ts GROUP BY t.ts)"""
    assert fetch_row(small_cloud, sql) == [140_000, 140_000, 300_000 + 60_000]


def test_band_aggregate_of_a_dictionary_of_long_strings_finishes(small_cloud):
    notes = "SELECT i AS ts, repeat('x', 2000) || i % 3 AS note FROM range(300000) r(i)"
    small_cloud.run_command("query", f"CREATE TABLE notes AS {notes}")
    sql = """SELECT count(*) FILTER (right(note, 1)::INT = (299990 + k) % 3) FROM (
        SELECT t.ts % 10 AS k, last(q.note ORDER BY q.ts) AS note
        FROM range(300000) t(ts) JOIN notes q ON q.ts BETWEEN t.ts - 2 AND t.ts GROUP BY 1)"""
    assert fetch_row(small_cloud, sql) == [10]


def create_bucket_rows(row_count, bucket):
    """The planner takes `i` for a row number, and so expects thousands of rows in each bucket. Key 0 is NULL."""
    return f"""(SELECT i // 10000 AS i, nullif({bucket}, 0) AS k FROM (
        SELECT unnest([j * 10000]) AS i FROM range({row_count}) r(j)))"""


def test_aggregate_of_an_equi_join_with_more_keys_than_memory_takes_linear_time(small_cloud):
    rows = create_bucket_rows(12_000_000, "i // 20000")
    sql = f"SELECT count(*), count(b.i), max(b.i), min(b.i), avg(b.i) FROM {rows} a LEFT JOIN {rows} b ON a.k = b.k"
    assert "BandAggregateExec" in small_cloud.run_command("query", f"EXPLAIN {sql}").stdout
    # A further condition, which every pair satisfies, keeps the hash join.
    band, hashed = (small_cloud.run_query(text, worker_count=1) for text in [sql, f"{sql} AND a.i + b.i >= 0"])
    assert band.table == hashed.table and band.table[0][0].as_py() == 24_000_000 - 2
    assert band.statistics["usage"]["cpu_seconds"] < 4 * hashed.statistics["usage"]["cpu_seconds"]


@pytest.mark.parametrize("call", ["max(b.i)", "max(1000000000 + b.i || repeat('x', 30))[:10]::BIGINT - 1000000000"])
def test_aggregate_of_an_equi_join_with_a_key_beyond_memory_in_both_inputs_finishes(small_cloud, call):
    """Bucket 1 has 9 million rows, and each other one has one row."""
    rows = create_bucket_rows(10_000_000, "if(i < 90000000000, 10000, i) // 10000")
    sql = f"SELECT count(*), {call} FROM {rows} a JOIN {rows} b ON a.k = b.k"
    assert fetch_row(small_cloud, sql) == [9_000_000**2 + 1_000_000, 9_999_999]


def test_band_join_of_long_strings_finishes(small_cloud):
    note = "repeat('x', 1000) || 1000000 + {}"
    intervals = f"SELECT i % 3 AS k, {note.format('i')} AS low, {note.format('i + 3')} AS high FROM range(60000) r(i)"
    small_cloud.run_command("query", f"CREATE TABLE intervals AS {intervals}")
    sql = f"""SELECT count(*) FROM (SELECT i % 3 AS k, {note.format("i")} AS note FROM range(60000) r(i)) p
        JOIN intervals v ON p.k = v.k AND p.note BETWEEN v.low AND v.high"""
    assert "BandJoinExec" in small_cloud.run_command("query", f"EXPLAIN {sql}").stdout
    assert fetch_row(small_cloud, sql) == [2 * 60_000 - 3]

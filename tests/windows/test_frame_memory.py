"""Frames that take a large share of a 256 MB worker's memory, over partitions beyond it."""

import duckdb
import pytest

from harness.cloud import start_cloud
from harness.dataset import load_dataset
from harness.launcher import write_profile

BOOK_SQL = "SELECT i AS id, (i % 100)::INT AS k, i * 2 AS ts, range(i, i + 200) AS levels FROM range(60000) r(i)"
LARGE_FRAMES = {
    "peers": ("sum(i) OVER (ORDER BY i // 70000)", 30, 210_000),
    "offset": ("lag(i, 900000) OVER (ORDER BY i)", 1, 2_100_000),
}
SORTED_FRAMES = {
    "list": """
        SELECT sum(y)::BIGINT AS y, sum(len(levels))::BIGINT AS n FROM (
            SELECT levels, sum(x) OVER (ORDER BY -id) AS y FROM (
                SELECT id, levels, sum(k) OVER (ORDER BY ts RANGE 30000 PRECEDING) AS x FROM book))
    """,
    "flat": """
        SELECT sum(y)::BIGINT AS y, sum(a + b + c + d + e)::BIGINT AS n FROM (
            SELECT *, lag(x) OVER (ORDER BY -i) AS y FROM (
                SELECT *, sum(a) OVER (ORDER BY i RANGE 100000 PRECEDING) AS x FROM (
                    SELECT i, i % 7 AS a, i % 11 AS b, i % 13 AS c, i % 17 AS d, i % 19 AS e FROM range(3000000) r(i))))
    """,
}


@pytest.fixture(scope="module")
def small_workers(create_module_directory):
    directory, table_directory = create_module_directory("cloud"), create_module_directory("book")
    duckdb.execute(f"COPY ({BOOK_SQL}) TO '{table_directory}/0.parquet' (ROW_GROUP_SIZE 10000, COMPRESSION zstd)")
    with start_cloud(directory, profile=write_profile(directory, memory_mb=256), node_count=1) as cloud:
        yield load_dataset(cloud, {"book": table_directory})


@pytest.mark.parametrize(("call", "repeat_count", "row_count"), LARGE_FRAMES.values(), ids=LARGE_FRAMES)
def test_large_frame_that_fits_is_evaluated(small_workers, call, repeat_count, row_count):
    rows = f"SELECT i, repeat(md5(i::VARCHAR), {repeat_count}) AS body FROM range({row_count}) r(i)"
    totals = "sum((2 * x)::BIGINT)::BIGINT AS x, sum(ascii(body))::BIGINT AS n"
    small_workers.check_query(f"SELECT {totals} FROM (SELECT body, {call} AS x FROM ({rows}))", worker_count=1)


@pytest.mark.parametrize(
    "window",
    [
        "ts RANGE 100000 PRECEDING",
        "ts DESC NULLS FIRST RANGE BETWEEN 9000 PRECEDING AND 20000 FOLLOWING",
        "ts RANGE BETWEEN 5000 FOLLOWING AND 30000 FOLLOWING",
        "i ROWS BETWEEN 50000 PRECEDING AND 20000 PRECEDING",
        "if(i < 600000, 100 * i, 60000000 + i) RANGE 700000 PRECEDING",
    ],
    ids=["preceding", "descending", "following", "rows", "frame_grows_beyond_a_part"],
)
def test_sliding_sums_over_a_partition_beyond_memory_equal_reference(small_workers, window):
    rows = """SELECT i, if(i % 5000 = 0, NULL, i // 3) AS ts, nullif(i % 1009, 7)::INT AS size,
                     (i % 997)::DECIMAL(12, 4) AS price FROM range(1500000) r(i)"""
    frames = f"""SELECT i, sum(price * size) OVER w AS value, count(size) OVER w AS trade_count,
                        max(i * 7919 % 1000003) FILTER (size > 9) OVER w AS maximum
                 FROM ({rows}) WINDOW w AS (ORDER BY {window})"""
    totals = "count(*) AS row_count, sum(value) AS value, sum(trade_count) AS trade_count, sum(maximum) AS maximum"
    small_workers.check_query(f"SELECT i // 10000 AS block, {totals} FROM ({frames}) GROUP BY ALL", worker_count=1)


def test_floating_point_sum_over_millions_of_rows_is_evaluated(small_workers):
    rows = "SELECT sum(i::DOUBLE) OVER (ORDER BY i RANGE 2200000 PRECEDING) AS x FROM range(3000000) r(i)"
    result = small_workers.cloud.run_query(f"SELECT max(x) FROM ({rows})", worker_count=1)
    assert result.table[0][0].as_py() == sum(range(799_999, 3_000_000))


@pytest.mark.parametrize("sql", SORTED_FRAMES.values(), ids=SORTED_FRAMES)
def test_sort_above_a_long_frame_fits_in_memory(small_workers, sql):
    small_workers.check_query(sql, worker_count=1)

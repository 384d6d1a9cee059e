"""Windows whose order has so many peers that several tasks must share them."""

import duckdb
import pytest

from harness.dataset import load_dataset

ROW_COUNT = 200_000
TICKS = f"""SELECT i AS id, if(i % 10 < 8, 0, nullif(i % 7, 1)) AS k,
    CASE WHEN hash(i) % 4 > 0 THEN 100 WHEN i % 5 > 1 THEN hash(-i) % 300 END::INT AS size
    FROM range({ROW_COUNT}) r(i)"""
CALL_LISTS = [
    ["percent_rank()"],
    ["rank()", "dense_rank()", "cume_dist()", "count(*) FILTER (id % 3 = 0)"],
]
WINDOWS = ["ORDER BY size", "PARTITION BY k ORDER BY size DESC NULLS FIRST", "ORDER BY k, size * -0.5::DOUBLE"]


@pytest.fixture(scope="module")
def sizes(cloud, tmp_path_factory):
    directory = tmp_path_factory.mktemp("ticks")
    duckdb.execute(f"COPY ({TICKS}) TO '{directory}/0.parquet' (ROW_GROUP_SIZE 4096)")
    return load_dataset(cloud, {"ticks": directory})


def assert_rows_are_shared(result):
    stages = [stage for stage in result.statistics["stages"] if "window" in stage["label"]]
    assert stages
    for stage in stages:
        assert stage["max_task_output_row_count"] < ROW_COUNT / 2


@pytest.mark.parametrize("window", WINDOWS)
@pytest.mark.parametrize("calls", CALL_LISTS, ids=["one", "several"])
def test_rows_that_tie_in_a_rank_are_shared_by_tasks(sizes, calls, window):
    items = ", ".join(f"{call} OVER w AS c{index}" for index, call in enumerate(calls))
    assert_rows_are_shared(sizes.check_query(f"SELECT id, {items} FROM ticks WINDOW w AS ({window})", worker_count=8))


@pytest.mark.parametrize("window", WINDOWS)
def test_rows_that_tie_are_numbered_in_row_order_by_several_tasks(sizes, window):
    sql = """SELECT id, row_number() OVER w AS number, ntile(10) OVER w AS decile, (sum(id) OVER w)::BIGINT AS total
        FROM ticks WINDOW w AS ({} ROWS UNBOUNDED PRECEDING) ORDER BY id"""
    result = sizes.cloud.run_query(sql.format(window), worker_count=8)
    assert result.table.to_pydict() == sizes.reference.run_query(sql.format(f"{window}, id")).to_pydict()
    assert_rows_are_shared(result)


@pytest.mark.parametrize("order", ["size, id DESC", "k, size, id", "size DESC, id"])
def test_later_sort_orders_the_rows_that_tie(sizes, order):
    sql = f"SELECT id, k, size, percent_rank() OVER (ORDER BY size) AS share FROM ticks ORDER BY {order}"
    sizes.check_query(sql, worker_count=8)

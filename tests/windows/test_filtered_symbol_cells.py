"""A filter that fixes the symbol leaves only the time to divide a window's rows by."""

import duckdb
import pytest
from pyarrow import parquet

from harness.dataset import load_dataset

DAY_COUNT = 36
# Each day is one row group, whose bounds suggest that NAAA is as rare as the other symbols.
DAY_SQL = """
    WITH letters AS (
        SELECT i, [(i + 97 * {day}) // 4000, i + {day}, i // 26] AS indices FROM range(100000) r(i))
    SELECT DATE '2026-01-05' + {day} AS date,
           if(i % 10 = 0, 'NAA', array_to_string([chr(65 + n::INT % 26) FOR n IN indices], '')) || 'A' AS symbol,
           (date + to_milliseconds(100 * i))::TIMESTAMP_NS AS ts,
           (i % 997)::DECIMAL(12, 4) AS price, (i % 1009)::INT AS size
    FROM letters ORDER BY symbol, ts
"""


@pytest.fixture(scope="module")
def trades(cloud, tmp_path_factory):
    directory = tmp_path_factory.mktemp("trades")
    sorting_columns = [parquet.SortingColumn(1), parquet.SortingColumn(2)]
    for day in range(DAY_COUNT):
        rows = duckdb.sql(DAY_SQL.format(day=day)).to_arrow_table()
        path = directory / f"{day:02}.parquet"
        parquet.write_table(rows, path, write_page_index=True, sorting_columns=sorting_columns)
    return load_dataset(cloud, {"trades": directory})


def test_long_frame_of_one_symbol_runs_in_several_tasks(trades):
    sql = """SELECT date, symbol, count(*) FILTER (price * volume > value) AS above_count FROM (
        SELECT *, sum(price * size) OVER w AS value, sum(size) OVER w AS volume FROM trades WHERE symbol = 'NAAA'
        WINDOW w AS (PARTITION BY symbol ORDER BY epoch_ns(ts) RANGE 432000000000000 PRECEDING)) GROUP BY ALL"""
    stages = trades.check_query(sql, worker_count=9).statistics["stages"]
    stage = next(stage for stage in stages if "window" in stage["label"])
    assert 2 * stage["max_task_output_row_count"] < stage["output_row_count"], stages

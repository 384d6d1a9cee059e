"""A partition that is much longer than a batch and than its frames is evaluated in parts."""

import duckdb
import pytest
from pyarrow import parquet

from harness.dataset import load_dataset

# Symbol 0 has 60,000 rows. Times come in runs of three peers, and with pauses that are longer than a frame.
QUOTES_SQL = """
    SELECT i AS id, if(i % 4 = 0, 1 + i % 7, 0) AS symbol, if(i % 9973 = 0, NULL, i // 3 + 500 * (i // 7000)) AS time,
           if(i % 11 = 0, NULL, hash(i) % 50)::DECIMAL(12, 4) AS bid, 'V' || hash(i, 1) % 9 AS venue,
           (hash(i, 2) % 1000)::BIGINT * 100000 + i AS priority
    FROM range(80000) r(i) ORDER BY {ordering}
"""
CALLS = (
    "max(bid)",
    "sum(bid)",
    "min(venue)",
    "median(bid::DOUBLE)",
    "count(DISTINCT venue)",
    "arg_max(bid, priority)",
    "arg_min_null(bid, priority) FILTER (venue < 'V5')",
)


@pytest.fixture(scope="module", params=["symbol, time", "venue, time"])
def quotes(cloud, tmp_path_factory, request):
    directory = tmp_path_factory.mktemp("quotes")
    rows = duckdb.sql(QUOTES_SQL.format(ordering=f"{request.param}, id")).to_arrow_table()
    parquet.write_table(rows, directory / "0.parquet", row_group_size=10_000)
    return load_dataset(cloud, {"quotes": directory})


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize(
    "window",
    [
        "ORDER BY time RANGE 60 PRECEDING",
        "ORDER BY time DESC RANGE BETWEEN 5 PRECEDING AND 70 FOLLOWING",
        "ORDER BY time NULLS FIRST RANGE BETWEEN 30 PRECEDING AND 2 PRECEDING",
        "ORDER BY time RANGE BETWEEN 9 PRECEDING AND 9 FOLLOWING EXCLUDE GROUP",
        "ORDER BY time",
    ],
)
def test_frames_of_a_long_partition_equal_the_reference(quotes, window, worker_count):
    calls = CALLS if "RANGE" in window else CALLS[:2]
    items = ", ".join(f"{call} OVER w AS result_{index}" for index, call in enumerate(calls))
    sql = f"SELECT id, {items} FROM quotes WINDOW w AS (PARTITION BY symbol {window})"
    quotes.check_query(sql, worker_count=worker_count)

"""The plans of `table optimize`, and the hint to run it."""

import io
import math

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import parquet

from tests.support.optimized_tables import Table

OPTIMIZE_TICKS = ("--partition-by", "day", "--sort-by", "symbol,ts")
FILE_ROW_COUNT = 1_000_000


def put_ticks(table, name, ids, symbols, times):
    rows, body = pa.table({"id": ids, "symbol": symbols, "ts": pa.array(times, pa.timestamp("us"))}), io.BytesIO()
    parquet.write_table(rows, body, row_group_size=FILE_ROW_COUNT // 10, compression="zstd")
    table.client.put_object(Bucket=table.cloud.bucket, Key=f"{table.prefix}/{name}", Body=body.getvalue())


@pytest.mark.parametrize("has_late_rows", [False, True])
def test_sorted_files_are_not_exchanged(cloud, has_late_rows):
    """Pairs of rows tie. A late row is in the wrong position of its row group."""
    table = Table(cloud)
    for file_index in range(4):
        ids = np.arange(FILE_ROW_COUNT) + file_index * FILE_ROW_COUNT
        times = ids % 30_000 // 2 - 500 * (has_late_rows & (ids % 1000 == 999))
        put_ticks(table, f"day=1/{file_index}.parquet", ids, ids // 30_000, times)
    table.add_files()
    select_rows = "SELECT sum(hash(id, position)) FROM (SELECT id, row_number() OVER (ORDER BY {}) AS position FROM t)"
    expected = table.run_sql(select_rows.format("symbol, ts, id"))
    assert "4 workers, " in (summary := table.optimize_files(*OPTIMIZE_TICKS, "--workers", "4").stderr)
    assert " 0 B exchanged" in summary
    assert table.run_sql(select_rows.format("rowid")) == expected


@pytest.mark.parametrize("other_day", [None, math.nan, 2.0])
def test_partitions_that_share_a_file_are_separated(cloud, other_day):
    table = Table(cloud)
    table.put_file("a.parquet", day=[1.0, other_day, 1.0, other_day], id=[3, 2, 1, 0])
    table.add_files()
    table.optimize_files()
    assert table.run_sql("SELECT id FROM t ORDER BY rowid") == ["1", "3", "0", "2"]
    assert table.run_sql("SELECT count(DISTINCT filename) FROM t") == ["2"]


def test_selective_query_of_a_large_unsorted_table_gets_a_hint(cloud):
    table, ids = Table(cloud), np.arange(FILE_ROW_COUNT)
    symbols = pa.array(ids % 1000).cast(pa.string())
    for day in range(50):
        put_ticks(table, f"day={day}/a.parquet", ids % 2, symbols, ids // 1000)
    table.add_files()

    def get_messages(condition, *arguments, source="t"):
        sql = f"SELECT max(ts) FROM {source} WHERE {condition}"
        return table.cloud.run_command("query", sql, *arguments).stderr

    command = "`coldq table optimize t --partition-by day --sort-by symbol,ts`"
    assert command in get_messages("symbol = '7'")
    assert command in get_messages("symbol IN ('7', '9')", "--dry-run")
    many_symbols = tuple(map(str, range(500)))
    for condition in ["symbol <> '7'", "id = 1", "symbol = '7' AND day = 1", f"symbol IN {many_symbols}"]:
        assert "hint" not in get_messages(condition, "--dry-run"), condition
    assert "hint" not in get_messages("symbol = '7'", "--dry-run", source=f"'{table.url}'")

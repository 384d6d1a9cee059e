"""A later ASOF join's shifted time must not overflow in a row that an earlier join or a filter drops."""

import duckdb
import pyarrow as pa
import pytest

from harness.dataset import load_dataset
from tests.support.parquet_files import add_files, read_values

SQL = """SELECT count(*) AS n, sum(b.time)::BIGINT AS total FROM (
    SELECT t.* FROM trades t ASOF JOIN quotes a ON t.symbol = a.symbol AND {first_condition}
) x ASOF JOIN quotes b ON x.symbol = b.symbol AND x.time + 5 {comparison} b.time"""
TABLES = {
    "quotes": "SELECT 'S' || i // 1000 AS symbol, i % 1000 * 10 AS time FROM range(40000) r(i)",
    "trades": """SELECT 'S' || i // 100 AS symbol, if(i % 500 = 7, {extreme_time}, i % 100 * 97) AS time
        FROM range(4000) r(i)""",
}


@pytest.mark.parametrize("extreme_time", [2**63 - 1, 2**63 - 3])
def test_shifted_time_of_a_dropped_row_does_not_overflow(cloud, tmp_path, extreme_time):
    for name, definition in TABLES.items():
        (tmp_path / name).mkdir()
        rows = definition.format(extreme_time=extreme_time)
        duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/{name}/0.parquet' (ROW_GROUP_SIZE 2048)")
    dataset = load_dataset(cloud, {name: tmp_path / name for name in TABLES})
    # Joins in one direction are fused, and the others are chained.
    for first_condition in ["t.time > a.time WHERE t.time < a.time + 1000", "t.time < a.time"]:
        for comparison in "<>":
            dataset.check_query(SQL.format(first_condition=first_condition, comparison=comparison), worker_count=7)


def test_shifted_timestamp_of_a_dropped_row_of_a_union_does_not_overflow(cloud, tmp_path):
    times = pa.array([0, 10**10, 2**63 - 10**9], pa.timestamp("ns"))
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"ts": times, "id": [0, 1, 2]}})
    sql = """SELECT count(*) FROM (FROM t WHERE id % 2 = 0 UNION ALL FROM t WHERE id % 2 = 1) u
        ASOF JOIN (FROM t WHERE id = 1) a ON u.ts < a.ts
        ASOF JOIN (FROM t WHERE id = 1) b ON u.ts + INTERVAL 5 SECOND < b.ts"""
    assert read_values(cloud, sql) == [1]

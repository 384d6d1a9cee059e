"""A chain of ASOF joins computes a later join's time before the filter between the joins."""

import duckdb
import pytest

from harness.process import CommandError

SQL = """SELECT count(*), sum(b.time) FROM (
    SELECT t.* FROM trades t ASOF JOIN quotes a ON t.symbol = a.symbol AND t.time > a.time WHERE t.time < a.time + 1000
) x ASOF JOIN quotes b ON x.symbol = b.symbol AND x.time + 5 < b.time"""
TABLES = {
    "quotes": "SELECT 'S' || i // 1000 AS symbol, i % 1000 * 10 AS time FROM range(40000) r(i)",
    "trades": """SELECT 'S' || i // 100 AS symbol, if(i % 500 = 7, 9223372036854775807, i % 100 * 97) AS time
        FROM range(4000) r(i)""",
}


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the chain applies its filters last")
def test_shifted_time_of_a_filtered_row_does_not_overflow(cloud, tmp_path):
    cloud, connection = cloud.with_catalog("asof-chain-overflow"), duckdb.connect()
    for name, definition in TABLES.items():
        (tmp_path / name).mkdir()
        connection.sql(f"CREATE TABLE {name} AS {definition}")
        connection.sql(f"COPY {name} TO '{tmp_path}/{name}/0.parquet' (ROW_GROUP_SIZE 2048)")
        cloud.add_tables({name: cloud.upload_directory(tmp_path / name, f"asof-chain-tables/{name}")})
    table = cloud.run_query(SQL, worker_count=7).table
    assert [tuple(values[0].as_py() for values in table.columns)] == connection.sql(SQL).fetchall()

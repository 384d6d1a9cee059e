"""A temporary table, a written table and an export have the row order of their query."""

import uuid

import duckdb
import pytest

from harness.dataset import write_tables

TICKS_SQL = "SELECT i AS id, 'S' || i % 5 AS symbol, hash(i) % 100000 AS price FROM range(200000) r(i)"
QUERIES = [
    "FROM {0} WHERE price > 10",
    "SELECT unnest([id, 2 * id, 0]) AS id FROM {0}",
    "FROM range(300000, 0, -1) r(id)",
    "FROM {0} UNION ALL SELECT id + 200000, symbol, price FROM {0} WHERE id < 100",
    "SELECT a.* FROM {0} a ASOF LEFT JOIN {0} b ON a.symbol = b.symbol AND a.price > b.price",
    "SELECT id, symbol, max(price) OVER (PARTITION BY price % 100) AS price FROM {0}",
    "SELECT id, symbol, min(price) AS price FROM {0} GROUP BY ALL",
]
CHECKSUM_SQL = "SELECT count(*), sum(position * id) FROM (SELECT id, row_number() OVER () AS position FROM {})"


@pytest.fixture(scope="module")
def ticks(cloud, tmp_path_factory):
    """The quoted pattern of the files."""
    tables = {"ticks": duckdb.cursor().sql(TICKS_SQL).to_arrow_table()}
    directory = write_tables(tmp_path_factory.mktemp("tables"), tables, file_count=4)["ticks"]
    return f"'{cloud.upload_directory(directory, f'data/{uuid.uuid4().hex}')}*.parquet'"


@pytest.mark.parametrize("query", QUERIES, ids=["scan", "unnest", "series", "union", "asof_join", "window", "groups"])
def test_stored_rows_have_the_order_of_their_query(coldq, cloud, ticks, query):
    prefix, query = f"s3://{cloud.bucket}/{uuid.uuid4().hex}", query.format(ticks)
    connection = coldq.connect(f"{prefix}/catalog", env_file=cloud.directory / "env", workers=5)
    expected = connection.sql(CHECKSUM_SQL.format(f"({query})")).to_rows()

    connection.sql(f"CREATE TEMP TABLE saved AS {query}")
    connection.sql(f"CREATE TABLE created AS {query}")
    connection.sql("CREATE TABLE inserted AS FROM created LIMIT 0")
    connection.sql(f"INSERT INTO inserted {query}")
    connection.sql(f"COPY ({query}) TO '{prefix}/export'")

    names = ["saved", "created", "inserted", f"'{prefix}/export/*.parquet'"]
    assert [connection.sql(CHECKSUM_SQL.format(name)).to_rows() for name in names] == [expected] * len(names)


def test_stored_scan_needs_no_exchange(cloud, ticks):
    sql = f"COPY (FROM {ticks} WHERE price > 10) TO 's3://{cloud.bucket}/{uuid.uuid4().hex}'"
    estimate = cloud.run_command("query", "--dry-run", "--workers", "5", sql).stdout
    assert "to scan" in estimate
    assert "to exchange" not in estimate

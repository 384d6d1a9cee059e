"""Writes whose implicit sort is planned in one task and exceeds its disk."""

import uuid

import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile

ROW_COUNT = 1_800_000
DRAWS = ", ".join(f"random() AS x{index}" for index in range(9))
# The planner measures a sort from 5 million unnested rows on, and these series have fewer.
QUERY = f"SELECT 600 * i + j AS id, {DRAWS} FROM range({ROW_COUNT // 600}) a(i), range(600) b(j)"
CHECK_SQL = "SELECT count(*), count(*) FILTER (id <> rowid) FROM {}"


@pytest.fixture
def small_cloud(tmp_path):
    """Each write stores hundreds of megabytes, which pytest deletes with `tmp_path`."""
    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=64)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        yield cloud


@pytest.mark.parametrize(
    ("statement", "source"),
    [
        ("CREATE TABLE {name} AS {query}", "{name}"),
        ("CREATE TABLE {name} AS {query} LIMIT 0; INSERT INTO {name} {query}", "{name}"),
        ("COPY ({query}) TO '{url}'", "'{url}/*.parquet'"),
    ],
    ids=["create", "insert", "copy"],
)
def test_underestimated_write_keeps_its_order(small_cloud, statement, source):
    name = f"table_{uuid.uuid4().hex}"
    values = {"name": name, "query": QUERY, "url": f"s3://{small_cloud.bucket}/{name}"}
    process = small_cloud.run_command("query", "--timeout", "300s", statement.format(**values))
    assert "warning" not in process.stdout + process.stderr
    table = small_cloud.run_query(CHECK_SQL.format(source.format(**values))).table
    assert [column[0].as_py() for column in table.columns] == [ROW_COUNT, 0]


@pytest.mark.parametrize(("row_count", "has_exchange"), [(10, False), (5000, True)])
def test_estimate_counts_series_below_a_random_column(small_cloud, row_count, has_exchange):
    sql = f"CREATE TABLE estimated AS SELECT i, j, random() FROM range({row_count}) a(i), range(5000) b(j)"
    assert ("to exchange" in small_cloud.run_command("query", "--dry-run", sql).stdout) == has_exchange

"""Known issues: statements that take far more time or memory than they need. Each ends with an explicit error."""

import subprocess

import duckdb
import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.cloud import start_cloud
from harness.dataset import upload_tables
from harness.launcher import write_profile
from harness.process import CommandError, build_environment

NUMBERS = "(SELECT i, i % 3 AS k FROM range(2000000) r(i))"
LISTS = "(SELECT list(i) AS a, list(i + 450000) AS b FROM range(500000) r(i))"
# Each takes under a second in linear time, and minutes in quadratic time.
QUADRATIC_STATEMENTS = {
    "exists_with_a_second_condition": (
        f"SELECT count(*) FROM {NUMBERS} t WHERE EXISTS (FROM {NUMBERS} q WHERE q.k = t.k AND q.i % 4 <> t.i % 4)",
        2_000_000,
    ),
    "join_on_equality_and_not_distinct": (
        f"SELECT count(*) FROM {NUMBERS} x JOIN {NUMBERS} y ON x.k = y.k AND x.i IS NOT DISTINCT FROM y.i",
        2_000_000,
    ),
    "asof_condition_on_both_times": (
        f"SELECT count(*) FROM {NUMBERS} x ASOF JOIN {NUMBERS} y ON x.k = y.k AND x.i > y.i AND (x.i + y.i) % 2 = 1",
        1_999_997,
    ),
    "list_variable_in_a_filter": (
        "SET VARIABLE names = (SELECT list('S' || i) FROM range(30000) r(i)); "
        f"SELECT count(*) FROM {NUMBERS} WHERE 'S' || i IN getvariable('names')",
        30_000,
    ),
    "flatten": ("SELECT len(flatten([[i, i] FOR i IN range(n)])) FROM range(400000, 400001) r(n)", 800_000),
    "list_intersect": (f"SELECT len(list_intersect(a, b)) FROM {LISTS}", 50_000),
    "list_dot_product": (f"SELECT sign(list_dot_product(a, b)) FROM {LISTS}", 1),
}
EVENTS = """(SELECT i AS id, i * 7919 % 4000000 AS ts, md5(i::VARCHAR) || md5((-i)::VARCHAR) AS payload
             FROM range(4000000) r(i))"""
WIDE_ROWS = "(SELECT i AS id, i % 100 AS k, i AS ts, repeat('x', 1000) || i % 10 AS body FROM range(200000) r(i))"
STATEMENTS_BEYOND_MEMORY = {
    "list_of_a_large_group": (f"SELECT len(list(payload)) FROM {EVENTS}", 4_000_000),
    "frame_to_unbounded_following": (
        f"SELECT count(x) FROM (SELECT max(payload) OVER w AS x FROM {EVENTS} "
        "WINDOW w AS (ORDER BY ts ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING))",
        4_000_000,
    ),
    "long_lead_past_nulls": (
        f"SELECT count(x) FROM (SELECT lead(payload, 257 IGNORE NULLS) OVER (ORDER BY ts) AS x FROM {EVENTS})",
        3_999_743,
    ),
    "asof_join_on_one_key": (
        f"SELECT count(*) FILTER (a.payload <> b.payload) FROM {EVENTS} a ASOF JOIN {EVENTS} b ON a.ts > b.ts",
        3_999_999,
    ),
    "chain_of_asof_joins": (
        f"SELECT sum(strlen(a.body || b.body || c.body || d.body)) FROM {WIDE_ROWS} a "
        + " ".join(f"ASOF JOIN {WIDE_ROWS} {name} USING (k, ts)" for name in "bcd"),
        200_000 * 4004,
    ),
}


def mark_issue(reason, strict=True):
    return pytest.mark.xfail(strict=strict, raises=CommandError, reason=reason)


@pytest.fixture(scope="module")
def small_cloud(tmp_path_factory):
    """Its workers have 256 MB of memory."""
    directory = tmp_path_factory.mktemp("cloud")
    with start_cloud(directory, profile=write_profile(directory, memory_mb=256), node_count=1) as cloud:
        yield cloud


def fetch_value(cloud, sql, timeout_seconds):
    return cloud.run_query(sql, worker_count=1, timeout_seconds=timeout_seconds).table[0][0].as_py()


@mark_issue("quadratic time or memory")
@pytest.mark.parametrize("name", QUADRATIC_STATEMENTS)
def test_small_statement_finishes(small_cloud, name):
    sql, expected = QUADRATIC_STATEMENTS[name]
    assert fetch_value(small_cloud, sql, 5) == expected


@mark_issue("the operator does not spill, or takes quadratic time once it does")
@pytest.mark.parametrize("name", STATEMENTS_BEYOND_MEMORY)
def test_statement_beyond_memory_finishes(small_cloud, name):
    sql, expected = STATEMENTS_BEYOND_MEMORY[name]
    assert fetch_value(small_cloud, sql, 15) == expected


@mark_issue("a scan's batches have 8,192 rows, whatever their bytes")
def test_long_values_are_scanned(small_cloud, tmp_path):
    (tmp_path / "snapshots").mkdir()
    chunks = [[f"{start + index:06}{'x' * 50_000}" for index in range(256)] for start in range(0, 8192, 256)]
    options = {"compression": "zstd", "write_page_index": True, "write_batch_size": 4, "use_dictionary": False}
    parquet.write_table(pa.table({"body": pa.chunked_array(chunks)}), tmp_path / "snapshots/0.parquet", 256, **options)
    cloud = upload_tables(small_cloud, {"snapshots": tmp_path / "snapshots"})[0]
    assert fetch_value(cloud, "SELECT max(strlen(body)) FROM snapshots", 15) == 50_006


@mark_issue("a large row group without a page index is read whole if it has a nested column")
def test_nested_column_beside_large_flat_ones_is_scanned(small_cloud, tmp_path):
    (tmp_path / "book").mkdir()
    values = pa.array(range(3_500_000), pa.int64())
    columns = {f"value_{index}": values for index in range(9)}
    table = pa.table(
        {**columns, "levels": pa.ListArray.from_arrays(pa.array(range(len(values) + 1), pa.int32()), values)}
    )
    parquet.write_table(table, tmp_path / "book/0.parquet", len(values), compression="none", use_dictionary=False)
    cloud = upload_tables(small_cloud, {"book": tmp_path / "book"})[0]
    sql = f"SELECT count(*) FILTER (least({', '.join(columns)}, levels[1]) >= 0) FROM book"
    assert fetch_value(cloud, sql, 15) == len(values)


@mark_issue("a stolen task shares the memory pool of the task that waits for it", strict=False)
def test_one_worker_runs_an_asof_join_below_a_large_aggregate(tmp_path):
    directories = {name: tmp_path / name for name in ("trades", "quotes")}
    for step, directory in zip((7, 1), directories.values(), strict=True):
        directory.mkdir()
        rows = f"SELECT i AS id, (i * {step} % 100)::INT AS k, make_timestamp(i * 5000) AS ts FROM range(4000000) r(i)"
        options = "ROW_GROUP_SIZE 100000, COMPRESSION zstd, PARQUET_VERSION v2"
        duckdb.execute(f"COPY ({rows}) TO '{directory}/0.parquet' ({options})")
    sql = """SELECT count(*) FROM (
                 SELECT t.id, sum(q.id) AS ids, max(t.ts) AS ts, min(t.k) AS k
                 FROM trades t ASOF LEFT JOIN quotes q ON t.k = q.k AND t.ts >= q.ts GROUP BY t.id
             ) WHERE coalesce(ids, 0) + k >= 0 AND ts >= '1970-01-01'"""
    profile = write_profile(tmp_path, memory_mb=256, account_concurrency=1)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        result = upload_tables(cloud, directories)[0].run_query(sql, worker_count=4)
    assert result.table[0][0].as_py() == 4_000_000


@mark_issue("a sort whose input was underestimated stays in one task, and exceeds its disk")
def test_sort_of_an_unnest_is_divided(tmp_path):
    sql = """SELECT payload[1] FROM (
                 SELECT md5(i::VARCHAR) || md5((-i)::VARCHAR) AS payload
                 FROM (SELECT unnest(range(id * 4000, id * 4000 + 4000)) AS i FROM range(1000) r(id))
             ) ORDER BY payload"""
    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=100)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        assert len(cloud.run_query(sql, worker_count=8, timeout_seconds=20).table) == 4_000_000


@mark_issue("the rows of a frequent key are spilled by one task, and exceed its disk")
def test_join_on_a_frequent_key_is_divided(tmp_path):
    (tmp_path / "events").mkdir()
    duckdb.execute(f"COPY {EVENTS} TO '{tmp_path}/events/0.parquet' (ROW_GROUP_SIZE 100000)")
    sql = """SELECT count(*) FILTER (a.payload || b.payload > '')
             FROM (SELECT if(id % 10 = 0, id, 0) AS k, payload FROM events) a JOIN events b ON a.k = b.id"""
    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=100)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        result = upload_tables(cloud, {"events": tmp_path / "events"})[0].run_query(sql, worker_count=8)
    assert result.table[0][0].as_py() == 4_000_000


@pytest.mark.xfail(
    strict=True, raises=subprocess.CalledProcessError, reason="the planner's memory triples with each step"
)
def test_top_rows_above_a_chain_of_steps_are_planned(small_cloud):
    step = ", c{1} AS (SELECT CASE WHEN size > {0} THEN size - 1 ELSE size END AS size FROM c{0})"
    steps = "".join(step.format(index, index + 1) for index in range(16))
    sql = f"WITH c0 AS (FROM range(12) r(size)){steps} FROM c16 ORDER BY size LIMIT 1"
    command = ["prlimit", "--data=2000000000", "--core=0", small_cloud.binary_path, "query", "--timeout=10s", sql]
    assert subprocess.check_output(command, env=build_environment(small_cloud.variables), text=True) == "size\n0\n"

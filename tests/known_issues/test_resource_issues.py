"""Known issues: statements that take far more time or memory than they need. Each ends with an explicit error."""

import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile
from harness.process import CommandError

NUMBERS = "(SELECT i, i % 3 AS k FROM range(2000000) r(i))"
# Each takes under a second in linear time, and minutes in quadratic time.
LONG_FRAME = "ORDER BY i ROWS BETWEEN 1000000 PRECEDING AND CURRENT ROW"
QUADRATIC_STATEMENTS = {
    "asof_condition_on_unique_values": (
        f"SELECT count(*) FROM {NUMBERS} x ASOF JOIN (SELECT *, hash(i) AS v FROM {NUMBERS}) y "
        "ON x.k = y.k AND x.i >= y.i AND hash(x.i) <> y.v",
        1_999_997,
    ),
    "sliding_mad": (f"SELECT max(v)::INT FROM (SELECT mad(i) OVER ({LONG_FRAME}) AS v FROM {NUMBERS})", 250_000),
    "sliding_mode": (f"SELECT count(v) FROM (SELECT mode(i) OVER ({LONG_FRAME}) AS v FROM {NUMBERS})", 2_000_000),
    "distinct_count_with_exclude": (
        f"SELECT max(v) FROM (SELECT count(DISTINCT i) OVER ({LONG_FRAME} EXCLUDE CURRENT ROW) AS v FROM {NUMBERS})",
        1_000_000,
    ),
}
EVENTS = """(SELECT i AS id, i * 7919 % 4000000 AS ts, md5(i::VARCHAR) || md5((-i)::VARCHAR) AS payload
             FROM range(4000000) r(i))"""
STATEMENTS_BEYOND_MEMORY = {
    "list_of_a_large_group": (f"SELECT len(list(payload)) FROM {EVENTS}", 4_000_000),
    "asof_join_on_one_key": (
        f"SELECT count(*) FILTER (a.payload <> b.payload) FROM {EVENTS} a ASOF JOIN {EVENTS} b ON a.ts > b.ts",
        3_999_999,
    ),
}


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=CommandError, reason=reason)


@pytest.fixture(scope="module")
def small_cloud(create_module_directory):
    """Its workers have 256 MB of memory."""
    directory = create_module_directory("cloud")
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


@mark_issue("one task spills all rows of a key that is frequent in both inputs, and exceeds its disk")
def test_join_on_a_key_that_is_frequent_in_both_inputs_finishes(tmp_path):
    rows = """(SELECT if(i % 10 = 0, i // 20, 0) AS k, md5(i::VARCHAR) || md5((-i)::VARCHAR) AS payload
               FROM range(2000000) r(i))"""
    sql = f"SELECT count(*) FROM {rows} a WHERE EXISTS (FROM {rows} b WHERE b.k = a.k AND b.payload <> a.payload)"
    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=60)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        assert cloud.run_query(sql, worker_count=8, timeout_seconds=60).table[0][0].as_py() == 2_000_000


@mark_issue("a task spills both its inputs whole, and `--workers` allows too few tasks for their size")
def test_join_with_even_keys_on_too_few_workers_finishes(tmp_path):
    rows = "(SELECT i AS k, md5(i::VARCHAR) || md5((-i)::VARCHAR) AS payload FROM range(2000000) r(i))"
    sql = f"SELECT count(*) FILTER (a.payload = b.payload) FROM {rows} a JOIN {rows} b USING (k)"
    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=60)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        assert cloud.run_query(sql, worker_count=1, timeout_seconds=60).table[0][0].as_py() == 2_000_000

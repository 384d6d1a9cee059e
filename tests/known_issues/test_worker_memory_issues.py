"""Known issues: queries that exceed a small worker's memory instead of spilling."""

import pyarrow as pa
import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile
from tests.support.parquet_files import add_files, encode_file


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def start_small_cloud(directory, memory_mb=256, **profile_values):
    profile = write_profile(directory, memory_mb=memory_mb, **profile_values)
    return start_cloud(directory / "cloud", profile=profile, node_count=1, scales_plans=False)


def assert_count_equals(cloud, sql, expected_count, worker_count=1):
    process = cloud.run_command("query", sql, "--workers", worker_count, "--timeout=2m", check=False)
    assert process.stdout.splitlines()[1:] == [str(expected_count)], process.stderr


@mark_issue("the indexes of the upper joins never spill, and leave the lowest join no memory")
def test_chain_of_asof_joins_finishes_with_any_size_of_the_right_inputs(tmp_path):
    """The failure needs two indexes that together nearly fill the pool, so the test tries several sizes."""
    quotes = "SELECT i AS ts, i % 50 AS k FROM range(150000) r(i)"
    trades = "SELECT i AS ts, i % 50 AS k, repeat('x', 400) || i % 3 AS note FROM range(100000) r(i)"
    with start_small_cloud(tmp_path) as cloud:
        cloud.run_command("query", f"CREATE TABLE quotes AS {quotes}")
        cloud.run_command("query", f"CREATE TABLE trades AS {trades}")
        for row_count in range(55_000, 80_000, 2_500):
            joins = " ".join(
                f"ASOF JOIN (FROM trades WHERE ts < {row_count + index}) {name} ON q.k = {name}.k AND q.ts >= {name}.ts"
                for index, name in enumerate("abc")
            )
            sql = f"SELECT count(*) FILTER (a.note <> '' AND b.note <> '' AND c.note <> '') FROM quotes q {joins}"
            assert_count_equals(cloud, sql, 150_000)


@mark_issue("a pass is sized for 32 bytes in each state column")
def test_band_aggregate_of_long_strings_finishes(tmp_path):
    quotes = "(SELECT i AS ts, repeat('x', 4000) || i % 3 AS note FROM range(200000) r(i))"
    sql = f"""SELECT count(*) FILTER (length(note) = 4001) FROM (SELECT t.ts, last(q.note ORDER BY q.ts) AS note
        FROM range(200000) t(ts) JOIN {quotes} q ON q.ts BETWEEN t.ts - 2 AND t.ts GROUP BY t.ts)"""
    with start_small_cloud(tmp_path) as cloud:
        assert_count_equals(cloud, sql, 200_000)


@pytest.mark.slow
def test_many_small_task_outputs_fit_under_a_concurrency_limit(tmp_path):
    """One worker runs all 80 tasks, each of which writes 3.2 MB. It restarts if its memory is exhausted."""
    sql = """WITH samples AS MATERIALIZED (SELECT random() AS x FROM t)
        SELECT count(*) FROM samples WHERE x >= (SELECT min(x) FROM samples)"""
    body = encode_file({"n": pa.repeat(pa.scalar(1, pa.int8()), 32_000_000)}, row_group_size=100_000)
    with start_small_cloud(tmp_path, memory_mb=128, account_concurrency=1) as cloud:
        cloud, _ = add_files(cloud, tmp_path / "files", {"0.parquet": body})
        assert_count_equals(cloud, sql, 32_000_000, worker_count=80)
    worker_log = "".join(path.read_text() for path in cloud.directory.glob("launcher-*/workers.log"))
    assert "Resources exhausted" not in worker_log

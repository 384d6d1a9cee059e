"""Values outside the operators' pool that come near a 256 MB worker's memory, or exceed it. No worker is killed."""

from contextlib import suppress

import duckdb
import pytest

from harness.cloud import start_cloud
from harness.dataset import upload_tables
from harness.launcher import write_profile
from harness.process import CommandError

LONG_ROWS = "(SELECT i, repeat(md5(i::VARCHAR), 30) AS body FROM range(300000) r(i))"
OVERSIZED_STATEMENTS = {
    "long_strings": "SELECT max(md5(repeat('x', 1000000 + id))) FROM range(9000) r(id)",
    "one_allocation": "SELECT max(md5(repeat('x', 1000000) || id)) FROM range(9000) r(id)",
    "long_lists": "SELECT max(list_sum(range(id + 1000000))) FROM range(9000) r(id)",
    "sliding_frame": f"""SELECT max(total), sum(ascii(body))
                         FROM (SELECT body, sum(i) OVER (ORDER BY i ROWS 150000 PRECEDING) AS total
                               FROM {LONG_ROWS})""",
}


@pytest.fixture(scope="module")
def module_cloud(create_module_directory):
    directory = create_module_directory("cloud")
    with start_cloud(directory, profile=write_profile(directory, memory_mb=256), node_count=1) as cloud:
        yield cloud


@pytest.fixture
def small_cloud(module_cloud):
    initial_kill_count = module_cloud.get_status()["limit_kill_count"]
    yield module_cloud
    assert module_cloud.get_status()["limit_kill_count"] == initial_kill_count


def fetch_value(cloud, sql):
    return cloud.run_query(sql, worker_count=1, timeout_seconds=600).table[0][0].as_py()


@pytest.mark.parametrize("sql", OVERSIZED_STATEMENTS.values(), ids=OVERSIZED_STATEMENTS)
def test_task_beyond_memory_fails_with_the_cause(small_cloud, sql):
    with pytest.raises(CommandError, match=r"Resources exhausted: .* 256 MB of memory") as failure:
        fetch_value(small_cloud, sql)
    assert "failed 8 times" not in str(failure.value)
    assert fetch_value(small_cloud, "SELECT count(*) FROM range(10)") == 10


def test_frame_just_below_the_estimated_limit_kills_no_worker(small_cloud):
    window = "ORDER BY i RANGE BETWEEN CURRENT ROW AND 1450000 FOLLOWING"
    with suppress(CommandError):
        fetch_value(
            small_cloud, f"SELECT max(total) FROM (SELECT sum(i) OVER ({window}) AS total FROM range(2500000) r(i))"
        )


@pytest.mark.parametrize("offset", [2_100_000, 4_000_000])
def test_long_lead_is_evaluated(small_cloud, offset):
    rows = f"SELECT i, lead(i, {offset}) OVER (ORDER BY -i) AS later FROM range(8000000) r(i)"
    assert (
        fetch_value(small_cloud, f"SELECT count(*) FILTER (later = i - {offset}) FROM ({rows})") == 8_000_000 - offset
    )


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT list_sum(list(i)) FROM range(2000000) r(i)", sum(range(2_000_000))),
        ("SELECT list(i ORDER BY -i)[5] FROM range(1000000) r(i)", 999_995),
        ("SELECT strlen(string_agg(md5(i::VARCHAR))) FROM range(700000) r(i)", 33 * 700_000 - 1),
        (
            "SELECT max(len(ids)) FROM (SELECT list(i) AS ids FROM range(2000000) r(i) GROUP BY if(i % 10 = 0, i, 1))",
            1_800_000,
        ),
    ],
    ids=["list", "ordered", "string_agg", "among_small_groups"],
)
def test_group_beyond_the_pool_is_collected(small_cloud, sql, expected):
    assert fetch_value(small_cloud, sql) == expected


@pytest.mark.parametrize("call", ["len(list(payload))", "strlen(string_agg(payload))"])
def test_value_beyond_memory_fails_before_its_input_ends(small_cloud, call):
    rows = "SELECT md5(i::VARCHAR) AS payload FROM range(1000000000) r(i)"
    with pytest.raises(CommandError, match=r"Resources exhausted: .* (state|list) of one group"):
        fetch_value(small_cloud, f"SELECT {call} FROM ({rows})")


def test_stolen_task_beyond_memory_fails_after_few_replacements(tmp_path):
    (tmp_path / "events").mkdir()
    rows = "SELECT i AS id, md5(i::VARCHAR) AS body FROM range(6000000) r(i)"
    duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/events/0.parquet'")
    sql = "SELECT max(md5(repeat(body, if(id > 5900000, 30000, 1)))) FROM events"
    profile = write_profile(tmp_path, memory_mb=256, account_concurrency=1)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        client = upload_tables(cloud, {"events": tmp_path / "events"})[0]
        with pytest.raises(CommandError, match=r"Resources exhausted: .* 256 MB of memory") as failure:
            client.run_query(sql, worker_count=4, timeout_seconds=600)
    assert "failed 8 times" not in str(failure.value)


def test_speculative_attempts_beyond_memory_do_not_fail_the_query(module_cloud, tmp_path):
    (tmp_path / "t").mkdir()
    for index in range(8):
        duckdb.execute(f"COPY (SELECT i % 4000 AS k FROM range(20000) r(i)) TO '{tmp_path}/t/{index}.parquet'")
    client = upload_tables(module_cloud, {"t": tmp_path / "t"})[0]
    # Each of the two tasks after the exchange holds about 150 MB. A worker that races them runs both at once.
    groups = "SELECT count(*) AS n FROM t WHERE k < 64 GROUP BY k"
    rows = (
        f"SELECT text, unnest(range(n + 40000)) AS i FROM (SELECT n, repeat('x', n + 4700000) AS text FROM ({groups}))"
    )
    for _ in range(15):
        result = client.run_query(f"SELECT strlen(text) > i FROM ({rows})", worker_count=2, timeout_seconds=600)
        assert result.table.num_rows == 64 * 40040

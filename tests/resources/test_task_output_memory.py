"""The outputs of many tasks that one small worker runs in turn."""

import pyarrow as pa
import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile
from tests.support.parquet_files import add_files, encode_file


def start_small_cloud(directory, memory_mb=256, **profile_values):
    profile = write_profile(directory, memory_mb=memory_mb, **profile_values)
    return start_cloud(directory / "cloud", profile=profile, node_count=1, scales_plans=False)


def assert_count_equals(cloud, sql, expected_count, worker_count=1):
    process = cloud.run_command("query", sql, "--workers", worker_count, "--timeout=2m", check=False)
    assert process.stdout.splitlines()[1:] == [str(expected_count)], process.stderr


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

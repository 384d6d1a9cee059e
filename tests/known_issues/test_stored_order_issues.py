"""Open bugs in the order of stored rows."""

import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile


@pytest.mark.xfail(strict=True, reason="a write whose sort exceeds the disks of all allowed workers is stored unsorted")
def test_write_on_one_small_worker_keeps_its_order(tmp_path):
    draws = ", ".join(f"random() AS x{index}" for index in range(9))
    sql = f"CREATE TABLE grid AS SELECT 300000 * i + j AS id, {draws} FROM range(6) a(i), range(300000) b(j)"
    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=64)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        cloud.run_command("query", "--timeout", "300s", "--workers", "1", sql)
        assert cloud.run_query("SELECT count(*) FROM grid WHERE id <> rowid").table[0].to_pylist() == [0]

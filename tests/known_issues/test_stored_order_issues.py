"""Known issues: writes that cannot keep the order of their rows. Each ends with an explicit error."""

import pytest

from harness.cloud import start_cloud
from harness.launcher import write_profile
from harness.process import CommandError


@pytest.mark.xfail(strict=True, raises=CommandError, reason="a sort spills only to its worker's disk")
def test_write_whose_sort_exceeds_the_disks_of_all_allowed_workers_finishes(tmp_path):
    draws = ", ".join(f"random() AS x{index}" for index in range(9))
    sql = f"CREATE TABLE grid AS SELECT 300000 * i + j AS id, {draws} FROM range(6) a(i), range(300000) b(j)"
    profile = write_profile(tmp_path, memory_mb=256, temporary_disk_mb=64)
    with start_cloud(tmp_path / "cloud", profile=profile, node_count=1, scales_plans=False) as cloud:
        cloud.run_command("query", "--timeout", "300s", "--workers", "1", sql)
        assert cloud.run_query("SELECT count(*) FROM grid WHERE id = rowid").table[0].to_pylist() == [1_800_000]

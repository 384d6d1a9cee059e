"""Stages with 20 times more tasks than may run at once."""

import pyarrow as pa
import pytest

from harness.cloud import start_cloud
from harness.dataset import Dataset, load_dataset, write_tables

RUNNING_TASK_COUNT = 6
TASK_COUNT = 20 * RUNNING_TASK_COUNT
SCAN_SQL = "SELECT n, n * n % 1009 AS residue FROM numbers WHERE n % 7 < 2"
SHUFFLE_SQL = """
    SELECT row_count, count(*) AS group_count, sum(total) AS total
    FROM (SELECT (n * n) % 50021 AS k, count(*) AS row_count, sum(n) AS total FROM numbers GROUP BY k)
    GROUP BY row_count
"""


@pytest.fixture(scope="module", params=["standard", "chaos"])
def dataset(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("waves")
    tables = write_tables(directory / "tables", {"numbers": pa.table({"n": range(240_000)})}, TASK_COUNT)
    with start_cloud(directory / "cloud", profile=request.param, seed=1) as cloud:
        yield load_dataset(cloud.with_policy(max_running_task_count=RUNNING_TASK_COUNT), tables)


def check_query_in_waves(dataset: Dataset, sql: str, *arguments: str) -> dict[str, int]:
    """Returns the most tasks of any stage with each label."""
    statistics = dataset.check_query(sql, *arguments, worker_count=TASK_COUNT, timeout_seconds=300).statistics
    assert statistics["worker_count"] == RUNNING_TASK_COUNT
    stages = sorted(statistics["stages"], key=lambda stage: stage["task_count"])
    assert stages[-1]["task_count"] >= TASK_COUNT, stages
    assert all(stage["reported_task_count"] == stage["task_count"] for stage in stages), stages
    return {stage["label"]: stage["task_count"] for stage in stages}


def test_scan_in_waves_returns_each_row_once(dataset):
    check_query_in_waves(dataset, SCAN_SQL)


def test_two_level_shuffle_in_waves_counts_each_row_once(dataset):
    task_counts = check_query_in_waves(dataset, SHUFFLE_SQL, "--exchange-levels", "2")
    assert task_counts["relay"] > RUNNING_TASK_COUNT, task_counts

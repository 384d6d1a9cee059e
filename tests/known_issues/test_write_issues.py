"""Open bugs of valid writes that fail."""

import pytest

from tests.catalog.test_concurrent_write_reports import run_with_commit_actions, table  # noqa: F401
from tests.support.parquet_files import add_files
from tests.support.statements import run_sql


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an insertion runs again only once")
def test_insertion_succeeds_beside_two_refreshes_that_widen_its_columns(table):  # noqa: F811
    def add_file(key, **columns):
        table.put_file(key, **columns)
        table.refresh_files()

    table.put_file("day=1/b.parquet", id=[4], size=[1])
    table.refresh_files()
    actions = {
        3: lambda process: add_file("day=2/a.parquet", id=[0.5]),
        4: lambda process: add_file("day=3/a.parquet", size=[0.5]),
    }

    process = run_with_commit_actions(table, "INSERT INTO t BY NAME SELECT 1 AS day, 3 AS id, 1 AS size", actions)

    if process.returncode != 0:
        pytest.fail(process.stderr)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="each part of the step would read the whole file")
def test_view_with_200_000_partitions_in_one_file_is_refreshed(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"id": range(200_001)}})
    run_sql(cloud, "CREATE MATERIALIZED VIEW v PARTITION BY id AS SELECT id, count(*) AS row_count FROM t GROUP BY id")

    process = cloud.run_command("table", "refresh", check=False)

    if process.returncode != 0:
        pytest.fail(process.stderr)

"""Views whose partitions or input files are too many for one step."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.limited_clients import run_limited_query
from tests.support.parquet_files import add_files, encode_file
from tests.support.statements import run_sql
from tests.support.view_status import get_status

VIEW_SQL = "CREATE MATERIALIZED VIEW v PARTITION BY id AS SELECT id, count(*) AS row_count FROM t GROUP BY id"


def test_step_that_reaches_the_cost_limit_is_divided(cloud, tmp_path):
    """The estimate omits the PUT of each partition. All cost $0.012, and those of one input file $0.00075."""
    files = {f"{index:02}.parquet": {"id": range(150 * index, 150 * (index + 1))} for index in range(16)}
    cloud, _ = add_files(cloud, tmp_path, files)
    run_sql(cloud, VIEW_SQL)
    cloud.run_command("table", "refresh", "v", "--max-cost", 0.004)
    assert get_status(cloud) == "2,400 partitions stored; missing: none"
    assert run_sql(cloud, "SELECT count(DISTINCT id), sum(row_count) FROM v") == ["2400,2400"]


@pytest.mark.slow
def test_file_with_more_partitions_than_a_task_can_write_is_divided(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"id": [*range(40_000), 2**62, None]}})
    run_sql(cloud, VIEW_SQL)
    cloud.run_command("table", "refresh")
    assert get_status(cloud) == "40,002 partitions stored; missing: none"
    assert run_sql(cloud, "SELECT count(DISTINCT id), sum(row_count) FROM v") == ["40001,40002"]


@pytest.mark.slow
def test_creation_of_a_view_whose_files_overlap_takes_little_cpu_time(cloud, tmp_path):
    file_count, cloud, client = 50_000, cloud.with_catalog(f"catalogs/{tmp_path.name}"), cloud.create_client()

    def upload_file(index):
        body = encode_file({"id": [index, index + file_count]})
        client.put_object(Bucket=cloud.bucket, Key=f"data/{tmp_path.name}/{index:05}.parquet", Body=body)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(upload_file, range(file_count)))
    cloud.add_tables({"t": f"s3://{cloud.bucket}/data/{tmp_path.name}/"})
    assert run_limited_query(cloud, VIEW_SQL, cpu_seconds=5).returncode == 0

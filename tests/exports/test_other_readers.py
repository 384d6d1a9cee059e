"""Every kind of written Parquet file gives the right rows in other readers, of today and of early 2025."""

import json
import math
import subprocess
import sys

import pytest
from pyarrow import parquet

from harness.process import build_environment
from harness.tools import require_packages
from tests.support.substituted_types import FIRST, load_orders

ROW_COUNT = 30_000
COLUMNS = {
    "id": "range",
    "price": "range / 4",
    "narrow": "(range / 4)::FLOAT",
    "some_nan": "CASE range WHEN 25000 THEN 'nan'::DOUBLE WHEN 1 THEN NULL ELSE 1 END",
    "all_nan": "'nan'::DOUBLE",
    "zeros": "-0.0::DOUBLE * (range % 2 * 2 - 1)",
    "prices": "[range / 2, NULL]",
    "quote": "{'bid': range / 8, 'venue': 'N'}",
    "symbol": "'S' || range % 7",
    "amount": "(range / 4)::DECIMAL(12, 2)",
    "ts": "TIMESTAMP '2026-01-05' + to_seconds(range)",
    "day": "DATE '2026-01-05'",
}
SQL = f"SELECT {', '.join(f'{value} AS {name}' for name, value in COLUMNS.items())} FROM range({ROW_COUNT})"
# Prints the sums of two columns, and the rows that pass two filters which statistics can decide.
READER_PROGRAM = """
import json, sys
import duckdb, polars, pyarrow.compute, pyarrow.dataset

def read_with_sql(run_sql):
    sums = run_sql("SELECT sum(id), sum(price) FROM t")
    conditions = ["price < 10", "some_nan != 1"]
    return [*sums, *(run_sql(f"SELECT count(id) FROM t WHERE {condition}")[0] for condition in conditions)]

def read_with_duckdb(path):
    duckdb.sql(f"CREATE OR REPLACE VIEW t AS FROM '{path}'")
    duckdb.sql("FROM t").fetchall()
    return read_with_sql(lambda sql: duckdb.sql(sql).fetchall()[0])

def read_with_datafusion(path):
    import datafusion
    context = datafusion.SessionContext()
    context.register_parquet("t", path)
    context.sql("SELECT * FROM t").collect()
    return read_with_sql(lambda sql: [column[0].as_py() for column in context.sql(sql).collect()[0].columns])

def read_with_polars(path):
    rows, conditions = polars.read_parquet(path), [polars.col("price") < 10, polars.col("some_nan") != 1]
    counts = [polars.scan_parquet(path).filter(condition).collect().height for condition in conditions]
    return [rows["id"].sum(), rows["price"].sum(), *counts]

def read_with_pyarrow(path):
    dataset, field = pyarrow.dataset.dataset(path), pyarrow.dataset.field
    sums = [pyarrow.compute.sum(dataset.to_table()[name]).as_py() for name in ["id", "price"]]
    return [*sums, *(dataset.to_table(filter=item).num_rows for item in [field("price") < 10, field("some_nan") != 1])]

print(json.dumps({name: globals()[f"read_with_{name}"](sys.argv[1]) for name in sys.argv[2:]}))
"""


def download_file(cloud, url, path):
    cloud.create_client().download_file(cloud.bucket, url.removeprefix(f"s3://{cloud.bucket}/"), str(path))


def write_result_file(cloud, sql, path):
    query_id = cloud.run_command("query", sql, "--workers=1", "--detach").stdout.strip()
    [url] = cloud.run_command("result", query_id, "--urls").stdout.split()
    download_file(cloud, url, path)


def write_export(cloud, sql, path):
    url = f"s3://{cloud.bucket}/exports/{path.parent.name}.parquet"
    cloud.run_command("query", f"COPY ({sql}) TO '{url}'")
    download_file(cloud, url, path)


def write_output(cloud, sql, path):
    cloud.run_command("query", sql, "--output", path)


def run_readers(path, is_old):
    variables = {"PYTHONPATH": str(require_packages("old-readers"))} if is_old else {}
    names = ["duckdb", "polars", "pyarrow"] + ["datafusion"] * is_old
    command = [sys.executable, "-c", READER_PROGRAM, path, *names]
    process = subprocess.run(command, env=build_environment(variables), capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)


@pytest.mark.parametrize("write_file", [write_result_file, write_export, write_output])
@pytest.mark.parametrize("has_uuid", [False, True])
@pytest.mark.parametrize("is_old", [False, True])
def test_readers_open_a_file_with_floats_and_skip_no_nan(cloud, tmp_path_factory, write_file, has_uuid, is_old):
    directory, sql = tmp_path_factory.mktemp("readers"), SQL
    if has_uuid:
        cloud = load_orders(cloud, directory).cloud
        sql = f"FROM ({SQL}), (SELECT u, clock FROM orders WHERE u = '{FIRST}') ORDER BY id"
    write_file(cloud, sql, directory / "rows.parquet")
    answers, id_sum = run_readers(directory / "rows.parquet", is_old), sum(range(ROW_COUNT))
    assert answers == {name: [id_sum, id_sum / 4, 40, 1] for name in answers}


@pytest.mark.parametrize("write_file", [write_result_file, write_export, write_output])
def test_only_a_chunk_with_nan_lacks_its_bounds(cloud, tmp_path_factory, write_file):
    path = tmp_path_factory.mktemp("bounds") / "rows.parquet"
    write_file(cloud, SQL, path)
    row_group = parquet.ParquetFile(path).metadata.row_group(0)
    price, some_nan = row_group.column(1), row_group.column(3)
    assert (price.statistics.min, price.statistics.max) == (0, (ROW_COUNT - 1) / 4)
    assert not some_nan.statistics.has_min_max and some_nan.statistics.null_count == 1
    assert not some_nan.has_column_index and price.has_column_index == (write_file is write_export)
    url = cloud.upload_directory(path.parent, path.parent.name)
    [row] = cloud.run_query(f"SELECT id, all_nan FROM '{url}' WHERE some_nan > 1 AND price > 6000").table.to_pylist()
    assert row["id"] == 25000 and math.isnan(row["all_nan"])


def test_generated_ticks_open_in_an_old_reader(tick_directories):
    paths = [next(directory.rglob("*.parquet")) for directory in tick_directories["sorted"].values()]
    program = "import polars, sys; assert all(polars.read_parquet(path).height for path in sys.argv[1:])"
    environment = build_environment({"PYTHONPATH": str(require_packages("old-readers"))})
    subprocess.run([sys.executable, "-c", program, *paths], env=environment, check=True)


def test_column_with_nan_lacks_its_bounds_in_every_row_group(cloud, tmp_path):
    sql = "SELECT if(range = 5, 'nan'::DOUBLE, range) AS some_nan, range / 2 AS price FROM range(2500000)"
    write_export(cloud, sql, tmp_path / "rows.parquet")
    metadata = parquet.read_metadata(tmp_path / "rows.parquet")
    assert metadata.num_row_groups > 1
    for row_group in map(metadata.row_group, range(metadata.num_row_groups)):
        assert [row_group.column(index).statistics.has_min_max for index in range(2)] == [False, True]

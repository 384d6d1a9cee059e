"""Columns of the types NULL, UUID and TIME WITH TIME ZONE keep their values in written tables and exports."""

import uuid

import duckdb
import pyarrow as pa
from test_files import add_files, read_values
from test_substituted_types import ORDERS, assert_types_are_kept

from harness.dataset import load_dataset


def test_a_null_struct_with_a_field_of_the_type_null_is_readable(cloud, tmp_path):
    values = [{"a": None, "b": 1}, None]
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"v": pa.array(values), "items": pa.array([values, None])}})
    cloud.run_command("query", "CREATE TABLE copied AS FROM t")
    for table in ["t", "copied"]:
        assert read_values(cloud, f"SELECT [v.b, items[1].b, items[2].b] FROM {table}") == [[1, 1, None], [None] * 3]


def test_an_export_of_several_tasks_to_one_file_keeps_the_types(cloud, tmp_path):
    for order_id in [1, 2]:
        duckdb.execute(f"COPY ({ORDERS} WHERE id = {order_id}) TO '{tmp_path}/{order_id}.parquet'")
    cloud = load_dataset(cloud, {"orders": tmp_path}).cloud
    url = f"'s3://{cloud.bucket}/exports/{uuid.uuid4().hex}.parquet'"
    cloud.run_command("query", "--workers", "2", f"COPY orders TO {url}")
    assert read_values(cloud, f"SELECT id FROM {url}") == [1, 2]
    assert_types_are_kept(cloud, url)

"""A correction may change a column's type. The rows that stay keep their values, and deleted ones have no say."""

from datetime import date
from decimal import Decimal

import pyarrow as pa
import pytest

from tests.support.optimized_tables import Table


@pytest.fixture
def table(cloud):
    return Table(cloud)


def promote_first_day(table, first_values, second_values):
    table.put_file("day=1/a.parquet", id=[1], v=first_values)
    table.put_file("day=2/a.parquet", id=[2], v=second_values)
    table.add_files()
    table.optimize_files()
    table.promote_parts("--partition", "day=1")


@pytest.mark.parametrize("is_promoted", [False, True])
def test_deleted_file_does_not_conflict_with_its_correction(table, is_promoted):
    table.put_file("day=1/a.parquet", id=[1])
    table.put_file("day=2/a.parquet", id=[2], v=["2026-01-07"])
    table.add_files()
    if is_promoted:
        table.optimize_files()
        table.promote_parts("--all")
    table.run_sql("DELETE FROM t WHERE day = 2")
    table.put_file("day=2/a.parquet", id=[2], v=[date(2026, 1, 7)])
    table.refresh_files("--accept", f"{table.url}/day=2/")
    table.refresh_files()
    assert table.run_sql("SELECT id, v, typeof(v) FROM t ORDER BY id") == ["1,,DATE", "2,2026-01-07,DATE"]


def test_moved_table_has_only_the_columns_of_its_new_files(table):
    table.put_file("day=1/a.parquet", size=[1.5], venue=["X"])
    table.add_files()
    table.run_sql("DELETE FROM t")
    other = Table(table.cloud)
    other.put_file("day=2/a.parquet", size=[250])
    table.cloud.run_command("table", "add", "t", other.url)
    assert table.run_sql("SELECT *, size // 100 FROM t") == ["250,2,2"]


def test_promoted_values_keep_their_type_until_another_is_declared(table):
    promote_first_day(table, pa.array([Decimal("5000000.02")], pa.decimal128(12, 2)), [1.5])
    table.put_file("day=2/a.parquet", id=[2], v=pa.array([Decimal("1.5")], pa.decimal128(28, 10)))
    for _ in range(2):
        table.refresh_files()
        assert table.run_sql("SELECT v FROM t ORDER BY id") == ["5000000.02", "1.5"]
    table.refresh_files("--type", "v=DECIMAL(12,2)")
    assert table.run_sql("SELECT v FROM t ORDER BY id") == ["5000000.02", "1.50"]


def test_promoted_uuid_bytes_are_not_read_as_text(table):
    uuids = pa.array([b"\xff" * 16], pa.uuid())
    promote_first_day(table, uuids, [bytes(16)])
    table.put_file("day=2/a.parquet", id=[2], v=uuids)
    for options in ([], ["--type", "v=VARCHAR"]):
        table.assert_refresh_fails("store UUIDs as bytes", "t", *options)
    table.refresh_files("--type", "v=BLOB")
    assert table.run_sql("SELECT v FROM t") == ["ff" * 16] * 2


@pytest.mark.parametrize(("old_value", "new_value", "expected"), [(["x"], [7], "v[1]"), ({"a": "x"}, {"a": 7}, "v.a")])
def test_null_list_or_struct_of_a_written_file_takes_any_type(table, old_value, new_value, expected):
    promote_first_day(table, pa.nulls(1, pa.array([old_value]).type), [old_value])
    table.run_sql("INSERT INTO t (id, day) VALUES (3, 3)")
    table.put_file("day=2/a.parquet", id=[2], v=[new_value])
    table.refresh_files()
    assert table.run_sql(f"SELECT id, {expected} FROM t ORDER BY id") == ["1,", "2,7", "3,"]

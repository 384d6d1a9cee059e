"""Materialized views over files whose statistics, directories and types need care."""

import uuid
from datetime import UTC, datetime

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from tests.support.lake_tables import Lake
from tests.support.parquet_files import add_files, encode_file
from tests.support.statements import run_sql
from tests.support.view_status import get_status, refresh_views


def create_view(cloud, query, zone="UTC"):
    run_sql(cloud, f"SET TimeZone = '{zone}'; CREATE MATERIALIZED VIEW v PARTITION BY day AS {query}")


def assert_view_equals_query(cloud, query, zone="UTC"):
    expected = run_sql(cloud, f"SET TimeZone = '{zone}'; FROM ({query}) ORDER BY ALL")
    assert run_sql(cloud, "FROM v ORDER BY ALL") == expected
    refresh_views(cloud, "v")
    assert run_sql(cloud, "FROM v ORDER BY ALL") == expected


def test_local_date_may_precede_that_of_the_first_instant(cloud, tmp_path):
    """At 02:31 UTC, the clocks of St. John's went from 00:01 back to 23:01."""
    instants = [datetime(2010, 11, 7, 2, 30, 30, tzinfo=UTC), datetime(2010, 11, 7, 2, 45, tzinfo=UTC)]
    instants.append(datetime(2010, 11, 7, 9, tzinfo=UTC))
    files = {"a.parquet": {"ts": instants}, "b.parquet": {"ts": [datetime(2010, 11, 20, 2, tzinfo=UTC)]}}
    (cloud, _), zone = add_files(cloud, tmp_path, files), "America/St_Johns"
    query = "SELECT ts::DATE AS day, count(*) FROM t GROUP BY ALL"
    create_view(cloud, query, zone)
    assert_view_equals_query(cloud, query, zone)
    assert run_sql(cloud, "FROM v ORDER BY ALL") == ["2010-11-06,1", "2010-11-07,2", "2010-11-19,1"]
    run_sql(cloud, "INSERT INTO t VALUES ('2010-11-20 12:00:00+00')")
    assert refresh_views(cloud, "v") == ["2010-11-20"]


def test_date_from_several_directories(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {f"y=2026/m=1/d={day}/a.parquet": {"x": [day]} for day in [1, 2, 9]})
    query = "SELECT make_date(y, m, d) AS day, sum(x) FROM t GROUP BY y, m, d"
    create_view(cloud, query)
    assert_view_equals_query(cloud, query)
    run_sql(cloud, "INSERT INTO t BY NAME SELECT 2026 AS y, 1 AS m, 2 AS d, 7 AS x")
    assert get_status(cloud) == "2 partitions stored; missing: 2026-01-02"
    assert_view_equals_query(cloud, query)


def test_file_without_statistics_affects_every_partition(cloud, tmp_path):
    files = {"a.parquet": encode_file({"day": [1, 5, None]}, write_statistics=False), "b.parquet": {"day": [5]}}
    (cloud, _), query = add_files(cloud, tmp_path, files), "SELECT day, count(*) FROM t GROUP BY ALL"
    create_view(cloud, query)
    assert get_status(cloud) == "0 partitions stored; missing: all values and NULL"
    assert_view_equals_query(cloud, query)
    run_sql(cloud, "INSERT INTO t VALUES (1)")
    assert get_status(cloud) == "2 partitions stored; missing: 1"
    assert_view_equals_query(cloud, query)


@pytest.mark.parametrize(
    ("type_name", "extremes"),
    [("DATE", ["'-infinity'", "'infinity'"]), ("TINYINT", [-128, 127]), ("BIGINT", [-(2**63), 2**63 - 1])],
)
def test_extreme_values_are_partitions(cloud, type_name, extremes):
    cloud, query = cloud.with_catalog(f"catalogs/{uuid.uuid4().hex}"), "SELECT day, count(*) FROM t GROUP BY ALL"
    run_sql(cloud, f"CREATE TABLE t (day {type_name})")
    create_view(cloud, query)
    assert_view_equals_query(cloud, query)
    for value in [*extremes, "NULL", *extremes]:
        run_sql(cloud, f"INSERT INTO t VALUES ({value})")
        assert_view_equals_query(cloud, query)
    assert get_status(cloud) == "3 partitions stored; missing: none"


def test_stored_uuids_and_computed_ones_compare_alike(cloud, tmp_path):
    value = uuid.UUID(int=0xABC)
    cloud, _ = add_files(cloud, tmp_path, {"a.parquet": {"day": [1], "id": pa.array([value.bytes], pa.uuid())}})
    create_view(cloud, "SELECT day, id, id || '' AS text FROM t")
    for day in [2, 3]:
        run_sql(cloud, f"INSERT INTO t VALUES ({day}, '{value}')")
        for _ in range(2):
            counts = f"count(*) FILTER (id = '{value.hex.upper()}'), count(*) FILTER (text = '{value.hex.upper()}')"
            assert run_sql(cloud, f"SELECT {counts} FROM v") == [f"{day},0"]
            refresh_views(cloud, "v")


def test_file_that_is_overwritten_with_equal_statistics_invalidates_its_partition(cloud, tmp_path):
    cloud, prefix = add_files(cloud, tmp_path, {"day=1/a.parquet": {"x": [1, 2]}, "day=2/a.parquet": {"x": [3]}})
    create_view(cloud, "FROM t")
    refresh_views(cloud, "v")
    cloud.create_client().put_object(
        Bucket=cloud.bucket, Key=f"{prefix}day=1/a.parquet", Body=encode_file({"x": [2, 1]})
    )
    assert refresh_views(cloud) == ["1"]
    assert run_sql(cloud, "SELECT x FROM v ORDER BY day") == ["2", "1", "3"]


def test_view_follows_the_log_of_a_delta_table(cloud, tmp_path):
    lake, query = Lake(cloud, tmp_path), "SELECT day, sum(x) FROM t GROUP BY ALL"
    write_deltalake(lake.path, pa.table({"day": [1, 2, 2, 3], "x": [1, 2, 3, 4]}), partition_by=["day"])
    lake.run_table_command("add", "t", lake.url)
    create_view(lake.cloud, query)
    assert_view_equals_query(lake.cloud, query)
    DeltaTable(lake.path).delete("x = 2")
    lake.run_table_command("refresh", "t")
    assert get_status(lake.cloud) == "2 partitions stored; missing: 2"
    assert_view_equals_query(lake.cloud, query)
    assert run_sql(lake.cloud, "FROM v ORDER BY ALL") == ["1,1", "2,3", "3,4"]


def test_changed_column_type_invalidates_every_partition(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"a.parquet": {"day": [1], "x": [2**24 + 1]}})
    create_view(cloud, "FROM t")
    refresh_views(cloud, "v")
    cloud.run_command("table", "refresh", "t", "--type", "x=FLOAT")
    assert get_status(cloud) == "0 partitions stored; missing: 1"
    assert_view_equals_query(cloud, "FROM t")


def test_rows_have_one_order_whichever_partitions_are_stored(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"a.parquet": {"day": [3, 1, 3], "x": [9, 8, 7]}})
    create_view(cloud, "FROM t")
    for sql, expected in [("FROM v LIMIT 0", "[8, 9, 7]"), ("INSERT INTO t VALUES (2, 6)", "[8, 6, 9, 7]")]:
        run_sql(cloud, sql)
        for _ in range(2):
            run_sql(cloud, "CREATE OR REPLACE TABLE copy AS FROM v")
            assert (
                run_sql(cloud, "SELECT list(x)::VARCHAR FROM v UNION ALL SELECT list(x)::VARCHAR FROM copy")
                == [f'"{expected}"'] * 2
            )
            refresh_views(cloud, "v")

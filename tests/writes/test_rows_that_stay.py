"""`DELETE` changes neither the values nor the `rowid` of the rows that it does not select."""

from datetime import time
from random import Random
from uuid import UUID

import duckdb
import pyarrow as pa
import pytest

from tests.support.optimized_tables import Table
from tests.support.parquet_files import encode_file

UPPERCASE_ID = "B0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"


def assert_other_rows_stay(table, condition, columns="rowid, *"):
    expected = table.run_sql(f"SELECT {columns} FROM t WHERE ({condition}) IS NOT TRUE ORDER BY rowid")
    table.run_sql(f"DELETE FROM t WHERE {condition}")
    assert table.run_sql(f"SELECT {columns} FROM t ORDER BY rowid") == expected, condition
    return expected


def test_saved_row_ids_select_the_same_rows_as_in_duckdb(cloud):
    table, reference = Table(cloud), duckdb.connect()
    statements = """CREATE TABLE t AS SELECT 1 AS day, unnest([7, 8, 9]) AS id;
        INSERT INTO t SELECT 2, unnest([4, 5, 4, 6, 3]); INSERT INTO t VALUES (3, 1), (3, 1);
        BEGIN;
        CREATE TEMP TABLE repeated AS SELECT max(rowid) AS position FROM t GROUP BY id HAVING count(*) > 1;
        DELETE FROM t WHERE day <> 2;
        INSERT INTO t VALUES (3, 11), (3, 12);
        DELETE FROM t WHERE rowid IN (FROM repeated);
        COMMIT"""
    table.run_sql(statements)
    expected = reference.execute(statements).execute("SELECT id FROM t ORDER BY id").fetchall()
    assert table.run_sql("SELECT id FROM t ORDER BY id") == [str(number) for (number,) in expected]


def test_gaps_apply_to_pruning_and_offsets_across_manifests(cloud):
    """Each day fills one manifest."""
    table, body = Table(cloud), encode_file({"id": range(2048)}, row_group_size=1)
    for path in (f"day={day}/{name}.parquet" for day in range(4) for name in "ab"):
        table.client.put_object(Bucket=cloud.bucket, Key=f"{table.prefix}/{path}", Body=body)
    table.add_files()
    table.run_sql("DELETE FROM t WHERE day = 0 OR filename LIKE '%day=2/a.parquet'")
    table.put_file("day=4/a.parquet", id=[0])
    table.refresh_files()
    for position in (4096, 8191, 10240, 12287, 12288, 16383, 16384):
        expected = [f"{position},{position % 2048},{position // 4096}"]
        assert table.run_sql(f"SELECT rowid, * FROM t WHERE rowid = {position}") == expected
    assert table.run_sql("SELECT rowid FROM t LIMIT 2 OFFSET 4095") == ["8191", "10240"]


@pytest.mark.parametrize("seed", range(3))
def test_row_ids_stay_in_parts_with_interleaved_sources(cloud, seed):
    table, random = Table(cloud), Random(seed)
    ids = iter(random.sample(range(100), 100))
    for venue, day in ((venue, day) for venue in "ab" for day in range(3)):
        table.put_file(f"venue={venue}/day={day}/0.parquet", id=[next(ids) for _ in range(4)])
    table.add_files()
    for venue, day in ((venue, day) for venue in "cd" for day in (1, 3, 4)):
        table.run_sql(f"INSERT INTO t (id, venue, day) VALUES ({next(ids)}, '{venue}', {day})")
    table.optimize_files()
    if seed == 2:
        table.promote_parts("--partition", "day=2")
    conditions = [f"venue = '{venue}' AND day = {day}" for venue, day in ["a0", "a1", "b1", "c3", "c1"]]
    conditions += ["id % 7 = 0", "id % 5 = 1", "day = 2"]
    for condition in random.sample(conditions, len(conditions)):
        expected = assert_other_rows_stay(table, condition)
        table.refresh_files()
        assert table.run_sql("SELECT rowid, * FROM t ORDER BY rowid") == expected
    rows = table.read_rows()
    # The new type drops the parts, so their sources give the rows.
    table.refresh_files("--type", "id=DOUBLE")
    assert table.run_sql("SELECT * REPLACE (id::INTEGER AS id) FROM t ORDER BY ALL") == rows
    table.optimize_files()
    assert table.run_sql("SELECT * REPLACE (id::INTEGER AS id) FROM t ORDER BY ALL") == rows


def test_inserted_source_without_rows_outlasts_its_part(cloud):
    table = Table(cloud)
    table.put_file("a.parquet", id=[1], day=[1])
    table.add_files()
    table.run_sql("INSERT INTO t VALUES (2, 2)")
    table.optimize_files("--sort-by", "id")
    assert_other_rows_stay(table, "id = 2")
    table.refresh_files("--type", "id=DOUBLE")
    table.optimize_files()
    table.refresh_files()
    assert table.read_rows() == ["1.0,1"]


@pytest.mark.parametrize("is_optimized", [False, True])
def test_uuids_and_zoned_times_outlast_the_file_that_has_their_type(cloud, tmp_path, is_optimized):
    table, path = Table(cloud), tmp_path / "typed.parquet"
    duckdb.execute(f"COPY (SELECT 1 AS id, '{UUID(int=10)}'::UUID AS key, TIMETZ '09:00:00+00' AS clock) TO '{path}'")
    table.client.put_object(Bucket=cloud.bucket, Key=f"{table.prefix}/day=1/a.parquet", Body=path.read_bytes())
    table.put_file("day=2/a.parquet", id=[2], key=[UPPERCASE_ID], clock=pa.array([time(12)], pa.time64("us")))
    table.add_files()
    if is_optimized:
        table.optimize_files()
    expected = assert_other_rows_stay(table, "day = 1", "key, clock")
    for command in (table.refresh_files, table.optimize_files, table.refresh_files):
        command()
        assert table.run_sql(f"SELECT key, clock FROM t WHERE key = '{UPPERCASE_ID.lower()}'") == expected
        process = table.cloud.run_command("query", "FROM t WHERE clock < '13:00:00+02'", check=False)
        assert "TIME WITH TIME ZONE" in process.stderr


def test_uuid_condition_finds_the_text_in_the_sources_of_a_part(cloud):
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[1], key=pa.array([UUID(int=10).bytes], pa.uuid()))
    table.put_file("day=1/b.parquet", id=[2, 3], key=[UPPERCASE_ID, str(UUID(int=11))])
    table.add_files()
    table.optimize_files()
    assert len(assert_other_rows_stay(table, f"key = '{UPPERCASE_ID.lower()}'")) == 2


def test_unused_random_view_does_not_prevent_a_deletion_from_a_part(cloud):
    table = Table(cloud)
    table.put_file("day=1/a.parquet", id=[2, 1])
    table.add_files()
    table.optimize_files()
    table.run_sql("WITH draws AS (SELECT random()) DELETE FROM t WHERE memory.t.id = 1")
    table.run_sql("CREATE TEMP VIEW draws AS SELECT random(); DELETE FROM t WHERE id = 2 OR id = 0")
    assert table.read_rows() == []


@pytest.mark.parametrize("suffix", ["is_deleted", "position", "filename", "file_row_number"])
def test_stored_column_may_have_the_internal_name_of_a_virtual_one(cloud, suffix):
    table, name = Table(cloud), f"__coldq_{suffix}"
    table.put_file("day=1/a.parquet", id=[1, 2, 3], **{name: [True, False, False]})
    table.add_files()
    table.run_sql(f"DELETE FROM t WHERE {name}; INSERT INTO t VALUES (4, true, 1)")
    table.optimize_files()
    process = table.cloud.run_command("query", "SELECT rowid, * FROM t ORDER BY id")
    assert process.stdout.splitlines() == [f"rowid,id,{name},day", "0,2,false,1", "1,3,false,1", "2,4,true,1"]

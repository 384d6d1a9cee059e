"""Known issues: copies of `table optimize` with rows that a refresh cannot correct."""

import json
import re
from dataclasses import replace

import pytest
from test_format_2_hidden_originals import format_2_cloud  # noqa: F401
from test_misread_copies import upgraded_cloud  # noqa: F401
from test_optimized_tables import Table
from test_partial_compactions import delete_files, put_files, read_ids
from test_refreshed_format_2_copies import delete_originals, refreshed_cloud  # noqa: F401
from test_table_writes import run_sql

from harness.objects import list_paths, read_object, write_object
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two unrelated files with other rows look the same")
def test_input_of_a_copied_compaction_that_changed_every_row_is_deleted(cloud):
    table = Table(cloud)
    put_files(table, {"input": [1], "output": [2]})
    table.optimize_files()
    delete_files(table, ["input"])
    assert table.add_files(check=False).returncode != 0 or read_ids(table) == [2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy has rows that its originals lack")
def test_refresh_repairs_a_nested_int96_of_a_format_2_copy_with_inserted_rows(upgraded_cloud):  # noqa: F811
    upgraded_cloud.run_command("table", "refresh", "extended")
    assert run_sql(upgraded_cloud, "SELECT v.ts::DATE FROM extended WHERE id = 1") == ["9999-12-31"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy equals that of a file that repeats its own row")
def test_both_sides_of_a_small_compaction_in_a_format_2_copy_are_deleted(refreshed_cloud):  # noqa: F811
    delete_originals(refreshed_cloud, "partial", "abo")
    process = refreshed_cloud.run_command("table", "refresh", "partial", check=False)
    assert process.returncode != 0 or run_sql(refreshed_cloud, "SELECT count(*) FROM partial") == ["4"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two generations of a compaction look the same")
def test_compaction_that_removed_as_many_duplicates_as_an_input_has_rows_is_dropped(cloud):
    table = Table(cloud)
    put_files(table, {"a": [1, 7, 7], "b": [2], "o": [1, 2, 7]})
    table.optimize_files()
    delete_files(table, "ab")
    assert table.add_files("--repeated-rows", "drop", check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 2 did not record how many rows are inserted")
def test_both_sides_of_a_compaction_in_a_format_2_copy_with_inserted_rows_are_deleted(format_2_cloud):  # noqa: F811
    client = format_2_cloud.create_client()
    for name in "abo":
        client.delete_object(Bucket=format_2_cloud.bucket, Key=f"version-2-hidden/extended/{name}.parquet")
    process = format_2_cloud.run_command("table", "refresh", "extended", check=False)
    assert process.returncode != 0 or run_sql(format_2_cloud, "SELECT count(*) FROM extended") == ["15"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy of a copy does not record which files overlap")
def test_compaction_in_a_second_copy_is_dropped_with_a_file_that_repeats_its_row(cloud):
    table = Table(cloud)
    for files in ({"a": [1, 10], "b": [7, 7], "c": [2, 9]}, {"o": [1, 2, 9, 10, 11]}):
        put_files(table, files)
        table.optimize_files()
    delete_files(table, "abc")
    assert table.add_files("--repeated-rows", "drop", check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the archived footer shows that the file is empty")
def test_archived_empty_original_of_a_format_2_copy_is_no_hidden_copy(format_2_cloud):  # noqa: F811
    def archive_file(request, _):
        response = forward_request(request)
        if "list-type" not in request.target:
            return response
        return replace(
            response, body=re.sub(rb"(SPX/1.parquet</Key>.*?<StorageClass>)\w*", rb"\1GLACIER", response.body)
        )

    process = run_proxied_command(format_2_cloud, archive_file, "table", "refresh", "holidays")
    assert "may be data or copies" not in process.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record has the duplicates that a refresh accepted")
@pytest.mark.parametrize("has_recorded_overlaps", [False, True])
def test_duplicates_of_an_earlier_deletion_do_not_fail_the_next_refresh(cloud, has_recorded_overlaps):
    table = Table(cloud)
    # Only `a` and `z`, which stay, have a row in common.
    put_files(table, {"a": [1, 20], "b": [2, 2], "c": [3], "d": [4], "z": [20, 21, 22]})
    table.optimize_files()
    if not has_recorded_overlaps:
        for path in filter(lambda path: path.endswith("/write.json"), list_paths(table.cloud, "catalog/data/")):
            record = json.loads(read_object(table.cloud, path))
            old_record = {key: record[key] for key in record.keys() - {"overlapping_keys", "last_key_ranges"}}
            write_object(table.cloud, path, json.dumps(old_record).encode())
    delete_files(table, "b")
    table.add_files()
    delete_files(table, "cd")
    process = table.add_files(check=False)
    assert process.returncode == 0, process.stderr

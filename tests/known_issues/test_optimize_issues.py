"""Known issues: copies of `table optimize` with rows that a refresh cannot correct."""

import pytest
from test_misread_copies import upgraded_cloud  # noqa: F401
from test_optimized_tables import Table
from test_partial_compactions import delete_files, put_files, read_ids
from test_table_writes import run_sql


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

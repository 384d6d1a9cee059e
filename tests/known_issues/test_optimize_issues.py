"""Known issues: changes of an optimized table's files that no listing can tell from documented ones."""

import pytest
from test_optimized_tables import Table
from test_partial_compactions import delete_files, put_files, read_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two unrelated files with other rows look the same")
def test_input_of_a_copied_compaction_that_changed_every_row_is_deleted(cloud):
    table = Table(cloud)
    put_files(table, {"input": [1], "output": [2]})
    table.optimize_files()
    delete_files(table, ["input"])
    assert table.add_files(check=False).returncode != 0 or read_ids(table) == [2]

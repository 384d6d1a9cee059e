"""`table optimize` refuses an unfinished compaction whose inputs are only some of a step's rows."""

import time

import pytest
from test_optimized_tables import OPTIMIZE_BY_DAY, Table


@pytest.mark.parametrize("compacted_ids", [[1, 10, 2, 9], [1, 10, 4, 7]], ids=["repeated", "other"])
@pytest.mark.parametrize("state", ["indexed", "copied", "copied_with_insertion"])
def test_optimize_refuses_only_a_file_that_repeats_some_of_the_other_files(cloud, state, compacted_ids):
    table = Table(cloud)
    for name, ids in {"a": [1, 10], "b": [2, 9], "c": [3, 8]}.items():
        table.put_file(f"day=1/{name}.parquet", id=ids)
    table.add_files()
    if state == "copied_with_insertion":
        table.run_sql("INSERT INTO t VALUES (20, 1)")
    if state != "indexed":
        table.optimize_files()
    # Modification times have a resolution of one second.
    time.sleep(1.1)
    table.put_file("day=1/ab.parquet", id=compacted_ids)
    table.add_files()
    process = table.cloud.run_command("table", "optimize", "t", *OPTIMIZE_BY_DAY, check=False)
    is_repeated = 9 in compacted_ids
    assert (process.returncode, "ab.parquet` repeats" in process.stderr) == (is_repeated, is_repeated)

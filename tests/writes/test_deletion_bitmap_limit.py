"""A deletion whose bitmaps would exceed their limit of 64 MiB succeeds in the steps that the error names."""

import numpy as np
import pyarrow as pa
import pytest

from tests.support.parquet_files import add_files, encode_file, read_values


@pytest.mark.slow
def test_deletion_succeeds_in_halves_with_a_sort_in_between(cloud, tmp_path):
    """The bitmaps take a bit for each of 600 million rows. Half of them are within the limit."""
    file_count, row_count = 60, 10_000_000
    is_cancelled = np.random.default_rng(0).random(row_count) < 0.125
    bodies = [
        encode_file({"half": pa.repeat(pa.scalar(half, pa.int8()), row_count), "is_cancelled": is_cancelled})
        for half in range(2)
    ]
    files = {f"{index:02}.parquet": bodies[2 * index // file_count] for index in range(file_count)}
    cloud, _ = add_files(cloud, tmp_path, files)

    cloud.run_command("query", "DELETE FROM t WHERE is_cancelled AND half = 0", "--timeout=5m")
    cloud.run_command("table", "optimize", "t", "--sort-by", "half")
    cloud.run_command("query", "DELETE FROM t WHERE is_cancelled AND half = 1", "--timeout=5m")

    assert read_values(cloud, "SELECT count(*) FROM t") == [file_count * np.count_nonzero(~is_cancelled)]

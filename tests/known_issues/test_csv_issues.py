"""Known issues of CSV files."""

import pytest

from tests.support.csv_files import CsvFiles


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the bytes are those of a file without a final line end")
def test_file_that_is_cut_in_its_last_field_is_refused(cloud, tmp_path):
    files = CsvFiles(cloud, tmp_path)
    files.put_text("t.csv", "symbol,size\nIBM,100\nMSFT,1234\n"[:-3])
    assert files.cloud.run_command("query", f"FROM '{files.url}t.csv'", check=False).returncode == 1

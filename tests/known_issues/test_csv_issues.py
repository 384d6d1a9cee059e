"""Known issues of CSV files."""

import pytest

from tests.support.csv_files import CsvFiles


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the bytes are those of a file without a final line end")
def test_file_that_is_cut_in_its_last_field_is_refused(cloud, tmp_path):
    files = CsvFiles(cloud, tmp_path)
    files.put_text("t.csv", "symbol,size\nIBM,100\nMSFT,1234\n"[:-3])
    assert files.cloud.run_command("query", f"FROM '{files.url}t.csv'", check=False).returncode == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sample does not show that the column has codes")
def test_code_after_a_sample_of_nans_stays_text(cloud, tmp_path):
    files, sampled_days = CsvFiles(cloud, tmp_path), [10 + index * 39 // 7 for index in range(8)]
    for day in range(10, 50):
        files.put_text(f"day={day}/t.csv", f"id,code\n1,{'nan' if day in sampled_days else '+14155550123'}\n")
    sql = f"SELECT code FROM '{files.url}*/t.csv' WHERE day = 11"
    assert files.cloud.run_query(sql).table.to_pylist() == [{"code": "+14155550123"}]

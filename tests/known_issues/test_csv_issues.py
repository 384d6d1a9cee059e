"""Known issues of CSV files."""

import pytest

from harness.process import CommandError
from tests.support.csv_files import CsvFiles


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the bytes are those of a file without a final line end")
def test_file_that_is_cut_in_its_last_field_is_refused(cloud, tmp_path):
    files = CsvFiles(cloud, tmp_path)
    files.put_text("t.csv", "symbol,size\nIBM,100\nMSFT,1234\n"[:-3])
    assert files.cloud.run_command("query", f"FROM '{files.url}t.csv'", check=False).returncode == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the columns are counted after their types are inferred")
def test_local_file_with_too_many_columns_is_refused_before_inference(cloud, tmp_path):
    """Inferring 200,000 columns can outlast the timeout. An ambiguous last column shows that order without a timer."""
    path, column_count = tmp_path / "wide.csv", 16_385
    header = ",".join(f"c{index}" for index in range(column_count))
    path.write_text("\n".join([header, *("7," * (column_count - 1) + value for value in ["101.250", '"101,5"'])]))
    process = cloud.run_command("query", "FROM t", "--table", f"t={path}", "--timeout=10m", check=False)
    assert "the limit is 16384" in process.stderr


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the sample is read before the filters are known")
def test_malformed_file_does_not_fail_a_query_that_excludes_it(cloud, tmp_path):
    files = CsvFiles(cloud, tmp_path)
    files.put_text("day=1/t.csv", "symbol,size\nIBM,100\nIBM,100,7\n")
    files.put_text("day=2/t.csv", "symbol,size\nIBM,200\n")
    sql = f"SELECT size FROM '{files.url}*/t.csv' WHERE day = 2"
    assert files.cloud.run_query(sql).table.to_pylist() == [{"size": 200}]

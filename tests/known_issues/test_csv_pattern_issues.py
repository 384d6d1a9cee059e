"""Known issues of a pattern that matches several CSV files."""

import re
from dataclasses import replace

import pytest

from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import create_s3_error, forward_request
from tests.support.csv_files import CsvFiles

HEADER, ROW = "symbol,size\n", "IBM,100\n"


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def files(cloud, tmp_path):
    return CsvFiles(cloud, tmp_path)


@mark_issue("a scan of CSV files ignores filters")
def test_filter_on_a_partition_column_excludes_files(files):
    text = HEADER + ROW * 1000
    for day in range(5, 10):
        files.put_text(f"date=2026-01-0{day}/trades.csv", text)
    sql = f"SELECT sum(size) FROM '{files.url}*/trades.csv' WHERE date = '2026-01-06'"
    assert files.cloud.estimate_query(sql)["bytes_scanned"] < 2 * len(text)


@mark_issue("a scan of CSV files ignores a limit")
def test_limit_without_a_filter_is_not_estimated_as_a_whole_scan(files):
    files.put_text("trades.csv", HEADER + ROW * 500_000)
    sql = f"FROM read_csv({[f'{files.url}trades.csv'] * 200})"
    whole_bytes = files.cloud.estimate_query(sql)["bytes_scanned"]
    assert files.cloud.estimate_query(f"{sql} LIMIT 10")["bytes_scanned"] < whole_bytes / 2


@mark_issue("each file must have the header")
def test_file_of_zero_bytes_adds_no_rows(files):
    for index, text in enumerate([HEADER + ROW, "", HEADER + ROW]):
        files.put_text(f"{index}.csv", text)
    process = files.cloud.run_command("query", f"SELECT sum(size) AS total FROM '{files.url}*.csv'", check=False)
    assert process.stdout == "total\n200\n", process.stderr


@mark_issue("only the scans of Parquet files are checked for archived files")
def test_archived_file_is_refused_before_workers_start(tmp_path):
    """The archived file is not among those from which the columns are inferred."""

    def archive_second_file(request):
        if request.path.endswith("/01.csv"):
            return create_s3_error(403, "InvalidObjectState")
        response = forward_request(request)
        return replace(response, body=re.sub(rb"(/01\.csv</Key>.*?<StorageClass>)\w+", rb"\1GLACIER", response.body))

    with start_proxied_cloud(tmp_path / "cloud") as proxied:
        files = CsvFiles(proxied.cloud, tmp_path)
        for index in range(30):
            files.put_text(f"{index:02}.csv", HEADER + ROW)
        proxied.client_proxy.handler = proxied.worker_proxy.handler = archive_second_file
        process = files.cloud.run_command("query", f"SELECT sum(size) FROM '{files.url}*.csv'", check=False)
    assert "archived files cannot be read" in process.stderr

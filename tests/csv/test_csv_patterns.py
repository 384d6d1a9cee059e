"""Filters, limits, empty files and archived files in a pattern that matches several CSV files."""

import re
from dataclasses import replace

import pytest

from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import create_s3_error, forward_request
from tests.support.csv_files import CsvFiles

HEADER, ROW = "symbol,size\n", "IBM,100\n"


def test_filter_on_a_partition_column_excludes_files(files):
    text = HEADER + ROW * 1000
    for day in range(5, 10):
        files.put_text(f"date=2026-01-0{day}/trades.csv", text)
    sql = f"SELECT sum(size) FROM '{files.url}*/trades.csv' WHERE date = '2026-01-06'"
    assert files.cloud.estimate_query(sql)["bytes_scanned"] < 2 * len(text)


def test_limit_without_a_filter_is_not_estimated_as_a_whole_scan(files):
    files.put_text("trades.csv", HEADER + ROW * 500_000)
    sql = f"FROM read_csv({[f'{files.url}trades.csv'] * 200})"
    whole_bytes = files.cloud.estimate_query(sql)["bytes_scanned"]
    assert files.cloud.estimate_query(f"{sql} LIMIT 10")["bytes_scanned"] < whole_bytes / 2


def test_file_of_zero_bytes_adds_no_rows(files):
    for index, text in enumerate([HEADER + ROW, "", HEADER + ROW]):
        files.put_text(f"{index}.csv", text)
    process = files.cloud.run_command("query", f"SELECT sum(size) AS total FROM '{files.url}*.csv'", check=False)
    assert process.stdout == "total\n200\n", process.stderr


@pytest.mark.parametrize(
    "condition",
    [
        "day = '2026-01-06'",
        "day > '2026-01-05' AND venue <> 'a'",
        "day = '2026-01-05' OR venue IS NULL",
        "day = '2026-01-05' OR size = 4",
        "day = '2027-01-01'",
        "NOT venue = 'a'",
        "venue NOT IN ('a', NULL)",
        "isodow(day) = 2 AND size > 0",
        "venue SIMILAR TO '[0-9]+' AND CASE WHEN venue = '7' THEN venue::INTEGER END = 7",
        "day = (SELECT max(day) FROM rows)",
    ],
)
def test_filter_on_partition_columns_matches_the_reference(files, condition):
    directories = ["05/venue=a", "05/venue=7", "06/venue=a", "06/venue=__HIVE_DEFAULT_PARTITION__", "07/venue=b"]
    for index, directory in enumerate(directories):
        files.put_text(f"day=2026-01-{directory}/trades.csv", f"{HEADER}IBM,{index}\nAA,{10 + index}\n")
    for query in ["size, day, venue FROM rows WHERE {} ORDER BY size", "count(*) FROM rows WHERE {}"]:
        files.assert_matches_reference(f"WITH rows AS (FROM '@/*/*/*.csv') SELECT {query.format(condition)}")


def test_limit_reads_on_past_files_with_fewer_rows_than_the_sample(files):
    for index in range(40):
        files.put_text(f"{index:02}.csv", HEADER + f"IBM,{index}\n" * (1000 if index == 39 else index % 2))
    for clause in ["LIMIT 25", "LIMIT 5 OFFSET 17", "WHERE size > 20 LIMIT 12"]:
        sql = f"SELECT size FROM '@/*.csv' {clause}"
        assert files.run_query(sql).table.to_pylist() == files.run_reference_query(sql).to_pylist()


def test_empty_files_are_not_sampled(files):
    for index in range(30):
        files.put_text(f"{index:02}.csv", HEADER + ROW if index == 1 else "")
    files.put_text("30.csv.gz", "")
    assert files.run_statement("FROM read_csv('@/*')") == HEADER + ROW


def test_empty_file_fails_if_it_must_be_truncated(files):
    files.put_text("0.csv", HEADER + ROW + "END\n")
    files.put_text("1.csv", "")
    files.put_bytes("2.csv.gz", b"")
    assert "1.csv" in files.get_error("FROM read_csv('@/*.csv', trailer = 'END')")
    files.put_text("0.csv", HEADER + ROW)
    assert "2.csv.gz" in files.get_error("FROM read_csv('@/*')")


@pytest.mark.parametrize("archived_index", [0, 1], ids=["in_sample", "outside_sample"])
def test_archived_file_is_refused_before_workers_start_unless_it_is_excluded(tmp_path, archived_index):
    archived_name = f"{archived_index:02}.csv"

    def archive_file(request):
        if request.path.endswith(archived_name):
            return create_s3_error(403, "InvalidObjectState")
        response, pattern = forward_request(request), rf"({archived_name}</Key>.*?<StorageClass>)\w+".encode()
        return replace(response, body=re.sub(pattern, rb"\1GLACIER", response.body))

    with start_proxied_cloud(tmp_path / "cloud") as proxied:
        files = CsvFiles(proxied.cloud, tmp_path)
        for index in range(30):
            files.put_text(f"day={index + 10}/{index:02}.csv", HEADER + ROW)
        proxied.client_proxy.handler = proxied.worker_proxy.handler = archive_file
        sql = "SELECT sum(size) AS total FROM '@/*/*.csv'"
        assert "archived files cannot be read: file_count=1," in files.get_error(sql)
        assert files.run_statement(f"{sql} WHERE day >= 12") == "total\n2800\n"


@pytest.mark.parametrize("malformed_day", [1, 3])
@pytest.mark.parametrize(("name", "body"), [("t.csv", f"{HEADER}{ROW}IBM,100,7\n"), ("t.csv.gz", "not gzip")])
def test_malformed_file_fails_only_the_queries_that_read_it(files, malformed_day, name, body):
    bucket, prefix = files.url.removeprefix("s3://").split("/", 1)
    files.cloud.create_client().put_object(Bucket=bucket, Key=f"{prefix}day={malformed_day}/{name}", Body=body.encode())
    files.put_text("day=2/t.csv", HEADER + ROW)
    sql = f"SELECT size FROM read_csv('{files.url}*/t.csv*')"
    assert files.cloud.run_query(f"{sql} WHERE day = 2").table.to_pylist() == [{"size": 100}]
    for clause in ["", "LIMIT 1", f"WHERE day = {malformed_day}", "WHERE day = 2 OR size = 1"]:
        process = files.cloud.run_command("query", f"{sql} {clause}", check=False)
        assert process.returncode == 1 and f"day={malformed_day}/{name}" in process.stderr


@pytest.mark.parametrize("option", ["columns = {'fee': 'INT', 'note': 'VARCHAR'}", "types = {'note': 'VARCHAR'}"])
def test_excluded_malformed_file_is_ignored_beside_an_empty_declared_column(files, option):
    for day in range(10, 15):
        files.put_text(f"day={day}/t.csv", "fee,note\n9,\n10,\n" + ('11,"cut' if day == 14 else ""))
    sql = f"SELECT max(fee) AS fee FROM read_csv('{files.url}*/t.csv', {option}) WHERE day = 11"
    assert files.cloud.run_query(sql).table.to_pylist() == [{"fee": 10}]


@pytest.mark.parametrize("text", ["NaN", "nan", "-inf"])
def test_column_whose_sample_has_no_finite_number_is_numeric(files, text):
    sampled_days = [10 + index * 39 // 7 for index in range(8)]
    for day in range(10, 50):
        files.put_text(f"day={day}/t.csv", "id,fee\n" + (f"1,{text}\n" if day in sampled_days else "1,9\n2,10\n"))
    sql = f"SELECT max(fee) AS fee FROM '{files.url}*/t.csv' WHERE day = 11"
    assert files.cloud.run_query(sql).table.to_pylist() == [{"fee": 10.0}]


def test_malformed_file_that_alone_has_values_in_a_column_does_not_make_it_text(files):
    sampled_days = [10 + index * 39 // 7 for index in range(8)]
    for day in range(10, 50):
        rows = "1,9\n2,10\n3" if day == 10 else "1,\n" if day in sampled_days else "1,9\n2,10\n"
        files.put_text(f"day={day}/t.csv", "id,fee\n" + rows)
    process = files.cloud.run_command("query", f"SELECT max(fee) FROM '{files.url}*/t.csv' WHERE day = 11", check=False)
    assert process.returncode == 1 and "day=10/t.csv" in process.stderr


def test_files_with_ambiguous_values_stay_in_the_sample(files):
    for day in range(10, 50):
        files.put_text(f"day={day}/t.csv", "id,d\n" + ("" if day == 10 else "1,9/1/2026\n2,10/1/2026\n"))
    process = files.cloud.run_command("query", f"SELECT max(d) FROM '{files.url}*/t.csv' WHERE day = 11", check=False)
    assert process.returncode == 1 and "is ambiguous" in process.stderr

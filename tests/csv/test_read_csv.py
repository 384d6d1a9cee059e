"""The options and errors of `read_csv`, and its use in statements."""

import subprocess

import pytest

from harness.process import build_environment, get_binary_path
from tests.support.csv_files import compress_text

COLUMNS = "columns = {'k': 'INT', 'v': 'VARCHAR'}"
# With ten files, those with the indices 4 and 8 are not sampled.
FILE_COUNT, UNSAMPLED_INDEX = 10, 4


def put_trades(files):
    for day in range(3):
        rows = (
            f"S{index * 7 % 5},2026-01-0{day + 5} 09:30:{index // 4:02},{index * 31 % 17}.25,{index}\n"
            for index in range(200)
        )
        files.put_text(f"{day}.csv.gz", "symbol,ts,price,size\n" + "".join(rows))


@pytest.mark.parametrize("worker_count", [None, 3])
def test_queries_of_csv_files_give_the_reference_answer(files, worker_count):
    put_trades(files)
    files.put_text("names/x [1].tsv", "symbol\tname\tName\nS1\tone\t1\nS2\ttwo\t2\n")
    for sql in [
        "FROM '@/*.csv.gz'",
        "SELECT count(*) AS n FROM '@/[01].csv.gz'",
        "FROM read_csv(['@/2.csv.gz', '@/0.csv.gz', '@/2.csv.gz']) LIMIT 250 OFFSET 190",
        "FROM '@/*.csv.gz' WHERE size % 3 = 0 LIMIT 5 OFFSET 100",
        "SELECT symbol, first(ts) AS a, last(price) AS b, list(size) AS c FROM '@/*.csv.gz' GROUP BY ALL",
        "SELECT size, lag(ts) OVER () AS previous FROM '@/*.csv.gz'",
        "SELECT * REPLACE (filename[-8:] AS filename) FROM read_csv('@/?.csv.gz', filename = true)",
        "SELECT f[-8:] AS f, count(*) AS n FROM read_csv_auto('@/?.csv.gz', filename := 'f') GROUP BY ALL",
        "FROM '@/*.csv.gz' t LEFT JOIN read_csv('@/**/*.tsv', delim = '\\t') n USING (symbol)",
        "SELECT a.size, b.ts FROM '@/*.csv.gz' a ASOF JOIN '@/*.csv.gz' b ON a.symbol = b.symbol AND a.ts > b.ts",
        "FROM '@/*.csv.gz' a WHERE size > (SELECT avg(size) FROM '@/*.csv.gz' b WHERE a.symbol = b.symbol)",
        "SELECT list(size) AS sizes FROM (FROM '@/1.csv.gz' WHERE size > 190 UNION ALL FROM '@/*.csv.gz')",
        "SELECT count(DISTINCT price) AS n, median(size) AS m FROM '@/*.csv.gz'",
        "PIVOT '@/*.csv.gz' ON symbol USING max(size) GROUP BY price",
        "SELECT column_name, column_type FROM (DESCRIBE '@/0.csv.gz')",
    ]:
        files.assert_matches_reference(sql, worker_count)
    assert files.run_statement("SELECT name FROM '@/names/x [1].tsv'") == "name\none\ntwo\n"


def test_writes_store_the_rows_in_order(files):
    put_trades(files)
    files.run_statement("CREATE TABLE t AS FROM '@/[01].csv.gz'", "--workers=2")
    files.run_statement("INSERT INTO t FROM read_csv('@/2.csv.gz')")
    files.run_statement("COPY (FROM '@/*.csv.gz') TO '@/copy.parquet'")
    files.run_statement(
        "CREATE VIEW v AS FROM read_csv('@/*.csv.gz', types = {'symbol': 'VARCHAR'}, nullstr = 'it''s')"
    )
    numbered_rows = "SELECT row_number() OVER () AS n, * FROM "
    for table in ["t", "v", "'@/copy.parquet'"]:
        files.assert_matches_reference(numbered_rows + table, reference_sql=numbered_rows + "'@/*.csv.gz'")


def test_vendor_file_keeps_its_spaces_and_loses_its_trailer(files):
    files.put_text(
        "TRADE.gz", "Time|Sale Condition|Price\n093000000000001| F I|1.5\n160000000000000|@   |2\nEND|20260105|2|||\n"
    )
    options = "header = true, trailer = 'END|', columns = {t: TIMESTAMP_NS, c: VARCHAR, p: 'DECIMAL(9,4)'}"
    sql = f"FROM read_csv('@/TRADE.gz', {options}, timestampformat = '%H%M%S%n')"
    assert (
        files.run_statement(sql)
        == "t,c,p\n1900-01-01T09:30:00.000000001, F I,1.5000\n1900-01-01T16:00:00,@   ,2.0000\n"
    )


@pytest.mark.parametrize(
    ("contents", "options", "expected"),
    [
        ("K,V\n1,a\n", COLUMNS, "k,v\n1,a\n"),
        ("1,a\n,\n\n", COLUMNS, "k,v\n1,a\n,\n"),
        ("", COLUMNS, "k,v\n"),
        ("k,v\n", "header = true", "k,v\n"),
        ("1\n\n2\n", "columns = {k: INT}", 'k\n1\n""\n2\n'),
        ("2025,2026\n1,2\n", "header = true", "2025,2026\n1,2\n"),
        ("k;v\r1;2,5\r", "header = true", "k,v\n1,2.5\n"),
        ("k\tv\n1\té\n".encode("utf-16"), "header = true", "k,v\n1,é\n"),
        (compress_text("k\n1\n", ".zst"), "compression = 'zstd'", "k\n1\n"),
        ("k,v\n1,\n2,NA\n", "nullstr = 'NA'", 'k,v\n1,""\n2,\n'),
        ('k,v\n1,"a\nEND"\nEND "\n\n', "trailer = 'END'", 'k,v\n1,"a\nEND"\n'),
        pytest.param('"title\r\n' * 70_000 + "k\n1\n", "skip = 70000", "k\n1\n", id="long_title"),
    ],
)
def test_file_has_its_rows(files, contents, options, expected):
    files.put_text("t", contents)
    assert files.run_statement(f"FROM read_csv('@/t', {options})") == expected


def test_declared_timestamp_without_an_offset_is_in_the_session_zone(files):
    files.put_text("t.csv", "t\n2026-01-05 09:30:00\n2026-01-05 09:30:00Z\n")
    sql = "SET TimeZone = 'America/New_York'; SELECT epoch(t) AS t FROM read_csv('@/t.csv', types = ['TIMESTAMPTZ'])"
    files.assert_matches_reference(sql)


@pytest.mark.parametrize(
    ("contents", "options", "message"),
    [
        ("k,v\n", "ignore_errors = true", "read_csv has no option `ignore_errors`"),
        ("k,v\n", "delim = '||'", "`delim` of read_csv takes one ASCII character"),
        ("k,v\n", "skip = -1", "`skip` of read_csv takes a number of lines"),
        ("k,v\n", "skip = 1, skip = 0", "the option `skip` twice"),
        ("k,v\n", "true", "options as `name = value`"),
        ("k,v\n", "types = {w: INT}", "`types` names the column `w`"),
        ("k,v\n", "types = [INT, INT, INT]", "3 types, but there are 2 columns"),
        ("k,v\n", "types = ['INT[]']", "the type INTEGER[]"),
        ("k,v\n", f"{COLUMNS}, types = [INT]", "only one of `columns` and `types`"),
        ("k,v\n", "dateformat = '%Q'", "unsupported specifier"),
        ("v,k\n1,2\n", COLUMNS, "`columns` must have the order of its first line: v, k"),
        ("key,value\n1,2\n", COLUMNS, "may be a header or a row"),
        ("title\n1,a\n3000000000,b\n", f"{COLUMNS}, skip = 1", "`@/t.csv`: line 3 has `3000000000` in column `k`"),
        ("d\n2026-01-05\n", "types = [DATE], dateformat = '%Y%m%d'", "no DATE in the format `%Y%m%d`"),
        ("d\n15.01.2026\n", "dateformat = '%m.%d.%Y'", "not in the format `%m.%d.%Y`"),
        ("k,v\n1,a\n2,b", "trailer = 'END'", "line 3 is the last, but does not start with the trailer `END`"),
        ("v,k\nA,1\nENDP,2\nEND,2\n", "trailer = 'END'", "line 4 follows a line that starts with the trailer"),
    ],
)
def test_invalid_call_is_refused_with_its_cause(files, contents, options, message):
    files.put_text("t.csv", contents)
    assert message in files.get_error(f"FROM read_csv('@/t.csv', {options})")


@pytest.mark.parametrize(
    ("sampled_value", "later_value"),
    [
        ("1", "1.5"),
        ("1", "007"),
        ("1", "9223372036854775808"),
        ("1.5", "9007199254740993"),
        ("1.5", "1,234"),
        ("1,5", "1.234"),
        ("1 000", "1,500"),
        ("1,234.5", "1,5"),
        ("99999999999999999999", "0.5"),
        ("true", "1"),
        ("2026-01-05", "2026-01-05 09:30:00"),
        ("2026-01-05", "2026-02-30"),
        ("1/15/2026", "15/1/2026"),
        ("05.01.2026", "1/5/2026"),
        ("09:30:00", "09:30:00.1234567"),
        ("2026-01-05 09:30:00", "2026-01-05 09:30:00.1234567"),
        ("2026-01-05 09:30:00", "2026-01-05 09:30:00-05:00"),
        ("2026-01-05 09:30:00Z", "2026-01-05 09:30:00"),
    ],
)
def test_value_beyond_the_sample_must_fit_exactly(files, sampled_value, later_value):
    for index in range(FILE_COUNT):
        files.put_text(f"{index}.csv", f"k|v\nA|{sampled_value}\n" + f"B|{later_value}\n" * (index == UNSAMPLED_INDEX))
    assert f"`@/4.csv`: line 3 has `{later_value}` in column `v`" in files.get_error("FROM '@/*.csv'")


@pytest.mark.parametrize(
    ("extension", "contents", "message"),
    [
        ("", b"\n", "line 2 must name the columns"),
        ("", b"v,k\na,1\n", "line 1 has the names `v,k`, but the first file has `k,v`"),
        ("", b'k,v\n1,"a\nb"\n2', "line 4 has 1 fields instead of 2: `2`"),
        ("", b"k,v\n1,a,b\n", "line 2 has 3 fields instead of 2: `1,a,b`"),
        ("", b'k,v\n1,"a\n2,b\n', 'line 2 has a `"` without its closing quote'),
        pytest.param("", b'k,v\n1,"a\n' + b"2,b\n" * 700_000, "line 2 starts a row of over", id="long_row"),
        ("", b"k,v\n1,a\n2,\xe9\n", "line 3 is not UTF-8"),
        ("", b"k,v\n1,\xc3", "line 2 is not UTF-8"),
        (".gz", b"", "its Gzip data is truncated"),
        (".gz", compress_text("k,v\n1,a\n", ".gz")[:-4], "its Gzip data is truncated"),
        (
            ".gz",
            compress_text("k,v\n1,a\n", ".gz", 1)[:-8] + b"\0\0\0\0\x08\0\0\0",
            "its Gzip data is truncated or corrupt",
        ),
        (".zst", compress_text("k,v\n1,a\n", ".zst")[:-1], "its Zstandard data is truncated"),
    ],
)
def test_bad_file_beyond_the_sample_fails_the_write(files, extension, contents, message):
    for index in set(range(FILE_COUNT)) - {UNSAMPLED_INDEX}:
        files.put_text(f"{index}.csv", "k,v\n1,a\n")
    files.put_bytes(f"{UNSAMPLED_INDEX}.csv{extension}", contents)
    assert f"`@/4.csv{extension}`: {message}" in files.get_error("CREATE TABLE t AS FROM read_csv('@/*')")
    assert "does not exist" in files.get_error("FROM t")


def test_url_without_files_is_refused(files):
    files.put_text("day/t.csv", "k\n1\n")
    for url in ["@/day", "@/day/", "@/*.csv", "@/day/t"]:
        assert f"no file matches `{url}`" in files.get_error(f"FROM read_csv(['@/day/t.csv', '{url}'])")


def test_shell_reads_a_file(files):
    files.put_text("t.csv.gz", "k;v\n1;a\n")
    (files.directory / "script.sql").write_text(f"FROM read_csv('{files.url}t.csv.gz', delim = ';');\n")
    with (files.directory / "script.sql").open() as script:
        environment = build_environment(files.cloud.variables)
        assert subprocess.check_output([get_binary_path(), "shell"], stdin=script, env=environment) == b"k,v\n1,a\n"


@pytest.mark.parametrize(
    ("contents", "options"),
    [
        ("1/15/2026,IBM\n1/16/2026,A\n", ""),
        ("IBM;N;2,25\nA;N;3,5\n", ""),
        ("093000,IBM\n093001,A\n", ", types = ['INT']"),
    ],
)
def test_first_row_of_regional_or_padded_values_is_not_taken_for_a_header(files, contents, options):
    files.put_text("t.csv", contents)
    assert "may be a header or a row" in files.get_error(f"FROM read_csv('@/t.csv'{options})")
    assert files.run_statement(f"SELECT count(*) AS n FROM read_csv('@/t.csv', header = false{options})") == "n\n2\n"


def test_timestampformat_decides_the_order_of_day_and_month_and_the_zone(files):
    sql = "SET TimeZone = 'America/New_York'; SELECT t::VARCHAR AS t FROM read_csv('@/t.csv', timestampformat = {})"
    files.put_text("t.csv", "t\n01.02.2026 09:30\n01.03.2026 09:30:05\n")
    assert "not in the format" in files.get_error(sql.format("'%m.%d.%Y %H:%M'"))
    for text, options in [
        ("05/01/26 09:30:00", "'%d/%m/%y %H:%M:%S', types = ['TIMESTAMPTZ']"),
        ("2026-01-05 14:30:00Z", "'%d/%m/%y %H:%M:%S', types = ['TIMESTAMPTZ']"),
        ("05/01/26 15:30 +0100", "'%d/%m/%y %H:%M %z', types = ['TIMESTAMPTZ']"),
    ]:
        files.put_text("t.csv", f"t\n{text}\n")
        assert files.run_statement(sql.format(options)) == "t\n2026-01-05 09:30:00-05\n"

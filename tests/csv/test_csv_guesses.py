"""No stray value, shifted row, later header or named format changes a value silently."""

import pytest

COLUMNS = "columns = {symbol: VARCHAR, price: DOUBLE, size: BIGINT}"
HEADER, ROWS = "symbol,price,size\n", "IBM,185.25,100\nMSFT,402.5,300\n"
# With ten files, the one with this index is not sampled.
FILE_COUNT, UNSAMPLED_INDEX = 10, 4


def put_archive(files, usual_text, unsampled_text):
    for index in range(FILE_COUNT):
        files.put_text(f"{index}.csv", unsampled_text if index == UNSAMPLED_INDEX else usual_text)


@pytest.mark.parametrize("delimiter", ",;|\t")
@pytest.mark.parametrize(
    "prices", [("101.250", "99.875", "101,5"), ("101,250", "99,875", "101.5"), ("101.250", "99,875", "101")]
)
def test_stray_separator_is_refused(files, delimiter, prices):
    files.put_text("t.csv", f"price{delimiter}yield\n" + "".join(f'"{price}"{delimiter}4.125\n' for price in prices))
    assert "different decimal separators" in files.get_error("FROM '@/t.csv'")


@pytest.mark.parametrize("delimiter", ",|\t")
@pytest.mark.parametrize("rows", [[("101.250", "1"), ("1.101,5", "2")], [("101.250", "1.101,5")]])
def test_point_means_thousands_only_between_semicolons(files, delimiter, rows):
    files.put_text("t.csv", f"a{delimiter}b\n" + "".join(f'"{a}"{delimiter}"{b}"\n' for a, b in rows))
    assert "`101.250` may mean thousands or decimals" in files.get_error("FROM '@/t.csv'")


@pytest.mark.parametrize("options", ["header = true", f"header = true, {COLUMNS}"])
@pytest.mark.parametrize("line_end", ["\n", ",\n"])
def test_row_with_an_empty_surplus_field_is_refused(files, options, line_end):
    rows = ["IBM,185.25,", "MSFT,402.5,300"]
    files.put_text("good.csv", HEADER + "".join(row + line_end for row in rows))
    assert files.run_statement(f"SELECT sum(size) AS n FROM read_csv('@/good.csv', {options})") == "n\n300\n"

    files.put_text("bad.csv", HEADER + "".join(row + line_end for row in ["BKNG,5,120,", *rows]))
    field_count = 3 + line_end.count(",")
    expected = f"line 2 has {field_count + 1} fields instead of {field_count}"
    assert expected in files.get_error(f"FROM read_csv('@/bad.csv', {options})")


@pytest.mark.parametrize(
    ("usual_text", "unsampled_text", "options"),
    [
        (ROWS, HEADER + ROWS, ""),
        (ROWS, HEADER.upper() + ROWS, ", header = false"),
        (HEADER + ROWS, HEADER + ROWS.replace("\n", f"\n{HEADER}"), ", header = true"),
    ],
)
def test_later_header_is_no_row_whichever_columns_are_read(files, usual_text, unsampled_text, options):
    put_archive(files, usual_text, unsampled_text)
    for aggregate in ["count(*)", "count(symbol)", "count(price)"]:
        assert files.run_statement(f"SELECT {aggregate} AS n FROM read_csv('@/*', {COLUMNS}{options})") == "n\n20\n"


def test_later_header_with_other_names_is_refused(files):
    put_archive(files, ROWS, "ticker,px,qty\n" + ROWS)
    error = files.get_error(f"SELECT count(*) FROM read_csv('@/*', {COLUMNS})")
    assert "`@/4.csv`: line 1 has words in place of all numbers" in error


def test_text_columns_without_a_header_keep_a_row_of_their_names(files):
    files.put_text("t.csv", "a,b\nx,y\na,b\n")
    files.assert_matches_reference("FROM read_csv('@/t.csv', header = false, columns = {a: VARCHAR, b: VARCHAR})")


@pytest.mark.parametrize(
    ("contents", "options", "message"),
    [
        ("date,1,2\n2026-01-05,4.1,4.2\n", "columns = {d: DATE, a: DOUBLE, b: DOUBLE}", "may be a header or a row"),
        ("IBM,NA\nMSFT,402.5\n", "nullstr = 'NA'", "its first line has the value `NA`"),
    ],
)
def test_first_line_with_names_and_values_is_refused(files, contents, options, message):
    files.put_text("t.csv", contents)
    assert message in files.get_error(f"FROM read_csv('@/t.csv', {options})")


@pytest.mark.parametrize(
    ("values", "data_type"),
    [
        (["2016-12-31 23:59:60.5", "2017-01-01 00:00:00.25"], "VARCHAR"),
        (["23:59:60", "23:59:59"], "VARCHAR"),
        (["+442079460000", "2025550100"], "VARCHAR"),
        (["92343E102", "594918104"], "VARCHAR"),
        (["2026-01-15 09:30-12:00", "2026-01-16 10:30-12:00"], "VARCHAR"),
        (["+25000000", "-1000000"], "BIGINT"),
        (["250e3", "100e3"], "DOUBLE"),
        (["250E3", "900.5"], "DOUBLE"),
        (["2026-03-06 00:00-05:00", "2026-03-09 00:00-04:00"], "TIMESTAMP WITH TIME ZONE"),
        (["2026-01-15 04:00-05:00", "2026-01-15 09:30-05:00"], "TIMESTAMP WITH TIME ZONE"),
    ],
)
def test_column_that_a_type_would_change_stays_text(files, values, data_type):
    files.put_text("t.csv", "k,v\n" + "".join(f"1,{value}\n" for value in values))
    table = files.run_query("SELECT typeof(v) AS type, v FROM '@/t.csv'").table
    assert table["type"].to_pylist() == [data_type] * 2
    assert data_type != "VARCHAR" or table["v"].to_pylist() == values


@pytest.mark.parametrize(
    ("usual_value", "value"), [("594918104", "92343E102"), ("2016-12-31 09:30", "2016-12-31 23:59:60")]
)
def test_value_beyond_the_sample_that_a_type_would_change_is_refused(files, usual_value, value):
    put_archive(files, f"k,v\nA,{usual_value}\n", f"k,v\nA,{value}\n")
    assert f"`@/4.csv`: line 2 has `{value}`" in files.get_error("FROM '@/*.csv'")


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("2026-01-05T09:30:00Z", "timestampformat = '%Y-%m-%dT%H:%M:%SZ', types = {v: TIMESTAMPTZ}"),
        ("2026-01-05 09:30:00+01:00", "timestampformat = '%Y-%m-%d %H:%M:%S+01:00', types = {v: TIMESTAMPTZ}"),
        ("05/01/2026 19:30:00 -0500", "dateformat = '%d/%m/%Y %H:%M:%S %z'"),
        ("05/01/2026 19:30:00 -0500", "timestampformat = '%d/%m/%Y %H:%M:%S %z'"),
        ("05/01/2026 19:30:00 Asia/Tokyo", "timestampformat = '%d/%m/%Y %H:%M:%S %Z'"),
    ],
)
def test_named_format_with_a_zone_gives_the_reference_value(files, text, options):
    files.put_text("t.csv", f"k,v\n1,{text}\n")
    files.assert_matches_reference(
        f"SET TimeZone = 'America/New_York'; SELECT strftime(v, '%c') AS v FROM read_csv('@/t.csv', {options})"
    )


def test_ticker_named_total_is_data_beside_empty_fields(files):
    files.put_text("t.csv", "symbol,series,note,size,\nTITAN,EQ,,910,\nTOTAL,EQ,,145,\nTRENT,BE,x,620,\n")
    files.assert_matches_reference("SELECT symbol, size FROM '@/t.csv'")


def test_rows_of_totals_are_refused_although_another_row_has_their_empty_field(files):
    files.put_text("t.csv", "k,note,v\nTotal,,450\nA,,100\nB,x,350\nTotal,,450\n")
    assert "line 2 is a row of totals" in files.get_error("FROM '@/t.csv'")


def test_word_total_in_a_later_field_of_a_last_row_is_data(files):
    put_archive(files, "k,kind,v\nA,x,1\n", "k,kind,v\nIBM,total,7\n")
    files.assert_matches_reference("FROM '@/*.csv'")


def test_concatenated_files_may_end_only_their_rows_with_a_delimiter(files):
    files.put_text("t.csv", 2 * (HEADER + ROWS.replace("\n", ",\n")))
    assert files.run_statement("SELECT sum(size) AS n FROM '@/t.csv'") == "n\n800\n"


@pytest.mark.parametrize(
    ("text", "timestamp_format", "expected"),
    [
        ("2026-02-01", "%Y-%m-01", "2026-02-01 00:00:00-05"),
        ("2026-01-05_09-30-00", "%Y-%m-%d_%H-%M-00", "2026-01-05 09:30:00-05"),
        ("05.01.2026 09:30 MEZ", "%d.%m.%Y %H:%M MEZ", "2026-01-05 09:30:00-05"),
        ("Jan 05 09:30:00 UTC 2026", "%b %d %H:%M:%S UTC %Y", "2026-01-05 04:30:00-05"),
    ],
)
def test_literal_of_a_format_is_a_zone_only_after_the_time(files, text, timestamp_format, expected):
    files.put_text("t.csv", f"k,v\n1,{text}\n")
    source = f"read_csv('@/t.csv', timestampformat = '{timestamp_format}', types = {{v: TIMESTAMPTZ}})"
    sql = f"SET TimeZone = 'America/New_York'; SELECT v::VARCHAR AS v FROM {source}"
    assert files.run_statement(sql) == f"v\n{expected}\n"


def test_last_row_of_totals_beyond_the_sample_is_refused(files):
    put_archive(files, HEADER + ROWS, HEADER + ROWS + "Total,587.75,400\n")
    assert "`@/4.csv`: line 4 is a row of totals" in files.get_error("SELECT sum(size) FROM '@/*.csv'")

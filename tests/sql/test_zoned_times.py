"""A zoned time is read in UTC, and meets no time of another offset. Output files keep it, and UUIDs."""

from datetime import time

import duckdb
import pytest

from harness.dataset import load_dataset
from harness.process import CommandError
from tests.support.parquet_files import read_values

NEW_YORK = "SET TimeZone = 'America/New_York';"
ORDER_ID, DIGEST = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "d41d8cd98f00b204e9800998ecf8427e"
ROW = f"""SELECT TIMETZ '10:00:00+00' AS clock, TIME '10:00:00' AS plain, '10:00:00+02' AS text, '10:00:00+00' AS utc,
    UUID '{ORDER_ID}' AS u, {{'clock': clock, 'u': u}} AS parent"""


def load_row(cloud, directory):
    duckdb.execute(f"COPY ({ROW}) TO '{directory}/0.parquet'")
    return load_dataset(cloud, {"t": directory}).cloud


@pytest.fixture(scope="module")
def clocks(cloud, tmp_path_factory):
    return load_row(cloud, tmp_path_factory.mktemp("clocks"))


@pytest.mark.parametrize(
    "condition",
    [
        "clock < '08:00:00'",
        "clock = plain",
        "(SELECT avg(clock) FROM t) < '08:00:00'",
        "clock = text[:8]",
        "clock IN (SELECT plain FROM t)",
        "clock IN (FROM (VALUES (TIME '11:00:00+00'), ('10:00:00')))",
        "list_transform([clock], lambda x: x < '08:00:00')[1]",
        "getvariable('v') < '08:00:00'",
    ],
)
def test_a_zoned_time_meets_no_time_of_the_session_zone(clocks, condition):
    sql = f"SET VARIABLE v = (SELECT clock FROM t); FROM t WHERE {condition}"
    with pytest.raises(CommandError, match="is stored as TIME WITH TIME ZONE"):
        clocks.run_query(NEW_YORK + sql)
    clocks.run_query(f"SET TimeZone = 'Etc/UTC'; {sql}")


@pytest.mark.parametrize(
    "condition",
    [
        "clock = '10:00:00+00'",
        "clock = utc",
        "clock >= (SELECT avg(clock) FROM t)",
        "clock::TIME = plain",
        "clock IN (SELECT max(parent.clock) FROM t)",
        "CASE WHEN u NOTNULL THEN clock END = parent.clock",
        "clock IN (SELECT lag(clock, 1, clock) OVER () FROM t UNION ALL SELECT NULL)",
        "hour((DATE '2026-01-01' + clock::TIME) AT TIME ZONE 'UTC') = 5",
        "hour(DATE '2026-01-01' + clock) = 5",
        "hour(DATE '2026-01-01' + plain) = hour(clock)",
    ],
)
def test_a_zoned_time_meets_a_time_in_utc_in_any_session(clocks, condition):
    assert read_values(clocks, f"{NEW_YORK} SELECT count(*) FROM t WHERE {condition}") == [1]


@pytest.mark.parametrize("condition", ["plain = text", "plain = text AND clock = utc"])
def test_a_plain_time_is_compared_with_text_beside_a_zoned_time(clocks, condition):
    assert read_values(clocks, f"SELECT count(*) FROM t WHERE {condition}") == [1]


@pytest.mark.parametrize(
    "condition",
    [
        "list_transform([text], lambda x: x = clock)[1]",
        "list_transform([clock], lambda x: x = '10:00:00+02')[1]",
        "clock IN (SELECT text FROM t)",
        "text IN (SELECT clock FROM t)",
    ],
)
def test_the_offset_of_text_is_checked_in_lambdas_and_subqueries(clocks, condition):
    with pytest.raises(CommandError, match="a time that has another offset"):
        clocks.run_query(f"FROM t WHERE {condition}")


def test_an_evaluated_variable_keeps_a_zoned_time(clocks):
    # `LIMIT` makes the variable a query of its own.
    prefix = "SET VARIABLE v = (SELECT {'clock': clock, 'u': u, 'n': 1} FROM t); SELECT count(*) FROM t WHERE"
    suffix = "LIMIT getvariable('v').n"
    condition = f"getvariable('v').clock = clock AND getvariable('v').u = '{ORDER_ID.upper()}'"
    assert read_values(clocks, f"{NEW_YORK} {prefix} {condition} {suffix}") == [1]
    with pytest.raises(CommandError, match="a time that has another offset"):
        clocks.run_query(f"{prefix} getvariable('v').clock = '10:00:00+02' {suffix}")


def test_insert_takes_only_times_in_utc(cloud, tmp_path):
    cloud = load_row(cloud, tmp_path)
    for statement in [
        f"{NEW_YORK} INSERT INTO t (clock) VALUES ('11:00:00+00'), ('12:00:00')",
        f"{NEW_YORK} INSERT INTO t (clock) SELECT plain FROM t",
        "INSERT INTO t (parent) VALUES ({'clock': '12:00:00+02', 'u': NULL})",
    ]:
        with pytest.raises(CommandError, match="is stored as TIME WITH TIME ZONE"):
            cloud.run_command("query", statement)
    cloud.run_command("query", f"{NEW_YORK} INSERT INTO t FROM t")
    cloud.run_command(
        "query", f"{NEW_YORK} INSERT INTO t (clock, plain) VALUES ('11:00:00+00', '12:00:00+02'), (NULL, '12:00')"
    )
    rows = [[time(10), time(10)], [time(10), time(10)], [time(11), time(12)], [None, time(12)]]
    assert read_values(cloud, "SELECT [clock, plain] FROM t ORDER BY clock") == rows


def test_an_inserted_uuid_beside_a_time_does_not_change_the_text_of_other_rows(cloud, tmp_path):
    cloud = load_row(cloud, tmp_path)
    cloud.run_command("query", "CREATE TABLE labels AS SELECT {'clock': plain, 'u': text} AS label FROM t LIMIT 0")
    rows = f"((SELECT {{'clock': plain, 'u': u}} FROM t)), ({{'clock': '11:00:00', 'u': '{DIGEST}'}})"
    cloud.run_command("query", f"INSERT INTO labels VALUES {rows}")
    assert read_values(cloud, "SELECT label.u FROM labels ORDER BY 1") == [ORDER_ID, DIGEST]


@pytest.mark.parametrize("row_count", [1, 20_000])
def test_an_output_file_has_the_types_of_parquet(clocks, tmp_path, row_count):
    path = tmp_path / "output.parquet"
    sql = f"SELECT {{'delay': INTERVAL 1 DAY, 'u': u}} AS event, t.* FROM t, range({row_count})"
    clocks.run_command("query", "--output", str(path), sql)
    columns = "typeof(u), typeof(event.u), typeof(clock), typeof(plain), event.u::VARCHAR, parent.clock::VARCHAR"
    expected = ("UUID", "UUID", "TIME WITH TIME ZONE", "TIME", ORDER_ID, "10:00:00+00", row_count)
    assert duckdb.execute(f"SELECT {columns}, count(*) FROM '{path}' GROUP BY ALL").fetchall() == [expected]


def test_a_union_has_the_time_type_of_its_first_stored_column(clocks):
    sql = "SELECT c::VARCHAR FROM (SELECT {} AS c FROM t UNION ALL SELECT clock FROM t)"
    assert read_values(clocks, NEW_YORK + sql.format("plain")) == ["10:00:00"] * 2
    with pytest.raises(CommandError, match="is stored as TIME WITH TIME ZONE"):
        clocks.run_query(sql.format("NULL"))


@pytest.mark.parametrize(
    "first", ["plain + INTERVAL 0 HOUR", "TIME '10:00:00'", "plain::VARCHAR::TIME", "NULL AS c UNION ALL SELECT plain"]
)
def test_a_union_that_starts_with_a_computed_plain_time_is_plain(clocks, first):
    sql = f"SELECT c::VARCHAR FROM (SELECT {first} FROM t UNION ALL SELECT clock FROM t) u(c) WHERE c IS NOT NULL"
    assert read_values(clocks, NEW_YORK + sql) == ["10:00:00"] * 2


@pytest.fixture(scope="module")
def times(cloud, tmp_path_factory):
    """Without UUIDs, which change the plan of a set operation."""
    directory = tmp_path_factory.mktemp("times")
    duckdb.execute(f"COPY (SELECT clock, plain FROM ({ROW})) TO '{directory}/0.parquet'")
    return load_dataset(cloud, {"t": directory}).cloud


@pytest.mark.parametrize("quantifier", ["", "ALL"])
@pytest.mark.parametrize(("operator", "expected"), [("INTERSECT", ["10:00:00"]), ("EXCEPT", [])])
def test_intersect_and_except_have_the_time_type_of_their_first_stored_column(times, operator, quantifier, expected):
    sql = f"{NEW_YORK} SELECT c::VARCHAR FROM (SELECT {{}} AS c FROM t {operator} {quantifier} SELECT {{}} FROM t)"
    assert read_values(times, sql.format("plain", "clock")) == expected
    with pytest.raises(CommandError, match="is stored as TIME WITH TIME ZONE"):
        times.run_query(sql.format("clock", "plain").replace("c::VARCHAR", "count(*)"))


def test_long_chain_of_except_on_times_stays_within_the_operator_limit(times):
    sql = "SELECT plain FROM t" + " EXCEPT SELECT TIME '11:00:00'" * 30
    assert read_values(times, NEW_YORK + sql) == [time(10)]


@pytest.mark.parametrize("function", ["max", "first_value", "mode"])
@pytest.mark.parametrize(
    "frame",
    ["RANGE INTERVAL 1 MONTH PRECEDING", "ROWS 1 PRECEDING EXCLUDE TIES", "RANGE '1 month' PRECEDING EXCLUDE TIES"],
)
def test_windows_keep_types_in_every_frame(clocks, function, frame):
    sql = f"""SELECT {function}({{}}) OVER (ORDER BY day {frame}) {{}}
        FROM (SELECT *, DATE '2026-01-05' + rowid::INTEGER AS day FROM t)"""
    assert read_values(clocks, sql.format("u", f"= '{ORDER_ID.upper()}'")) == [True]
    with pytest.raises(CommandError, match="TIME WITH TIME ZONE"):
        clocks.run_query(sql.format("clock", "< '11:00:00+02'"))


DAYS = "(SELECT *, DATE '2026-01-05' AS day FROM t)"
ADDED_TIMES = "list_transform([clock], lambda x: day + x)"
NESTED_TIMES = "list_transform([[1]], lambda x: list_transform(x, lambda y: day + (plain + to_hours(y))))"


@pytest.mark.parametrize("setting", ["SET TimeZone = 'UTC';", NEW_YORK])
@pytest.mark.parametrize(
    "query",
    [
        f"SELECT day + clock, clock + day, day + plain, day + clock::TIME, DATE 'infinity' + clock FROM {DAYS}",
        f"SELECT (day + clock) AT TIME ZONE 'Asia/Tokyo', day + parent.clock + INTERVAL 1 DAY FROM {DAYS}",
        f"SELECT day + clock, max(day) + min(clock) FROM {DAYS} GROUP BY day + clock",
        f"SELECT (SELECT day + clock), list_transform([clock], lambda x: day + x)[1] FROM {DAYS}",
        f"SELECT day + list_transform([clock], lambda x: x)[1], list_transform([plain], lambda x: day + x) FROM {DAYS}",
        f"SELECT {ADDED_TIMES}[1] FROM {DAYS} GROUP BY {ADDED_TIMES}",
        f"SELECT {ADDED_TIMES.replace('clock', 'plain')}[1], {ADDED_TIMES}[1] FROM {DAYS}",
        f"SELECT {NESTED_TIMES}[1][1] FROM {DAYS} GROUP BY {NESTED_TIMES}",
        f"WITH c AS (SELECT day, max(clock) AS clock FROM {DAYS} GROUP BY day) SELECT c.day + d.clock FROM c, c d",
        f"SELECT column_type FROM (DESCRIBE SELECT day + clock FROM {DAYS})",
        f"SELECT count(*) FROM {DAYS} WHERE day + clock = TIMESTAMPTZ '2026-01-05 10:00:00+00'",
    ],
)
def test_a_date_and_a_zoned_time_add_up_to_an_instant(clocks, setting, query):
    sql = f"{setting} SELECT COLUMNS(*)::VARCHAR FROM ({query})"
    expected = duckdb.connect().execute(f"CREATE TABLE t AS {ROW}; {sql}").fetchall()
    assert [tuple(column[0].as_py() for column in clocks.run_query(sql).table.columns)] == expected


def test_type_name_of_a_date_plus_a_zoned_time_has_the_zone(clocks):
    sql = "SELECT typeof(DATE '2026-01-05' + clock) AS zoned, typeof(DATE '2026-01-05' + clock::TIME) AS plain FROM t"
    assert clocks.run_query(sql).table.to_pylist() == [{"zoned": "TIMESTAMP WITH TIME ZONE", "plain": "TIMESTAMP"}]

"""Listings, variables and macros give the same answers in one text, in single statements, and through views."""

import uuid
from datetime import date, datetime
from pathlib import Path

import pandas
import pytest

from harness.process import CommandError, get_binary_path

CREATE_TABLE = "CREATE TEMP TABLE x AS SELECT 1 AS k"
COUNT_COLUMNS = "SELECT count(*) FROM information_schema.columns WHERE table_name = 'x'"
COUNT_TABLES = "SELECT count(*) FROM information_schema.tables WHERE table_name = 'x'"
READ_VARIABLE = "SELECT getvariable('v')"


@pytest.fixture
def tables(cloud):
    """An empty catalog for each test, since the tests change it."""
    return cloud.with_catalog(f"catalog-{uuid.uuid4().hex}")


@pytest.mark.parametrize("is_one_text", [False, True])
@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        ([f"SET VARIABLE v = ({COUNT_TABLES})", CREATE_TABLE, READ_VARIABLE], 0),
        ([CREATE_TABLE, f"SET VARIABLE v = ({COUNT_COLUMNS})", READ_VARIABLE], 1),
        ([f"CREATE TEMP TABLE x AS {COUNT_TABLES}", "FROM x"], 0),
        (["CREATE TEMP TABLE x AS SELECT floor(1.5)", "CREATE MACRO floor(x) AS 7", "FROM x"], 1),
        (["CREATE TEMP TABLE x AS SELECT trim(' a')", "CREATE MACRO trim(x) AS 'b'", "FROM x"], "a"),
        (["SET VARIABLE v = coalesce(getvariable('v'), 5)", READ_VARIABLE], 5),
        (["SET VARIABLE v = (SELECT count(*) FROM range(1))", "FROM range(5) LIMIT getvariable('v')"], 0),
        (["SET VARIABLE v = (SELECT 'day')", "SELECT date_part(getvariable('v'), DATE '2026-01-06')"], 6),
        ([CREATE_TABLE, f"CREATE TEMP VIEW a AS {COUNT_COLUMNS}", "CREATE TEMP VIEW b AS FROM a", "FROM b"], 1),
        ([f"CREATE TEMP VIEW a AS {COUNT_COLUMNS}", CREATE_TABLE, "FROM a"], 1),
        ([CREATE_TABLE, f"CREATE MACRO m() AS TABLE {COUNT_COLUMNS}", "FROM m()"], 1),
        ([f"CREATE VIEW a AS {COUNT_COLUMNS}", "CREATE VIEW b AS FROM a", "CREATE VIEW x AS SELECT 1", "FROM b"], 1),
        ([CREATE_TABLE, "CREATE VIEW a AS SELECT 1", "SHOW TABLES FROM memory"], "a"),
    ],
)
def test_statements_take_effect_in_order(connection, statements, expected, is_one_text):
    texts = [";".join(statements)] if is_one_text else statements
    assert [connection.sql(text) for text in texts][-1].to_rows() == [(expected,)]


def test_session_view_lists_columns_of_table_of_later_text(connection):
    connection.sql(f"CREATE TEMP VIEW a AS {COUNT_COLUMNS}")
    assert connection.sql(f"{CREATE_TABLE}; FROM a").to_rows() == [(1,)]


def test_variable_has_at_most_one_row(coldq, connection):
    connection.sql("SET VARIABLE v = unnest([]::INT[])")
    assert connection.sql(READ_VARIABLE).to_rows() == [(None,)]
    with pytest.raises(coldq.ProgrammingError, match="2 rows"):
        connection.sql("SET VARIABLE v = unnest([1, 2])")


@pytest.mark.parametrize("lifetime", ["TEMP", "PERSISTENT"])
def test_drop_macro_table_keeps_scalar_macro(coldq, connection, lifetime):
    connection.sql(f"CREATE {lifetime} MACRO m(x) AS x + 1; CREATE {lifetime} MACRO t(x := (1)) AS TABLE SELECT x")
    connection.sql("DROP MACRO TABLE IF EXISTS m; DROP MACRO TABLE t")
    for name in ("m", "t"):
        with pytest.raises(coldq.ProgrammingError, match="does not exist"):
            connection.sql(f"DROP MACRO TABLE {name}")
    assert connection.sql("SELECT m(1)").to_rows() == [(2,)]


def test_qualifier_selects_table_macro(coldq, connection):
    connection.sql("CREATE PERSISTENT MACRO m() AS TABLE SELECT 1 AS n")
    connection.sql("CREATE TEMP MACRO m() AS TABLE SELECT n + 1 FROM memory.m()")
    connection.sql("CREATE VIEW v AS FROM memory.main.m()")
    assert connection.sql("FROM memory.m(), m(), main.M(), temp.m(), v").to_rows() == [(1, 2, 2, 2, 1)]
    with pytest.raises(coldq.ProgrammingError, match="table function"):
        connection.sql("FROM nosuch.m()")


def test_stored_view_with_refused_syntax_fails_only_its_readers(tables):
    """Commit e11a78a wrote the catalog: the views `plain`, `chained`, which has `0 < n < 3`, and `reader` of that."""
    tables.upload_directory(Path(__file__).parents[1] / "data/catalog-version-2-syntax", "old-syntax")
    cloud = tables.with_catalog("old-syntax")
    listing = cloud.run_command("query", "SELECT table_name FROM information_schema.columns")
    assert listing.stdout == "table_name\nplain\n"
    with pytest.raises(CommandError, match="in view `chained`"):
        cloud.run_command("query", "FROM reader")


def test_nested_nan_beside_date_is_null(connection):
    day, nan = date(2026, 1, 6), float("nan")
    fills = [{"price": 1.5, "venue": "A", "days": [day]}, {"price": nan, "venue": nan, "days": [day, nan]}]
    query = "SELECT sum(fill.price), count(fill.venue), sum(list_count(fill.days)) FROM t"
    assert connection.sql(query, tables={"t": pandas.DataFrame({"fill": fills})}).to_rows() == [(1.5, 1, 2)]


def test_frame_with_cut_column_can_be_registered(connection):
    connection.register_table("t", pandas.DataFrame({"bucket": pandas.cut([1, 5], [0, 2, 10]), "n": [1, 2]}))
    assert connection.sql("SELECT count(DISTINCT bucket), sum(n) FROM t").to_rows() == [(2, 3)]


def test_series_with_different_labels_are_refused(connection):
    columns = {"a": pandas.Series([1, 2], ["x", "y"]), "b": pandas.Series([3, 4], ["y", "z"])}
    with pytest.raises(TypeError, match="index labels"):
        connection.sql("FROM t", tables={"t": columns})


def test_date_offset_is_exact_or_refused(connection):
    start, query = datetime(2026, 1, 6), "SELECT TIMESTAMP '2026-01-06' + ?"
    for offset in (3 * pandas.DateOffset(months=1, hours=2), -pandas.DateOffset(weeks=1), pandas.DateOffset(2)):
        assert connection.sql(query, [offset]).to_rows() == [(start + offset,)]
    for arguments in ({"month": 3}, {"weekday": 2}, {"hours": 1.5}, {"days": 1, "normalize": True}):
        with pytest.raises(TypeError, match="not an interval"):
            connection.sql(query, [pandas.DateOffset(**arguments)])


def test_script_with_method_calls_on_own_lines_is_split_in_linear_time(start_process, tmp_path):
    """Quadratic splitting would take hours. The timeout only ends such a run."""
    statement = "SELECT ('a;')\n.upper()\n.reverse() AS s;\n"
    (tmp_path / "script.sql").write_text(statement * 2 + ".quit\n" + statement * 50_000)
    process = start_process("sh", "-c", 'exec "$0" shell < "$1"', get_binary_path(), tmp_path / "script.sql")
    stdout, stderr = process.communicate(timeout=120)
    assert stdout.split() == ["s", ";A", "s", ";A"], stderr

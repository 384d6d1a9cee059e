"""Variables as constant arguments, macros of both kinds with one name, and views that list their own columns."""

import uuid

import pytest

COUNT_COLUMNS = "SELECT count(*) AS n FROM information_schema.columns"


@pytest.fixture
def tables(cloud):
    """An empty catalog for each test, since the tests change it."""
    return cloud.with_catalog(f"catalog-{uuid.uuid4().hex}")


@pytest.mark.parametrize(
    ("value", "item", "expected"),
    [
        ("0.5", "quantile_disc(range, getvariable('q'))", "1"),
        ("NULL", "coalesce(getvariable('q'), 'x')", "x"),
        ("'%Y'", "strftime(DATE '2026-01-01', getvariable('q'))", "2026"),
        ("'b+'", "'abb' ~ getvariable('q')", "true"),
        ("1", "sum(range) OVER (ORDER BY range ROWS getvariable('q') PRECEDING)", "3"),
    ],
)
def test_variable_from_subquery_is_constant_argument_in_its_text(cloud, value, item, expected):
    text = f"SET VARIABLE q = (SELECT {value}); SELECT {item} AS n FROM range(3) ORDER BY n DESC LIMIT 1"
    assert cloud.run_command("query", text).stdout == f"n\n{expected}\n"


def test_table_macro_does_not_replace_scalar_macro(cloud):
    text = "CREATE MACRO f(x) AS x + 1; CREATE OR REPLACE MACRO f(x) AS TABLE SELECT x AS n; SELECT f(n) AS n FROM f(1)"
    assert cloud.run_command("query", text).stdout == "n\n2\n"


@pytest.mark.parametrize("lifetime", ["TEMP", "PERSISTENT"])
def test_macros_of_one_name_are_created_and_dropped_separately(coldq, connection, tables, lifetime):
    connection.sql(f"CREATE {lifetime} MACRO f(x) AS x + 1 -- scalar; one")
    connection.sql(f"CREATE {lifetime} MACRO f(x) AS TABLE SELECT x AS n, ';' AS s")
    with pytest.raises(coldq.ProgrammingError, match="exists already"):
        connection.sql(f"CREATE {lifetime} MACRO f(x) AS x")
    connection.sql(f"CREATE OR REPLACE {lifetime} MACRO f(x) AS x + 2")
    assert connection.sql("SELECT f(n) FROM f(1)").to_rows() == [(3,)]
    assert tables.run_command("table", "list").stdout.count("f\tmacro\tCREATE PERSISTENT") == 2 * (lifetime != "TEMP")
    connection.sql("DROP MACRO f")
    assert connection.sql("FROM f(1)").to_rows() == [(1, ";")]
    connection.sql(f"CREATE {lifetime} MACRO f(x) AS x + 3; DROP MACRO TABLE f")
    assert connection.sql("SELECT f(1)").to_rows() == [(4,)]
    with pytest.raises(coldq.ProgrammingError, match="table function `f`"):
        connection.sql("FROM f(1)")


def test_shared_qualifier_of_temporary_macro_is_explained(coldq, connection):
    with pytest.raises(coldq.ProgrammingError, match="table macro `m` is temporary"):
        connection.sql("CREATE MACRO m() AS TABLE SELECT 1; FROM memory.m()")


@pytest.mark.parametrize("lifetime", ["TEMP", ""])
def test_view_of_columns_lists_itself_and_later_views(connection, lifetime):
    connection.sql(f"CREATE {lifetime} VIEW a AS {COUNT_COLUMNS}")
    assert connection.sql("FROM a").to_rows() == [(1,)]
    connection.sql(f"CREATE {lifetime} VIEW b AS SELECT n, ({COUNT_COLUMNS}) AS own_count FROM a")
    assert connection.sql("FROM b").to_rows() == [(3, 3)]

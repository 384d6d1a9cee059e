"""Every clause of a statement is applied or refused. The dialect cases have those of queries."""

import pytest


@pytest.fixture
def catalog(cloud, tmp_path):
    return cloud.with_catalog(tmp_path.name)


@pytest.mark.parametrize(
    ("sql", "expected_message"),
    [
        ("CREATE TEMP TABLE e AS SELECT 1 WITH NO DATA; FROM e", "not supported: WITH NO DATA"),
        ("CREATE TABLE e AS SELECT 1 WITH NO DATA", "not supported: WITH NO DATA"),
        ("SELECT 1 AS a END WHERE false", "Expected: end of statement"),
        ("EXPLAIN (ANALYZE false) SELECT 1", "a clause or modifier"),
        ("SHOW TABLES LIKE 'a'", "a clause or modifier"),
        ("SHOW TABLES FROM other", "no attached catalog"),
        ("SHOW TABLES LIKE 't%'", "a clause or modifier"),
    ],
)
def test_clause_without_effect_is_refused(catalog, sql, expected_message):
    assert expected_message in catalog.run_command("query", sql, check=False).stderr


@pytest.mark.parametrize(
    ("definition", "expected_values"),
    [("t (a INTEGER)", []), ("t AS SELECT 1 AS a WITH DATA", [1]), ("IF NOT EXISTS t AS FROM (SELECT 1 AS a)", [1])],
)
@pytest.mark.parametrize("lifetime", ["", "TEMP"])
def test_definition_has_one_grammar(catalog, lifetime, definition, expected_values):
    table = catalog.run_query(f"CREATE {lifetime} TABLE {definition}; FROM t").table
    assert table.to_pydict() == {"a": expected_values}


@pytest.mark.parametrize("clause", ["ORDER BY", "GROUP BY"])
def test_parameter_is_no_key(catalog, clause):
    process = catalog.run_command("query", f"SELECT count(*) FROM range(3) {clause} $k", "--param", "k=a", check=False)
    assert f"cannot be a key of {clause}" in process.stderr


def test_type_that_workers_cannot_decode_is_refused_before_launch(catalog):
    def select_list(depth):
        return catalog.run_command("query", f"SELECT {'[' * depth}1{']' * depth} AS x", check=False)

    assert select_list(60).returncode == 0
    assert "limit of 60 levels of nesting in a type" in select_list(61).stderr


def test_string_literals_on_consecutive_lines_are_one_literal(catalog):
    assert catalog.run_query("SELECT 'AB' -- comment\n  'CD'").table[0].to_pylist() == ["ABCD"]


@pytest.mark.parametrize("other_column", ["{'bid size': 1}", "MAP {1: 2}", "(1, 2)"])
def test_inserted_values_have_the_types_of_their_columns(catalog, other_column):
    catalog.run_command("query", f"CREATE TABLE t AS SELECT 0::BIGINT AS id, '' AS code, {other_column} AS o LIMIT 0")
    catalog.run_command("query", "INSERT INTO t VALUES (1767607200123456789, 10, NULL), (1e0, 2.5, NULL)")
    rows = catalog.run_query("SELECT id, code FROM t ORDER BY id").table.to_pylist()
    assert rows == [{"id": 1, "code": "2.5"}, {"id": 1767607200123456789, "code": "10"}]


def test_inserted_structs_are_matched_by_name_at_every_depth(catalog):
    columns = "{{'quote': {0}}} AS s, [{0}] AS l"
    catalog.run_command("query", "CREATE TABLE t AS SELECT " + columns.format("{'bid': 1, 'ask': 2}"))
    catalog.run_command("query", "INSERT INTO t SELECT " + columns.format("{'ask': 2, 'bid': 1}"))
    rows = catalog.run_query("SELECT s.quote.bid AS a, l[1].bid AS b FROM t").table.to_pylist()
    assert rows == [{"a": 1, "b": 1}] * 2


@pytest.mark.parametrize("lifetime", ["", "TEMP"])
@pytest.mark.parametrize("rest", ["AS SELECT 1 AS a", "(a) AS SELECT 1"])
def test_if_not_exists_may_follow_the_name_of_a_view(catalog, lifetime, rest):
    # With TEMP, this is the statement that earlier releases stored.
    assert catalog.run_query(f'CREATE {lifetime} view "v" IF NOT EXISTS {rest}; FROM v').table.to_pydict() == {"a": [1]}

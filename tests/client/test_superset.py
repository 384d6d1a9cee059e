"""Superset's dependencies conflict with the tests', so these tests repeat the calls of its version 6.1 on stubs."""

import sys
from importlib import metadata
from types import SimpleNamespace

import pytest
import sqlglot
from sqlglot import expressions

ROWS = "(VALUES (1, 1.0), (2, NULL), (3, 5.0)) AS t (i, v)"
EXPRESSIONS = [
    "i / 1_000 + i // 2",
    "['AB' ~ '^A', 'AB' !~ '^A', regexp_full_match('AB', 'A'), 'AB' !~ '^A' IS NULL, i NOT IN (1) IS NULL]",
    "list_sort([1, 2], 'DESC')",
    "TIMESTAMP '2026-01-05 09:30' + INTERVAL '6.5 hours'",
    "[INTERVAL '1 day 02:00:00', INTERVAL '1 hour ago']",
    "last(v IGNORE NULLS) OVER (ORDER BY i)",
    "ewm_mean(v, 2 IGNORE NULLS) OVER (ORDER BY i)",
    "v IS NOT NULL IS NULL",
    "i IN [1, NULL]",
    "MAP {i: 2}",
    "TRY('x'::INTEGER)",
    "'a\n  b' || -- it's a comment\n'--' /* a /* nested */ one */ || '/*'",
]


class BaseEngineSpec:
    @classmethod
    def fetch_data(cls, cursor, limit=None):
        return cursor.fetchall()


@pytest.fixture
def engine_spec(coldq, monkeypatch):
    dialects = {}
    parse = SimpleNamespace(
        SQLGLOT_DIALECTS=dialects,
        LimitMethod=SimpleNamespace(WRAP_SQL="wrap"),
        _normalized_generator=lambda name, **options: sqlglot.Dialect.get_or_raise(name).generator(**options),
    )
    modules = {
        "superset.db_engine_specs.base": SimpleNamespace(BaseEngineSpec=BaseEngineSpec),
        "superset.db_engine_specs.duckdb": SimpleNamespace(
            DuckDBEngineSpec=SimpleNamespace(_time_grain_expressions={})
        ),
        "superset.sql.parse": parse,
        "superset.sql": SimpleNamespace(parse=parse),
    }
    for name, module in modules.items():
        monkeypatch.setitem(sys.modules, name, module)
    monkeypatch.delitem(sys.modules, "coldq.superset_spec", raising=False)
    (entry_point,) = metadata.entry_points(group="superset.db_engine_specs", name="coldq")
    spec = entry_point.load()
    spec.dialect = dialects[spec.engine]
    return spec


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_limited_query_has_the_rows_of_its_text(connection, engine_spec, expression):
    sql = f"SELECT ({expression})::VARCHAR AS x FROM {ROWS} ORDER BY i DESC"
    tree = sqlglot.parse_one(f"-- title\n{sql}; -- end", dialect=engine_spec.dialect).find(expressions.Select)
    limited_sql = expressions.select("*").from_(tree.subquery()).limit(2).sql(engine_spec.dialect, pretty=True)
    assert connection.sql(limited_sql).to_rows() == connection.sql(sql).to_rows()[:2]


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_added_row_filter_applies_and_changes_no_expression(connection, engine_spec, expression):
    sql = f"WITH r AS (FROM {ROWS}) SELECT ({expression})::VARCHAR AS x FROM r {{}} ORDER BY i"
    tree = sqlglot.parse_one(sql.replace("{}", ""), dialect=engine_spec.dialect)
    tree.args["with_"].find(expressions.Select).where("i < 3", dialect=engine_spec.dialect, copy=False)
    actual_rows = connection.sql(tree.sql(engine_spec.dialect, pretty=True)).to_rows()
    assert actual_rows == connection.sql(sql.replace("{}", "WHERE i < 3")).to_rows()


def sanitize_clause(clause, dialect):
    generator = sys.modules["superset.sql.parse"]._normalized_generator(None, pretty=False, comments=True)
    return generator.generate(sqlglot.parse_one(clause, dialect=dialect), copy=True)


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_custom_sql_with_a_comment_keeps_its_value(connection, engine_spec, expression):
    clause = sanitize_clause(f"/* first */ {expression} -- last", engine_spec.dialect)
    actual, expected = (f"SELECT ({text})::VARCHAR AS x FROM {ROWS} ORDER BY i" for text in [clause, expression])
    assert connection.sql(actual).to_rows() == connection.sql(expected).to_rows()


def test_custom_sql_of_another_engine_is_generated_as_before(engine_spec):
    assert sanitize_clause("a+1 -- note", "postgres") == "a + 1 /* note */"


def test_statements_keep_their_texts(engine_spec):
    texts = ["delete from t -- old rows\n where ts < now() + interval '1 hour ago'", "EXPLAIN FROM t", "set x = 1"]
    assert sqlglot.transpile(";".join(texts), read=engine_spec.dialect) == texts


def test_statement_without_rows_fetches_none(connection, engine_spec):
    assert engine_spec.fetch_data(connection.cursor().execute("CREATE TEMP TABLE written AS SELECT 1 AS n")) == []
    assert engine_spec.fetch_data(connection.cursor().execute("FROM written")) == [(1,)]

"""A materialized view equals its query in DuckDB, with none, some or all of its partitions stored."""

import pytest

from harness.comparison import assert_tables_equal
from harness.dataset import load_dataset
from tests.support.command_errors import get_error
from tests.support.statements import run_sql
from tests.support.view_status import get_status

QUOTES = "quotes /* keep last per date, symbol, ts */"
DAILY = "SELECT date, symbol, sum(size) AS volume FROM trades GROUP BY ALL"
NEW_YORK_DATE = "((ts::TIMESTAMP AT TIME ZONE 'UTC') AT TIME ZONE 'America/New_York')::DATE"

# Each with the tables of which every partition reads all rows.
QUERIES = {
    "bars": ("SELECT date, symbol, date_trunc('hour', ts) AS hour, max(price), sum(size) FROM trades GROUP BY ALL", ""),
    "date_of_a_key": (
        "SELECT h::DATE AS date, h, count(*) AS n "
        "FROM (SELECT time_bucket(INTERVAL 1 HOUR, ts) AS h FROM trades) GROUP BY h",
        "",
    ),
    "local_date": (f"SELECT {NEW_YORK_DATE} AS date, count(DISTINCT symbol) AS n FROM trades GROUP BY ALL", ""),
    "integer": ("SELECT year(date) * 1000 + dayofyear(date) AS date, count(*) AS n FROM trades GROUP BY 1", ""),
    "asof": (f"SELECT t.*, q.bid FROM trades t ASOF LEFT JOIN {QUOTES} q USING (date, symbol, ts)", ""),
    "asof_across_days": (
        "SELECT t.date, t.symbol, q.ts FROM trades t ASOF JOIN quotes q USING (symbol, ts)",
        "`quotes`",
    ),
    "window": (
        "SELECT ts::DATE AS date, symbol, bid, max(bid) OVER (PARTITION BY ts::DATE, symbol ORDER BY ts) AS high "
        "FROM quotes WHERE symbol < 'C'",
        "",
    ),
    "dimension": ("SELECT date, count(*) AS n FROM symbols JOIN trades USING (symbol) GROUP BY ALL", "`symbols`"),
    "comma_join": (
        f"SELECT q.date, q.n, volume FROM ({DAILY}) d, (SELECT date, symbol, count(*) AS n FROM quotes GROUP BY ALL) q "
        "WHERE d.date = q.date AND d.symbol = q.symbol",
        "",
    ),
    "right_join": (
        f"SELECT b.date, a.volume FROM ({DAILY} HAVING volume > 999) a RIGHT JOIN ({DAILY}) b USING (date, symbol)",
        "",
    ),
    "shared_table": (
        f"WITH d AS ({DAILY}) SELECT date, symbol, volume / total AS share FROM d "
        "JOIN (SELECT date, sum(volume) AS total FROM d GROUP BY ALL) USING (date)",
        "",
    ),
    "previous_day": (
        f"WITH d AS ({DAILY}) SELECT a.*, b.volume AS previous FROM d a ASOF LEFT JOIN d b "
        "ON a.symbol = b.symbol AND a.date > b.date",
        "`trades`",
    ),
    "correlated": (
        f"FROM ({DAILY}) d WHERE volume > (SELECT 20 * avg(size) FROM trades t WHERE t.date = d.date)",
        None,
    ),
    "union": ("SELECT date, symbol FROM trades UNION SELECT ts::DATE, symbol FROM quotes", ""),
    "except": ("SELECT date, symbol FROM quotes EXCEPT SELECT date, symbol FROM trades WHERE size > 500", ""),
    "rollup": ("SELECT date, symbol, median(price::DOUBLE) AS p FROM trades GROUP BY date, ROLLUP (symbol)", ""),
    "unnest": (f"SELECT date, symbol, unnest([volume, 1]) AS v FROM ({DAILY})", ""),
    "recursive_table": (
        "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 3) "
        f"SELECT date, volume * i AS v FROM ({DAILY}), r",
        "",
    ),
    "no_rows": ("SELECT date, symbol FROM trades WHERE size < 0", ""),
}


@pytest.fixture
def dataset(cloud, tick_directories):
    return load_dataset(cloud, tick_directories["sorted"])


@pytest.mark.parametrize("name", QUERIES)
def test_view_equals_its_query(dataset, name):
    (query, whole_inputs), cloud = QUERIES[name], dataset.cloud
    expected = dataset.reference.run_query(query)
    message = cloud.run_command("query", f"CREATE MATERIALIZED VIEW v PARTITION BY date AS {query}").stderr
    if whole_inputs is not None:
        assert f"any change of {whole_inputs} " in message if whole_inputs else "any change" not in message
    assert_tables_equal(cloud.run_query("FROM v", worker_count=3).table, expected)
    ordered_rows = cloud.run_query("FROM v ORDER BY date").table

    cloud.run_command(
        "query", "DELETE FROM trades WHERE date = '2026-01-06'; DELETE FROM quotes WHERE date = '2026-01-06'"
    )
    cloud.run_command("table", "refresh", "v")
    for table in ["trades", "quotes"]:
        cloud.run_command("table", "restore", table, "--dataset-version", 1)
    if whole_inputs in ("", "`symbols`") and name != "no_rows":
        assert "2 partitions stored" in get_status(cloud, "v")
    assert_tables_equal(cloud.run_query("FROM v", worker_count=3).table, expected)
    assert_tables_equal(cloud.run_query("FROM v ORDER BY date").table, ordered_rows, range(len(expected.columns)))

    cloud.run_command("table", "refresh", "v")
    assert "missing: none" in get_status(cloud, "v")
    assert_tables_equal(cloud.run_query("FROM v ORDER BY date").table, ordered_rows, range(len(expected.columns)))
    plan = cloud.run_command("query", "EXPLAIN FROM v").stdout
    assert "trades" not in plan and "quotes" not in plan


@pytest.mark.parametrize(
    ("query", "cause"),
    [
        ("SELECT symbol, max(date) AS date FROM trades GROUP BY ALL", "add the column to its GROUP BY"),
        ("SELECT date, count(*) FROM trades GROUP BY ROLLUP (date)", "add the column to its GROUP BY"),
        (
            "SELECT date, lag(price) OVER (PARTITION BY symbol ORDER BY ts) FROM trades",
            "add the column to its PARTITION BY",
        ),
        ("SELECT DISTINCT ON (symbol) date, symbol FROM trades", "cannot be computed separately"),
        ("SELECT date FROM trades LIMIT 5", "LIMIT and OFFSET"),
        ("SELECT t.date FROM symbols LEFT JOIN trades t USING (symbol)", "outer join must preserve"),
        ("SELECT date FROM trades FULL JOIN quotes USING (date)", "outer join must preserve"),
        ("SELECT date FROM trades UNION ALL SELECT DATE '2026-01-01'", "from the rows of a table"),
        ("SELECT date FROM trades ORDER BY symbol", "ORDER BY must start with `date`"),
        ("SELECT ts AS date FROM trades", "expected a DATE or a signed integer"),
        ("SELECT symbol FROM trades", "no column `date`"),
        ("SELECT date FROM trades WHERE date < current_date", "the current time"),
        ("SELECT date FROM recent", "the current time"),
        ("SELECT date, random() FROM trades", "random()"),
        ("SELECT date FROM trades USING SAMPLE 10% (bernoulli, 1)", "a sample"),
        ("SELECT date, rowid FROM trades", "the virtual column `rowid`"),
        ("SELECT date, getvariable('x') FROM trades", "a variable"),
        ("SELECT date FROM trades, 's3://coldq/other.parquet'", "the files"),
        ("SELECT date FROM trades, information_schema.tables", "a list of tables"),
        ("PIVOT trades ON symbol USING count(*) GROUP BY date", "PIVOT"),
        ("SELECT date, ts - ts FROM trades", "INTERVAL"),
        ("SELECT date FROM result_0123456789abcdef01234567", "does not exist"),
        ("SELECT date FROM v", "does not exist"),
    ],
)
def test_definition_is_refused_with_its_cause(ticks_by_layout, query, cause):
    text = "BEGIN; CREATE VIEW recent AS FROM trades WHERE ts::TIMESTAMP < now(); "
    text += f"CREATE MATERIALIZED VIEW v PARTITION BY date AS {query}; ROLLBACK"
    assert cause in get_error(ticks_by_layout["sorted"].cloud, "query", text)


def test_stored_columns_keep_their_types_and_values(dataset):
    cloud = dataset.cloud
    values = """sum(size), sum(size)::HUGEINT * 1000000000000000000, avg(price), max(price), min(ts),
        min(ts)::TIMESTAMP::TIMESTAMPTZ, min(ts)::TIME, NULL, [], [NULL],
        [{'a': min(ts)::TIMESTAMP::TIMESTAMPTZ, 'b': NULL}], MAP {'k': 1}, 'x'::BLOB, 1::UTINYINT,
        'NaN'::FLOAT, -0.0::DOUBLE, 1 AS "A/b=c", 2 AS "a/B=c" """
    zone = "SET TimeZone = 'Asia/Tokyo'"
    run_sql(
        cloud, f"{zone}; CREATE MATERIALIZED VIEW v PARTITION BY date AS SELECT date, {values} FROM trades GROUP BY 1"
    )
    statements = ["DESCRIBE v", "FROM v ORDER BY date", "SET TimeZone = 'Europe/Paris'; FROM v ORDER BY date"]
    expected = [run_sql(cloud, sql) for sql in statements]
    cloud.run_command("table", "refresh")
    assert [run_sql(cloud, sql) for sql in statements] == expected

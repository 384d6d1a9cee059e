"""A name has one resolution in queries, writes, macros, views and DROP, and a temporary table is evaluated once."""

import random
import uuid
from datetime import timedelta
from pathlib import Path

import duckdb
import pytest

SEED_COUNT = 25


@pytest.fixture
def tables(cloud):
    """An empty catalog for each test, since the tests change it."""
    return cloud.with_catalog(f"catalog-{uuid.uuid4().hex}")


@pytest.fixture
def sql(connection):
    """Runs a text in a catalog whose table `trades` has the sizes 0 to 999."""
    connection.sql("CREATE TABLE trades AS SELECT range AS size FROM range(1000)")
    return connection.sql


def count_rows(sql, source, **options):
    return sql(f"SELECT count(*) FROM {source}", **options).to_rows()[0][0]


def test_drop_removes_temporary_table_then_registered_frame_then_shared_table(connection, sql):
    connection.register_table("TRADES", {"size": [1, 2]})
    sql("CREATE TEMP TABLE trades AS FROM trades WHERE size = 1")
    for row_count in (1, 2, 1000):
        assert count_rows(sql, "trades") == row_count
        sql("DROP TABLE trades")
    assert "trades" not in connection.list_tables()


def test_drop_of_passed_table_or_of_other_kind_is_refused(coldq, sql):
    with pytest.raises(coldq.ProgrammingError, match="local table"):
        sql("DROP TABLE trades", tables={"trades": {"size": [1]}})
    sql("CREATE TEMP TABLE trades AS SELECT 1")
    with pytest.raises(coldq.ProgrammingError, match="temporary table"):
        sql("DROP VIEW trades")
    sql("DROP TABLE IF EXISTS temp.trades")
    assert count_rows(sql, "trades") == 1000


def test_latest_frame_hides_earlier_temporary_table(connection, sql):
    sql("CREATE TEMP TABLE trades AS SELECT 1 AS size")
    assert count_rows(sql, "trades", tables={"trades": {"size": [1, 2]}}) == 2
    assert count_rows(sql, "trades") == 1
    connection.register_table("trades", {"size": [1, 2, 3]})
    assert count_rows(sql, "trades") == 3


@pytest.mark.parametrize("seed", range(3))
def test_answer_does_not_depend_on_order_of_view_definitions(sql, seed):
    sql("CREATE PERSISTENT MACRO even() AS TABLE FROM trades WHERE size % 2 = 0")
    statements = [
        "CREATE OR REPLACE TEMP VIEW trades AS FROM trades WHERE size < 20",
        "CREATE OR REPLACE TEMP VIEW report AS WITH report AS (FROM even()) FROM report WHERE size > 0",
        "DROP VIEW IF EXISTS temp.trades; CREATE TEMP VIEW trades AS FROM memory.trades WHERE size < 20",
    ] * 2
    random.Random(seed).shuffle(statements)
    for statement in statements:
        sql(statement)
    assert count_rows(sql, "report") == 9


def test_view_can_be_replaced_by_reader_of_later_view_but_not_by_cycle(coldq, sql):
    sql("CREATE TEMP VIEW report AS FROM trades; CREATE TEMP VIEW small AS FROM trades WHERE size < 10")
    sql("CREATE OR REPLACE TEMP VIEW report AS FROM small")
    with pytest.raises(coldq.ProgrammingError, match="read each other"):
        sql("CREATE TEMP VIEW trades AS FROM report")
    assert count_rows(sql, "report") == 10


def test_shared_macro_reads_temporary_and_local_tables(sql):
    sql("CREATE PERSISTENT MACRO everything() AS TABLE FROM trades")
    assert count_rows(sql, "everything()", tables={"trades": {"size": [1, 2]}}) == 2
    sql("CREATE TEMP TABLE trades AS SELECT 1 AS size")
    assert count_rows(sql, "everything()") == 1


SMALL_TRADES = "CREATE TEMP TABLE trades AS FROM trades WHERE size < 10"


@pytest.mark.parametrize("is_detached", [False, True])
@pytest.mark.parametrize(
    ("definitions", "source", "row_count"),
    [
        (f"CREATE TEMP VIEW v AS FROM trades; {SMALL_TRADES}", "v", 10),
        (SMALL_TRADES, "session_view", 10),
        (f"CREATE TEMP TABLE t AS FROM session_view; {SMALL_TRADES}", "t", 1000),
        (f"CREATE TEMP TABLE t AS FROM everything(); {SMALL_TRADES}", "t", 1000),
        ("SET VARIABLE n = (SELECT count(*) FROM session_view)", "trades WHERE size < getvariable('n') / 2", 500),
        ("SET VARIABLE a = getvariable('b'); SET VARIABLE b = 1", "trades WHERE getvariable('a') IS NULL", 1000),
    ],
)
def test_text_gives_answer_of_its_statements_in_order(connection, sql, is_detached, definitions, source, row_count):
    sql("CREATE TEMP VIEW session_view AS FROM trades; CREATE PERSISTENT MACRO everything() AS TABLE FROM trades")
    text = f"{definitions}; SELECT count(*) FROM {source}"
    result = connection.get_result(connection.submit_query(text)) if is_detached else sql(text)
    assert result.to_rows() == [(row_count,)]
    assert count_rows(sql, "session_view") == 1000


def test_estimate_refuses_text_that_needs_evaluation(coldq, connection, sql):
    assert connection.estimate_query(f"{SMALL_TRADES}; FROM trades")["worker_count"] > 0
    with pytest.raises(coldq.ProgrammingError, match="must be evaluated"):
        connection.estimate_query(f"CREATE TEMP VIEW v AS FROM trades; {SMALL_TRADES}; FROM v")


def test_variable_has_one_value_inside_and_outside_shared_view(sql):
    sql("CREATE VIEW late AS FROM trades WHERE size >= getvariable('bound')")
    text = "SET VARIABLE bound = (SELECT min(size) FROM trades); SELECT count(*), getvariable('bound') FROM late"
    assert sql(text, tables={"trades": {"size": [990]}}).to_rows() == [(10, 990)]


def test_open_pivot_reads_one_evaluation_of_sampled_temporary_table(sql):
    sample = "CREATE TEMP TABLE s AS FROM (FROM trades WHERE size >= ?) USING SAMPLE 20 ROWS"
    result = sql(f"{sample}; PIVOT s ON size USING sum(?)", [100, 2])
    assert result.to_rows() == [(2,) * 20]


def test_time_zone_can_be_set_after_variable_and_only_by_its_own_setting(sql):
    query = "SELECT hour(TIMESTAMPTZ '2026-01-05 00:00:00+00')"
    sql("SET VARIABLE n = 1")
    sql("SET threads = 4", time_zone="America/New_York")
    assert sql(query).to_rows() == [(0,)]
    assert sql(f"SET TimeZone = 'Europe/Paris'; {query}").to_rows() == [(1,)]
    sql("SET TimeZone = 'Asia/Tokyo'")
    assert sql(query).to_rows() == [(9,)]


@pytest.mark.parametrize("kind", ["TEMP TABLE", "TEMP VIEW", "local"])
def test_qualifier_selects_temporary_or_shared_table(connection, sql, kind):
    if kind == "local":
        connection.register_table("trades", {"size": [timedelta(days=1)]})
    else:
        sql(f"CREATE {kind} trades AS SELECT 1 AS size")
    sql("CREATE VIEW everything AS FROM trades; INSERT INTO memory.trades VALUES (1000)")
    names = ["trades", "main.trades", "temp.trades", '"TEMP".main.trades', "memory.main.trades", "everything"]
    counts = ", ".join(f"(SELECT count(size) FROM {name})" for name in names)
    assert sql(f"WITH trades(size) AS (FROM range(2)) SELECT {counts}").to_rows() == [(2, 1, 1, 1, 1001, 1001)]


@pytest.mark.parametrize("kind", ["TABLE", "VIEW", "TEMP TABLE"])
def test_only_ascii_letters_match_without_regard_to_case(sql, kind):
    sql(f'CREATE {kind} "Übersicht" AS SELECT 1; CREATE {kind} "übersicht" AS SELECT 2')
    assert sql('SELECT (FROM "ÜBERSICHT"), (FROM übersicht)').to_rows() == [(1, 2)]
    sql(f'DROP {kind.split()[-1]} "übersicht"')
    assert sql('FROM "Übersicht"').to_rows() == [(1,)]


def test_definitions_that_were_stored_under_unicode_lowercase_keep_their_names(tables):
    """Commit e11a78a wrote the catalog: a macro `Änderung`, a view `Über"sicht` that calls it, and a view `Plain`."""
    tables.upload_directory(Path(__file__).parents[1] / "data/catalog-version-2-names", "old-names")
    cloud = tables.with_catalog("old-names")
    query = 'SELECT Änderung(n) AS n FROM plain JOIN "Über""sicht" USING (n)'
    assert cloud.run_command("query", query).stdout == "n\n3\n"
    assert cloud.run_command("query", f'CREATE VIEW "über""sicht" AS SELECT 0; {query}').stdout == "n\n3\n"


@pytest.mark.parametrize("is_inlined", [False, True])
def test_temporary_table_has_its_own_rowid(sql, is_inlined):
    definition = "CREATE TEMP TABLE t AS FROM trades WHERE size > 996 ORDER BY size DESC;"
    query = "SELECT t.rowid, *, (SELECT count(*) FROM trades WHERE size IN (SELECT rowid FROM t)) FROM t ORDER BY 1"
    result = sql(definition + query) if is_inlined else (sql(definition), sql(query))[1]
    assert result.to_rows() == [(0, 999, 3), (1, 998, 3), (2, 997, 3)]


def test_temporary_table_keeps_intervals_inside_map(sql):
    sql("CREATE TEMP TABLE t AS SELECT MAP {'a': INTERVAL 1 DAY} AS delays")
    assert sql("SELECT delays['a'] FROM t").to_rows() == [(timedelta(days=1),)]


def test_listings_have_views_and_temporary_tables(connection, sql):
    sql("CREATE TABLE old AS SELECT 1; CREATE VIEW broken AS FROM old; DROP TABLE old")
    sql("CREATE VIEW large AS SELECT size AS amount FROM trades; CREATE TEMP TABLE scratch AS SELECT 1 AS n")
    connection.register_table("frame", {"symbol": ["A"]})
    assert [row[0] for row in sql("SHOW TABLES").to_rows()] == ["broken", "frame", "large", "scratch", "trades"]
    assert sql(
        "SELECT table_catalog, table_name, column_name FROM information_schema.columns ORDER BY ALL"
    ).to_rows() == [
        ("memory", "large", "amount"),
        ("memory", "trades", "size"),
        ("temp", "frame", "symbol"),
        ("temp", "scratch", "n"),
    ]


def generate_definitions(rng, count):
    """Definitions of `t0` to `t3` that read only higher numbers, so that they form no cycle."""
    kinds, statements = {}, []
    for _ in range(count):
        index = rng.randrange(4)
        source = rng.choice(["{}t{}", "{}t{}", "m{1}()"]).format(
            rng.choice(["", "", "memory."]), rng.randint(index + 1, 4)
        )
        query = f"SELECT n * 3 + coalesce(getvariable('v')::BIGINT, {rng.randrange(3)}) % 7 AS n FROM {source}"
        action = rng.choice(["VIEW", "VIEW", "TABLE", "VARIABLE", "DROP"])
        if action == "VARIABLE":
            statements.append(f"SET VARIABLE v = (FROM {source})")
        elif action == "DROP" and index in kinds:
            statements.append(f"DROP {kinds.pop(index)} t{index}")
        elif action != "DROP":
            statements.append(f"CREATE OR REPLACE TEMP {kinds.setdefault(index, action)} t{index} AS {query}")
    return statements


def test_random_definitions_give_answer_of_duckdb_however_they_are_grouped_into_texts(coldq, tables):
    def connect():
        return coldq.connect(tables.variables["COLDQ_URL"], env_file=tables.directory / "env")

    setup = "".join(
        f"CREATE TABLE t{index} AS SELECT {10**index}::BIGINT AS n;"
        f"CREATE PERSISTENT MACRO m{index}() AS TABLE FROM t{index};"
        for index in range(5)
    )
    connect().sql(setup)
    for seed in range(SEED_COUNT):
        rng = random.Random(seed)
        statements = generate_definitions(rng, 7)
        query = f"SELECT {', '.join(f'(FROM t{index})' for index in rng.sample(range(4), 2))}"
        with duckdb.connect() as reference:
            expected = reference.execute(";".join([setup.replace("PERSISTENT", ""), *statements, query])).fetchall()
        connection, session_count = connect(), rng.randint(0, len(statements))
        for statement in statements[:session_count]:
            connection.sql(statement)
        actual = connection.sql(";".join([*statements[session_count:], query])).to_rows()
        assert actual == expected, (seed, session_count, statements, query)


def test_unused_positional_parameter_is_refused(coldq, connection):
    with pytest.raises(coldq.ProgrammingError, match=r"\$1 is unused"):
        connection.sql("SELECT $2", [1, 2])

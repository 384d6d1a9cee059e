"""A stored temporary table has the types of its query, and the write after it loses no concurrent change."""

from threading import Lock
from uuid import UUID, uuid4

import duckdb
import pyarrow
import pytest

from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request, start_proxy
from tests.client.test_python_edges import connection  # noqa: F401
from tests.support.optimized_tables import Table


def test_untyped_null_of_a_temporary_table_is_inserted_as_a_date(connection):  # noqa: F811
    connection.sql("CREATE TABLE orders (id INTEGER, expiry DATE)")
    connection.sql("CREATE TEMP TABLE batch AS SELECT 2 AS id, NULL AS expiry; INSERT INTO orders FROM batch")
    assert connection.sql("FROM orders").to_rows() == [(2, None)]


def test_text_beside_an_untyped_null_of_a_temporary_table_stays_text(connection):  # noqa: F811
    connection.sql("CREATE TABLE orders (code VARCHAR)")
    connection.sql(
        "CREATE TEMP TABLE batch AS SELECT NULL AS c; INSERT INTO orders SELECT coalesce(c, '007') FROM batch"
    )
    assert connection.sql("FROM orders").to_rows() == [("007",)]


@pytest.mark.parametrize("row_count", [0, 3])
@pytest.mark.parametrize(
    ("value", "leaf"),
    [
        ("NULL", "c"),
        ("NULL::INTEGER", "c"),
        ("if(i = 1, NULL, [NULL, NULL])", "c[1]"),
        ("if(i = 1, NULL, {'a': NULL, 'b': i})", "c.a"),
        ("{'a': [[NULL]], 'b': to_days(i::INTEGER)}", "c.a[1][1]"),
        ("{'a': NULL, 'b': to_days(i::INTEGER)}", "c.a"),
        ("MAP {to_days(1): NULL}", "c[to_days(1)]"),
        ("(NULL, i)", "c[1]"),
        ("if(i = 1, NULL, MAP {'a': NULL})", "c['a']"),
    ],
)
def test_temporary_table_keeps_untyped_nulls(connection, value, leaf, row_count):  # noqa: F811
    reference = duckdb.connect()
    for sql in [
        f"CREATE TEMP TABLE batch AS SELECT i, {value} AS c FROM range({row_count}) t(i) ORDER BY i DESC",
        "CREATE TEMP TABLE copied AS FROM batch",
    ]:
        connection.sql(sql)
        reference.sql(sql)
    for sql in [
        f"SELECT i, c::VARCHAR, coalesce({leaf}, '007') FROM copied",
        f"SELECT coalesce({leaf}, '007'), count(c), count(*) FROM copied GROUP BY ALL",
    ]:
        assert connection.sql(sql).to_rows() == reference.sql(sql).fetchall()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT coalesce(max(c), '007') FROM batch",
        "SELECT coalesce(min(c), '007') FROM batch WHERE i < 0",
        "SELECT coalesce(any_value(c), '007'), coalesce(first(c ORDER BY i), '007') FROM batch GROUP BY i % 2",
        "SELECT coalesce(arg_max(c, i), '007'), coalesce(mode(c), '007') FROM batch HAVING max(c) IS NULL",
        "SELECT coalesce(list(c)[1], '007'), len(list(c)), count(c), sum(c), typeof(max(c)) FROM batch",
        "SELECT coalesce(last(c) OVER (ORDER BY i), '007') FROM batch QUALIFY max(c) OVER () IS NULL",
        "SELECT coalesce((SELECT max(b.c) FROM batch b WHERE b.i < a.i), '007') FROM batch a",
        "SELECT (SELECT max(a.c)) FROM batch a",
        "SELECT i, EXISTS (SELECT max(c) FROM batch b WHERE b.i < a.i) FROM batch a ORDER BY max(c) OVER (), i",
    ],
)
def test_aggregate_that_selects_untyped_nulls_is_untyped(connection, query):  # noqa: F811
    sql = f"CREATE TEMP TABLE batch AS SELECT i, NULL AS c FROM range(3) t(i); {query}"
    assert connection.sql(sql).to_rows() == duckdb.connect().sql(sql).fetchall()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT coalesce(quantile_disc(c, 0.5), '007'), coalesce(quantile(c, [0.5])[1], '007') FROM batch",
        "SELECT coalesce(approx_top_k(c, 2)[1], '007'), coalesce(map_keys(histogram(c))[1], '007') FROM batch",
        "SELECT coalesce(percentile_disc(0.5) WITHIN GROUP (ORDER BY c), '007') FROM batch",
        "SELECT coalesce(mode() WITHIN GROUP (ORDER BY c), '007') FROM batch",
        "SELECT coalesce(\"0\", '007') FROM (PIVOT batch ON i USING max(c))",
        "PIVOT batch ON i USING first(c) + 1",
        "SELECT count(*), count(b.i) FROM batch a ASOF LEFT JOIN batch b ON a.i >= b.c",
        "SELECT count(*), count(b.i) FROM batch a ASOF LEFT JOIN batch b ON a.c::INTEGER < b.i",
        "SELECT count(*) FROM batch a ASOF JOIN batch b USING (i, c)",
        "SELECT sum(i) OVER (ORDER BY c RANGE 1 PRECEDING) FROM batch",
        "SELECT sum(i) OVER (ORDER BY c GROUPS 1 PRECEDING) FROM batch",
        "SELECT coalesce(lag(c) OVER (ORDER BY i), '007') FROM batch",
        "SELECT i FROM batch QUALIFY first_value(c) OVER (ORDER BY i) IS NULL ORDER BY i",
        "SELECT c + 1, count(*) FROM batch WHERE i < 0 GROUP BY ALL",
        "SELECT list_transform([1], lambda x: x + c), try(i + c) FROM batch",
        "SELECT -c, count(*) FROM batch WHERE i < 0 GROUP BY ALL",
    ],
)
def test_operation_on_a_column_of_untyped_nulls_matches_duckdb(connection, query):  # noqa: F811
    definition = "CREATE TEMP TABLE batch AS SELECT i, NULL AS c FROM range(3) t(i)"
    expected_rows = duckdb.connect().sql(f"{definition}; {query}").fetchall()
    assert connection.sql(f"{definition}; {query}").to_rows() == expected_rows
    connection.sql(definition)
    assert connection.sql(query).to_rows() == expected_rows


def test_untyped_nulls_take_the_type_of_an_offset_default(connection):  # noqa: F811
    connection.sql("CREATE TEMP TABLE batch AS SELECT i, NULL AS c FROM range(2) t(i)")
    query = "SELECT lag(c, 1, 5) OVER w, lead(c, 1, 'x') OVER w FROM batch WINDOW w AS (ORDER BY i) ORDER BY i"
    assert connection.sql(query).to_rows() == [(5, None), (None, "x")]


def test_local_table_keeps_untyped_nulls(connection):  # noqa: F811
    tables = {"batch": pyarrow.table({"c": pyarrow.nulls(1)})}
    assert connection.sql("SELECT coalesce(c, '007') FROM batch", tables=tables).to_rows() == [("007",)]


def test_local_table_keeps_nested_untyped_nulls(connection):  # noqa: F811
    maps = pyarrow.array([[("a", None)]], pyarrow.map_(pyarrow.string(), pyarrow.null()))
    tables = {"batch": pyarrow.table({"s": [{"a": None}], "m": maps})}
    query = "SELECT coalesce(s.a, '007'), coalesce(m['a'], '007') FROM batch"
    assert connection.sql(query, tables=tables).to_rows() == [("007", "007")]


@pytest.mark.parametrize(
    ("definition", "condition"),
    [
        ("CREATE TEMP TABLE known AS SELECT coalesce(account, 'none') FROM accounts", "NOT IN (FROM known)"),
        ("SET VARIABLE known = (SELECT min(coalesce(account, 'none')) FROM accounts)", "<> getvariable('known')"),
    ],
)
def test_uuid_beside_text_matches_uppercase_text(connection, definition, condition):  # noqa: F811
    account = UUID(int=10)
    connection.sql("CREATE TABLE accounts AS SELECT ? AS account UNION ALL SELECT NULL", [account])
    connection.sql(f"CREATE TABLE orders AS SELECT unnest([upper('{account}'), 'other']) AS account")
    connection.sql(f"{definition}; DELETE FROM orders WHERE account {condition}")
    assert connection.sql("FROM orders").to_rows() == [(str(account).upper(),)]


def test_uuid_beside_text_in_a_temporary_table_is_written_as_text(connection):  # noqa: F811
    account = UUID(int=10)
    connection.sql("CREATE TABLE accounts AS SELECT ? AS account UNION ALL SELECT NULL", [account])
    connection.sql("CREATE TEMP TABLE known AS SELECT coalesce(account, 'none') FROM accounts")
    connection.sql("CREATE TABLE copied AS FROM known")
    assert connection.sql("FROM copied ORDER BY 1").to_rows() == [(str(account),), ("none",)]


@pytest.fixture
def run_beside_write(coldq, cloud, tmp_path):
    """`run_beside_write(text, write)` commits `write` once the first query of `text` is planned."""
    url = f"s3://{cloud.bucket}/catalog-{uuid4().hex}"
    writer = coldq.connect(url, env_file=cloud.directory / "env")
    writer.sql("CREATE TABLE t AS FROM range(2) r(x); CREATE TABLE u AS SELECT 0 AS x")

    def run_text(text, write):
        pending_writes, lock, error = [write], Lock(), None

        def commit_write(request):
            # The client sends requests concurrently, so all of them must wait for the commit.
            with lock:
                if request.method == "PUT" and pending_writes:
                    writer.sql(pending_writes.pop())
            return forward_request(request)

        with start_proxy(cloud.variables["AWS_ENDPOINT_URL_S3"], commit_write) as proxy:
            variables = {**cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url}
            (tmp_path / "env").write_text("".join(f"{name}={value}\n" for name, value in variables.items()))
            try:
                coldq.connect(url, env_file=tmp_path / "env").sql(text)
            except coldq.Error as raised:
                error = str(raised)
        assert not pending_writes
        return error, [x for (x,) in writer.sql("FROM t ORDER BY x").to_rows()]

    return run_text


@pytest.mark.parametrize(
    "text",
    [
        "CREATE TEMP TABLE c AS FROM t; CREATE OR REPLACE TABLE t AS FROM c",
        "CREATE TEMP TABLE c AS FROM t; CREATE OR REPLACE TABLE t AS FROM c; CREATE TABLE later AS FROM c",
        "SET VARIABLE v = (SELECT list(x) FROM t); CREATE OR REPLACE TABLE t AS SELECT unnest(getvariable('v')) AS x",
        "CREATE TEMP TABLE c AS FROM t; DELETE FROM t WHERE x NOT IN (FROM c)",
        "CREATE TEMP TABLE saved AS FROM t; DELETE FROM t",
        "CREATE TEMP TABLE a AS FROM t; CREATE TEMP TABLE c AS FROM a; DROP TABLE a; DELETE FROM t",
        "CREATE TEMP TABLE c AS FROM t; DROP TABLE IF EXISTS absent; DELETE FROM t WHERE x NOT IN (FROM c)",
        "CREATE TEMP TABLE c AS FROM t; ATTACH '{prefix}' AS other; CREATE OR REPLACE TABLE t AS FROM c",
        "CREATE TEMP TABLE c AS FROM t; COPY c TO '{prefix}/c.parquet'; DELETE FROM t",
        "CREATE TEMP TABLE c AS FROM t; CREATE TABLE IF NOT EXISTS u (x INTEGER); DELETE FROM t",
        "CREATE TEMP TABLE c AS FROM t; BEGIN; CREATE OR REPLACE TABLE t AS FROM c; COMMIT",
        "CREATE TEMP TABLE c AS FROM t; BEGIN; DELETE FROM t; INSERT INTO t FROM c; COMMIT",
        "CREATE TEMP TABLE c AS FROM t; BEGIN; DROP TABLE t; ROLLBACK; CREATE OR REPLACE TABLE t AS FROM c",
        "BEGIN; CREATE TEMP TABLE c AS FROM t; COMMIT; CREATE OR REPLACE TABLE t AS FROM c",
        "BEGIN; CREATE TEMP TABLE c AS FROM t; COMMIT; DELETE FROM t WHERE x NOT IN (FROM c)",
        "BEGIN; SET VARIABLE v = (SELECT list(x) FROM t); ROLLBACK; DELETE FROM t",
        "CREATE TEMP TABLE c AS FROM t; DROP TABLE u; CREATE OR REPLACE TABLE t AS FROM c",
        "CREATE TEMP TABLE c AS FROM t; DROP TABLE t; CREATE TABLE t AS FROM c",
        "CREATE TEMP TABLE c AS FROM t; CREATE OR REPLACE TABLE u AS FROM c; DELETE FROM t",
        "CREATE TEMP TABLE c AS FROM t; INSERT INTO t FROM c LIMIT 0; DELETE FROM t; INSERT INTO t FROM c",
        "CREATE TEMP TABLE c AS FROM t; DROP TABLE u; BEGIN; DELETE FROM t; INSERT INTO t FROM c; COMMIT",
    ],
)
def test_write_after_a_definition_loses_no_concurrent_insertion(run_beside_write, cloud, text):
    text = text.format(prefix=f"s3://{cloud.bucket}/other-{uuid4().hex}")
    error, values = run_beside_write(text, "INSERT INTO t VALUES (7)")
    assert values == [0, 1, 7]
    assert "table `t` was changed" in error


def test_own_insertion_does_not_hide_a_concurrent_one(run_beside_write):
    text = "CREATE TEMP TABLE c AS FROM t; INSERT INTO t VALUES (3); CREATE OR REPLACE TABLE t AS FROM c"
    error, values = run_beside_write(text, "INSERT INTO t VALUES (7)")
    assert values == [0, 1, 3, 7]
    assert "table `t` was changed" in error


@pytest.mark.parametrize(
    "writes",
    [
        "INSERT INTO t VALUES (3); DELETE FROM t WHERE x IN (FROM c); CREATE OR REPLACE TABLE t AS FROM c",
        "BEGIN; INSERT INTO t VALUES (3); DELETE FROM t; COMMIT; DROP TABLE t; CREATE TABLE t AS FROM c",
        "BEGIN; DELETE FROM t; SET VARIABLE n = (SELECT max(x) FROM t); ROLLBACK; CREATE OR REPLACE TABLE t AS FROM c",
    ],
)
def test_own_changes_do_not_conflict_with_a_definition(run_beside_write, writes):
    assert run_beside_write(f"CREATE TEMP TABLE c AS FROM t; {writes}", "INSERT INTO u VALUES (7)") == (None, [0, 1])


def test_insertion_reads_a_table_that_was_created_after_its_definition(run_beside_write):
    text = "CREATE TEMP TABLE c AS FROM u; CREATE TABLE IF NOT EXISTS v (x INTEGER); INSERT INTO t FROM v"
    assert run_beside_write(text, "CREATE TABLE v AS SELECT 7 AS x") == (None, [0, 1, 7])


@pytest.mark.parametrize(
    "template",
    [
        "{}",
        "BEGIN; {}; COMMIT",
        "CREATE VIEW v AS SELECT 1; {}",
        "CREATE VIEW v AS SELECT 1; BEGIN; {}; COMMIT",
        "CREATE VIEW v AS SELECT 1; SET VARIABLE k = (SELECT list(x) FROM known); DROP TABLE known; "
        "CREATE TEMP VIEW known AS SELECT unnest(getvariable('k')); {}",
    ],
)
def test_deletion_fails_if_the_input_of_its_temporary_table_changes(run_beside_write, template):
    text = "CREATE TEMP TABLE known AS FROM u; " + template.format("DELETE FROM t WHERE x NOT IN (FROM known)")
    error, values = run_beside_write(text, "INSERT INTO u VALUES (1)")
    assert values == [0, 1]
    assert "table `u` was changed" in error


@pytest.mark.parametrize(
    ("text", "expected_values"),
    [
        ("CREATE TEMP TABLE c AS FROM t; INSERT INTO t FROM c", [0, 0, 1, 1, 7]),
        ("CREATE TEMP TABLE c AS FROM u; DELETE FROM t WHERE x IN (FROM c)", [1, 7]),
        ("CREATE TEMP TABLE c AS FROM t; CREATE OR REPLACE TABLE u AS FROM c; DELETE FROM u WHERE x = 0", [0, 1, 7]),
        ("CREATE TEMP TABLE c AS FROM u; CREATE OR REPLACE TABLE u AS FROM c; DELETE FROM t WHERE x = 0", [1, 7]),
        (
            "CREATE TEMP TABLE c AS FROM u; BEGIN; CREATE TABLE v AS FROM c; INSERT INTO v FROM v; COMMIT; "
            "INSERT INTO t FROM v",
            [0, 0, 0, 1, 7],
        ),
    ],
)
def test_write_after_a_definition_commits_beside_an_independent_insertion(run_beside_write, text, expected_values):
    assert run_beside_write(text, "INSERT INTO t VALUES (7)") == (None, expected_values)


def test_definitions_before_an_insertion_read_its_version(run_beside_write):
    text = "CREATE TEMP TABLE a AS FROM u; CREATE TEMP TABLE b AS FROM u; INSERT INTO t FROM b UNION ALL FROM u"
    assert run_beside_write(text, "INSERT INTO u VALUES (7)") == (None, [0, 0, 0, 1])


@pytest.mark.parametrize(
    "write",
    [
        "CREATE TABLE other.w AS FROM u; INSERT INTO t FROM other.w",
        "COPY u TO '{prefix}-copy.parquet'; INSERT INTO t FROM '{prefix}-copy.parquet'",
    ],
)
def test_write_outside_the_catalog_reads_the_version_of_its_definitions(run_beside_write, cloud, write):
    text = f"ATTACH '{{prefix}}' AS other; CREATE TEMP TABLE c AS FROM u; {write}"
    text = text.format(prefix=f"s3://{cloud.bucket}/other-{uuid4().hex}")
    assert run_beside_write(text, "INSERT INTO u VALUES (7)") == (None, [0, 0, 1])


def test_skipped_creation_does_not_hide_a_concurrent_insertion(run_beside_write):
    text = (
        "CREATE TEMP TABLE c AS FROM t; CREATE TABLE IF NOT EXISTS v (x INTEGER); CREATE OR REPLACE TABLE t AS FROM c"
    )
    error, values = run_beside_write(text, "CREATE TABLE v (x INTEGER); INSERT INTO t VALUES (7)")
    assert values == [0, 1, 7]
    assert "table `t` was changed" in error


def test_definitions_that_are_planned_with_their_query_read_the_version_of_earlier_ones(cloud):
    def commit_insertion(request, _):
        with lock:
            if request.method == "PUT" and pending_writes:
                table.run_sql(pending_writes.pop())
        return forward_request(request)

    table, pending_writes, lock = Table(cloud), ["INSERT INTO t VALUES (7)"], Lock()
    table.run_sql("CREATE TABLE t AS FROM range(2) r(x)")
    text = "CREATE TEMP TABLE a AS FROM t; SET VARIABLE v = 1; CREATE TEMP TABLE b AS FROM t; FROM b EXCEPT FROM a"
    process = run_proxied_command(table.cloud, commit_insertion, "query", text)
    assert (process.stdout, pending_writes) == ("x\n", [])


def test_calls_outside_a_transaction_are_serial_statements_as_in_duckdb(coldq, cloud):
    """The replacement starts after the insertion is committed, and restores the rows of `staged`."""
    url, reference = f"s3://{cloud.bucket}/catalog-{uuid4().hex}", duckdb.connect()
    connections = [coldq.connect(url, env_file=cloud.directory / "env") for _ in range(2)]
    for own, other in [connections, (reference, reference.cursor())]:
        own.sql("CREATE TABLE t AS SELECT 1 AS n")
        own.sql("CREATE TEMP TABLE staged AS FROM t")
        other.sql("INSERT INTO t VALUES (2)")
        own.sql("CREATE OR REPLACE TABLE t AS FROM staged")
        assert other.sql("FROM t").fetchall() == [(1,)]

"""Which partitions of a materialized view are stored after each command."""

import re
import uuid

import pytest

from harness.objects import copy_installation, delete_installation, get_root_key, list_paths
from tests.support.command_errors import get_error
from tests.support.parquet_files import add_files
from tests.support.statements import run_sql
from tests.support.view_status import get_status, refresh_views

DEFINITION = "MATERIALIZED VIEW v PARTITION BY day AS SELECT day, list(x)::VARCHAR AS xs FROM t GROUP BY day"
ROWS = ['2026-01-01,"[2, 1]"', "2026-01-02,[3]", "2026-01-05,[4]"]


@pytest.fixture
def catalog(cloud, tmp_path):
    """Has table `t` and the refreshed view `v` at version 3."""
    files = {f"day=2026-01-0{day}/a.parquet": {"x": values} for day, values in [(1, [2, 1]), (2, [3]), (5, [4])]}
    cloud, _ = add_files(cloud, tmp_path, files)
    run_sql(cloud, f"CREATE {DEFINITION}")
    assert get_status(cloud) == "0 partitions stored; missing: 2026-01-01 to 2026-01-05"
    assert refresh_views(cloud, "v") == ["2026-01-01 to 2026-01-05"]
    return cloud


def read_rows(cloud, *arguments):
    return run_sql(cloud, "FROM v ORDER BY day", *arguments)


@pytest.mark.parametrize(
    ("sql", "expected_steps"),
    [
        ("INSERT INTO t VALUES (5, '2026-01-06')", ["2026-01-06"]),
        ("INSERT INTO t VALUES (5, '2026-01-01'); INSERT INTO t VALUES (6, NULL)", ["2026-01-01", "NULL"]),
        ("INSERT INTO t VALUES (5, '2026-01-02'), (6, '2026-01-04')", ["2026-01-02 to 2026-01-04"]),
        ("DELETE FROM t WHERE x = 1", ["2026-01-01"]),
        ("DELETE FROM t WHERE day = '2026-01-02'", []),
        ("DELETE FROM t", []),
        ("CREATE TABLE other AS SELECT 1; CREATE MACRO unused(x) AS x", []),
        (f"CREATE OR REPLACE {DEFINITION}", []),
        (f"BEGIN; DROP MATERIALIZED VIEW v; CREATE {DEFINITION}; COMMIT", []),
        (f"DROP MATERIALIZED VIEW v; CREATE {DEFINITION}", ["2026-01-01 to 2026-01-05"]),
        (f"SET TimeZone = 'Asia/Tokyo'; CREATE OR REPLACE {DEFINITION}", ["2026-01-01 to 2026-01-05"]),
    ],
)
def test_refresh_computes_only_the_partitions_whose_inputs_changed(catalog, sql, expected_steps):
    run_sql(catalog, sql)
    expected = run_sql(catalog, "SELECT day, list(x)::VARCHAR FROM t GROUP BY day ORDER BY day")
    assert read_rows(catalog) == expected
    assert refresh_views(catalog) == expected_steps
    assert read_rows(catalog) == expected
    assert get_status(catalog).startswith(f"{len(expected)} partition")
    versions = catalog.run_command("table", "versions").stdout
    assert refresh_views(catalog, "v") == []
    assert catalog.run_command("table", "versions").stdout == versions
    assert read_rows(catalog, "--dataset-version", 3) == ROWS


@pytest.mark.parametrize(
    ("sql", "expected"),
    [("CREATE OR REPLACE MACRO scale(x) AS 10 * x", "100"), ("CREATE OR REPLACE VIEW w AS FROM t WHERE x > 2", "7")],
)
def test_changed_definition_of_an_input_invalidates_every_partition(catalog, sql, expected):
    run_sql(catalog, "CREATE PERSISTENT MACRO scale(x) AS x; CREATE VIEW w AS FROM t")
    run_sql(catalog, "CREATE OR REPLACE MATERIALIZED VIEW v PARTITION BY day AS SELECT day, scale(x) AS x FROM w")
    refresh_views(catalog)
    run_sql(catalog, sql)
    assert get_status(catalog).startswith("0 partitions")
    assert run_sql(catalog, "SELECT sum(x) FROM v") == [expected]


def test_sorting_invalidates_partitions_and_promotion_keeps_them(catalog):
    catalog.run_command("table", "optimize", "t", "--partition-by", "day", "--sort-by", "x")
    assert read_rows(catalog)[0] == '2026-01-01,"[1, 2]"'
    assert refresh_views(catalog) == ["2026-01-01 to 2026-01-05"]
    catalog.run_command("table", "promote", "t", "--all")
    assert get_status(catalog) == "3 partitions stored; missing: none"


def test_view_has_the_writes_of_its_transaction(catalog):
    insertion = "INSERT INTO t VALUES (5, '2026-01-02')"
    run_sql(catalog, f"BEGIN; {insertion}; CREATE TABLE copy AS FROM v; COMMIT")
    assert run_sql(catalog, "FROM copy ORDER BY rowid") == [ROWS[0], '2026-01-02,"[3, 5]"', ROWS[2]]
    assert "cannot run in a transaction" in get_error(catalog, "query", "BEGIN; REFRESH MATERIALIZED VIEW v; COMMIT")


def test_restore_revalidates_partitions_and_undoes_a_drop(catalog):
    run_sql(catalog, "DELETE FROM t WHERE x = 1")
    assert get_status(catalog) == "2 partitions stored; missing: 2026-01-01"
    catalog.run_command("table", "restore", "t", "--dataset-version", 1)
    run_sql(catalog, "DROP MATERIALIZED VIEW v")
    catalog.run_command("table", "restore", "v", "--dataset-version", 3)
    catalog.run_command("gc", "--version-retention", "0s")
    assert get_status(catalog) == "3 partitions stored; missing: none"
    assert read_rows(catalog) == ROWS


def list_written_files(cloud):
    return [path for path in list_paths(cloud, "catalog/data/") if path.endswith(".parquet")]


def test_gc_deletes_the_files_of_a_dropped_view(catalog):
    catalog.run_command("gc", "--version-retention", "0s")
    assert len(list_written_files(catalog)) == 3
    run_sql(catalog, "DROP MATERIALIZED VIEW v")
    catalog.run_command("gc", "--version-retention", "0s")
    assert list_written_files(catalog) == []


def test_refresh_recomputes_a_lost_file_of_a_backup(catalog):
    copy = catalog.with_catalog(f"catalogs/{uuid.uuid4().hex}")
    copy_installation(catalog, copy)
    delete_installation(catalog)
    assert get_status(copy) == "3 partitions stored; missing: none"
    assert read_rows(copy) == ROWS
    copy.create_client().delete_object(Bucket=copy.bucket, Key=get_root_key(copy) + list_written_files(copy)[0])
    assert len(refresh_views(copy)) == 1
    assert read_rows(copy) == ROWS


def test_refresh_obeys_its_cost_limits(catalog):
    run_sql(catalog, "INSERT INTO t VALUES (5, '2026-01-06')")
    assert "--max-cost" in get_error(catalog, "table", "refresh", "--max-cost", "0.000000001")
    assert "--max-total-cost" in get_error(catalog, "table", "refresh", "--max-total-cost", "0.000000001")
    assert get_status(catalog) == "3 partitions stored; missing: 2026-01-06"


def test_view_reads_the_stored_partitions_of_another(catalog):
    monthly = "SELECT date_trunc('month', day)::DATE AS month, count(*) AS n FROM v GROUP BY ALL"
    run_sql(catalog, f"CREATE MATERIALIZED VIEW monthly PARTITION BY month AS {monthly}")
    run_sql(catalog, "INSERT INTO t VALUES (5, '2026-02-03')")
    assert refresh_views(catalog) == ["2026-02-03", "2026-01-01 to 2026-02-01"]
    run_sql(catalog, "INSERT INTO t VALUES (5, '2026-02-04')")
    assert get_status(catalog, "monthly") == "1 partition stored; missing: 2026-02-01"
    assert run_sql(catalog, "FROM monthly ORDER BY ALL") == ["2026-01-01,3", "2026-02-01,2"]


def test_listed_definition_recreates_the_view(catalog):
    run_sql(catalog, 'CREATE MATERIALIZED VIEW "AS"("a b", c) PARTITION BY "a b" AS SELECT day AS d, x FROM t')
    listing = catalog.run_command("table", "list").stdout
    run_sql(catalog, 'DROP MATERIALIZED VIEW "as"')
    run_sql(catalog, re.search(r"^as\t.*\t(.*)", listing, re.M)[1])
    assert catalog.run_command("table", "list").stdout == listing


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("INSERT INTO v VALUES (NULL, NULL)", "`v` is a materialized view, not a table"),
        ("DROP VIEW v", "`v` is a materialized view, not a view"),
        ("CREATE OR REPLACE VIEW v AS SELECT 1", "`v` is a materialized view, not a view"),
        (f"CREATE {DEFINITION}", "exists already"),
        (f"CREATE TEMP {DEFINITION}", "cannot be temporary"),
        ("REFRESH MATERIALIZED VIEW t", "`t` is a table, not a materialized view"),
        ("CREATE MATERIALIZED VIEW w AS FROM t", "expected `PARTITION BY`"),
        ("CREATE PERSISTENT MACRO list(x) AS now(); FROM v", "in view `v`: a materialized view cannot depend on"),
    ],
)
def test_statement_is_refused(catalog, sql, message):
    assert message in get_error(catalog, "query", sql)

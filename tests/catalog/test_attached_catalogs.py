"""`ATTACH`: names resolve as in DuckDB, and a statement changes at most one catalog."""

import csv
import io
import json
from collections import Counter
from threading import Lock

import duckdb
import pytest

from checks.catalogs.reference import COLUMNS
from checks.catalogs.sequence import Sequence
from harness.objects import get_root_key, list_paths, read_object
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.command_errors import get_error
from tests.support.statements import run_sql

DEFINITIONS = [
    "CREATE TABLE t AS SELECT 1 AS n, 'shared t' AS source",
    "CREATE TABLE u AS SELECT 1 AS n, 'shared u' AS source",
    "CREATE TABLE mine.t AS SELECT 1 AS n, 'mine t' AS source",
    "CREATE TABLE other.main.t AS SELECT 1 AS n, 'other t' AS source",
    "CREATE VIEW mine.own AS FROM t",
    "CREATE VIEW mine.fallback AS FROM u",
    "CREATE VIEW mine.qualified AS FROM main.t UNION ALL FROM memory.t UNION ALL FROM MINE.t UNION ALL FROM other.t",
    "CREATE VIEW shared AS FROM mine.qualified UNION ALL FROM t",
    "CREATE VIEW other.nested (k, text) AS FROM shared UNION ALL FROM mine.own UNION ALL FROM t",
    "CREATE VIEW mine.hidden AS WITH t AS (SELECT 2 * n AS n FROM t) SELECT t.n, b.source FROM t, own b",
    "CREATE VIEW mine.forms AS -- é\nSELECT 'é', (SELECT max(source) FROM \"T\") AS m, t.n FROM (FROM t SELECT n) t",
    "CREATE VIEW mine.columns AS SELECT mine.t.source AS a, memory.u.source AS b FROM mine.t, memory.u",
    "CREATE VIEW mine.strings AS SELECT 't' AS n, b.source FROM 't' a, 't'b WHERE a.source <> 't'",
    "CREATE VIEW mine.schemas AS SELECT main.t.source, main.u.source AS b FROM main.t, u",
    "CREATE VIEW mine.pivoted AS PIVOT t ON source IN ('mine t') USING sum(n)",
    "CREATE VIEW mine.series AS WITH RECURSIVE r AS (SELECT n FROM t UNION ALL SELECT n + 1 FROM r WHERE n < 3) FROM r",
]
VIEW_NAMES = ["mine.own", "mine.fallback", "mine.main.qualified", "shared", "other.nested", "mine.hidden"]
QUERIES = [
    *(f"FROM {name}" for name in [*VIEW_NAMES, "mine.forms", "mine.columns", "mine.pivoted", "mine.series"]),
    "FROM mine.strings",
    "FROM mine.schemas",
    "SELECT (SELECT main.t.source FROM mine.t) FROM t",
    "SELECT t.source, t.rowid FROM Mine.T",
    "SELECT mine.t.source AS a, memory.t.source AS b, other.main.t.source AS c FROM mine.t, t, other.t",
    "SELECT own.* FROM mine.own",
    "SELECT * EXCLUDE (mine.main.t.source) FROM t JOIN mine.t USING (n)",
    "SELECT * EXCLUDE (memory.main.t.source) FROM mine.t JOIN t USING (n)",
    "SELECT * EXCLUDE (memory.main.t.n) FROM t JOIN mine.t USING (n)",
    "SELECT * EXCLUDE (main.t.source) FROM t JOIN mine.t USING (n)",
    "SELECT * EXCLUDE (t.n) FROM t JOIN mine.t USING (n)",
    "CREATE TEMP TABLE t AS SELECT 5 AS n, 'temp' AS source; FROM mine.t UNION ALL FROM t",
    "CREATE TEMP VIEW w AS FROM mine.t; FROM w",
    "SET VARIABLE x = (SELECT source FROM mine.own); SELECT getvariable('x')",
    "SHOW TABLES",
    "SHOW TABLES FROM mine",
    "SELECT table_catalog, table_name, table_type FROM information_schema.tables",
    "SELECT table_catalog, table_name, column_name FROM information_schema.columns",
]


class Catalogs:
    """The shared catalog, with `mine` and `other` attached before each text."""

    def __init__(self, cloud, name):
        self.cloud = cloud.with_catalog(f"{name}/shared")
        self.own = cloud.with_catalog(f"{name}/mine")
        self.url = self.own.variables["COLDQ_URL"]
        self.attachments = f"ATTACH '{self.url}' AS mine; ATTACH DATABASE 's3://{cloud.bucket}/{name}/other/';"

    def run_sql(self, sql, *arguments):
        return run_sql(self.cloud, self.attachments + sql, *arguments)

    def get_error(self, sql, *arguments):
        return get_error(self.cloud, "query", self.attachments + sql, *arguments)


@pytest.fixture(scope="module")
def defined(cloud, tmp_path_factory):
    catalogs = Catalogs(cloud, tmp_path_factory.mktemp("attached").name)
    catalogs.run_sql(";".join(DEFINITIONS))
    return catalogs


@pytest.fixture
def catalogs(cloud, tmp_path):
    catalogs = Catalogs(cloud, tmp_path.name)
    catalogs.run_sql("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE mine.t AS SELECT 2 AS n")
    return catalogs


@pytest.mark.parametrize("sql", QUERIES)
def test_names_resolve_as_in_duckdb(defined, sql):
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute(";".join(["ATTACH ':memory:' AS mine; ATTACH ':memory:' AS other", *DEFINITIONS]))
        expected = [",".join(map(str, row)) for row in connection.execute(sql).fetchall()]
    assert sorted(defined.run_sql(sql)) == sorted(expected)


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("FROM own", "does not exist"),
        ("FROM mine.u", "does not exist"),
        ("SELECT * EXCLUDE (other.main.t.n) FROM mine.t", "does not exist"),
        ("FROM memory.mine.t", "shared catalog has no table"),
        ("SELECT t.n FROM t, mine.t", "ambiguous"),
        ("DETACH mine; FROM shared", "`mine.qualified` does not exist"),
        ("DETACH missing", "no attached catalog"),
        ("ATTACH 's3://bucket/x' AS MINE", "attached already"),
        ("ATTACH 's3://bucket/x' AS main", "cannot have the name"),
        ("ATTACH 's3://bucket/x' AS x (TYPE sqlite)", "not TYPE"),
        ("ATTACH 'x.duckdb' AS x", "does not start with s3://"),
        ("ATTACH '{url}-new' AS x (READ_ONLY)", "has no catalog"),
        ("ATTACH '{url}/' AS x", "attached already as `mine`"),
        ("ATTACH '{url}//x' AS x", "doubled slash"),
        ("ATTACH '{url}/catalog/data' AS x", "overlaps"),
        ("DETACH mine; ATTACH '{url}/catalog/versions' AS x", "overlaps"),
        ("DETACH mine; CREATE TABLE mine.x AS SELECT 1", "no catalog `mine` is attached"),
        ('CREATE TABLE "mine.x" AS SELECT 1', "outside the attached catalog"),
        ("CREATE VIEW main.mine.x AS SELECT 1", "outside the attached catalog"),
        ("ATTACH '{shared}' AS x", "it is COLDQ_URL"),
        ("ATTACH '{shared}/catalog' AS x", "overlaps"),
        ("ATTACH '{shared}/results/x' AS x", "overlaps"),
        ("ATTACH 's3://{bucket}-scratch-00/x'", "scratch bucket"),
        ("ATTACH OR REPLACE '{url}' AS mine (READ_ONLY); DROP TABLE mine.t", "read-only"),
        ("ATTACH OR REPLACE '{url}' AS mine (DATASET_VERSION 1); DELETE FROM mine.t", "read-only"),
        ("ATTACH OR REPLACE '{url}' AS mine (DATASET_VERSION 999)", "in catalog `mine`"),
        ("BEGIN; DETACH mine; COMMIT", "before BEGIN"),
        ("BEGIN; DELETE FROM mine.t; DELETE FROM t; COMMIT", "writes to one catalog"),
        ("BEGIN; DROP VIEW shared; DROP VIEW mine.own; COMMIT", "writes to one catalog"),
        ("CREATE TEMP TABLE mine.t AS SELECT 1; FROM mine.t", "temporary"),
        ("CREATE PERSISTENT MACRO mine.f() AS 1", "only schema of a macro"),
        ("CREATE MATERIALIZED VIEW m PARTITION BY n AS FROM mine.t", "`mine.t` of another catalog"),
        ("CREATE MATERIALIZED VIEW mine.m PARTITION BY n AS FROM memory.t", "`t` of another catalog"),
        ("CREATE MATERIALIZED VIEW mine.m PARTITION BY n AS FROM fallback", "`u` of another catalog"),
        ("CREATE MATERIALIZED VIEW mine.m PARTITION BY n AS FROM other.t", "`other.t` of another catalog"),
        ("CREATE VIEW mine.x AS WITH RECURSIVE t AS (SELECT 1 UNION FROM t) FROM t", "recursive table"),
        ("COPY t TO '{url}/catalog/data/x'", "own records"),
    ],
)
def test_refused_statement_changes_no_catalog(defined, sql, message):
    def list_versions():
        return [list_paths(cloud, "catalog/versions/") for cloud in (defined.cloud, defined.own)]

    versions, cloud = list_versions(), defined.cloud
    error = defined.get_error(sql.format(url=defined.url, shared=cloud.variables["COLDQ_URL"], bucket=cloud.bucket))
    assert message in error
    assert list_versions() == versions


def test_optional_clauses_skip_or_replace_an_attachment(defined):
    assert defined.run_sql("ATTACH IF NOT EXISTS 's3://bucket/x' AS mine; FROM mine.t") == ["1,mine t"]
    sql = f"DETACH IF EXISTS x; DETACH mine; ATTACH OR REPLACE '{defined.url}' AS other (READ_ONLY); FROM other.t"
    assert defined.run_sql(sql) == ["1,mine t"]


def test_stored_view_ignores_a_temporary_table(defined):
    assert defined.run_sql("CREATE TEMP TABLE t AS SELECT 5 AS n; FROM mine.own") == ["1,mine t"]


def test_view_reads_its_own_catalog_under_any_name(catalogs):
    catalogs.run_sql("CREATE VIEW mine.v AS SELECT mine.t.n FROM mine.t WHERE mine.main.t.n > 0")
    assert catalogs.run_sql("CREATE MATERIALIZED VIEW mine.m PARTITION BY n AS FROM v; FROM mine.m") == ["2"]
    assert catalogs.run_sql(f"DETACH mine; ATTACH '{catalogs.url}' AS x; FROM x.v") == ["2"]
    assert run_sql(catalogs.own, "FROM v") == ["2"]
    assert "does not exist" in catalogs.get_error("DROP TABLE mine.t; FROM mine.v")


def test_materialized_view_fails_once_its_input_is_in_another_catalog(catalogs):
    catalogs.run_sql("CREATE VIEW mine.v AS FROM t; CREATE MATERIALIZED VIEW mine.m PARTITION BY n AS FROM v")
    assert catalogs.run_sql("REFRESH MATERIALIZED VIEW mine.m; FROM mine.m") == ["2"]
    catalogs.run_sql("CREATE OR REPLACE VIEW mine.v AS FROM memory.t")
    assert "another catalog" in catalogs.get_error("FROM mine.m")
    assert "another catalog" in catalogs.get_error("REFRESH MATERIALIZED VIEW mine.m")


def test_macro_with_two_readings_is_refused(catalogs):
    macros = "CREATE PERSISTENT MACRO f(x) AS x + 10; CREATE PERSISTENT MACRO read_t() AS TABLE FROM t"
    assert catalogs.run_sql(f"{macros}; CREATE VIEW mine.v AS SELECT f(n) AS n FROM t; FROM mine.v") == ["12"]
    assert "`memory.t` or `mine.t`" in catalogs.get_error("CREATE VIEW mine.w AS FROM read_t()")
    assert "`f` of another catalog" in catalogs.get_error("CREATE MATERIALIZED VIEW mine.m PARTITION BY n AS FROM v")
    run_sql(catalogs.own, "CREATE PERSISTENT MACRO f(x) AS x + 20")
    assert "macros of an attached catalog" in catalogs.get_error("FROM mine.v")
    assert catalogs.run_sql("SHOW TABLES FROM mine") == ["t", "v"]


def test_shared_name_with_the_catalog_prefix_is_ambiguous(catalogs):
    run_sql(catalogs.cloud, 'CREATE TABLE "mine.t" AS SELECT 3 AS n')
    assert "another name" in catalogs.get_error("DROP TABLE mine.t")
    assert run_sql(catalogs.cloud, "FROM mine.t") == ["3"]


def test_table_does_not_list_the_files_of_a_catalog(catalogs):
    assert "mine/catalog/" in get_error(catalogs.cloud, "table", "add", "x", catalogs.url)
    assert "has no catalog" in catalogs.cloud.run_command("table", "list", "--catalog", catalogs.url + "-typo").stderr


def test_records_name_each_pinned_version(catalogs):
    cloud, url = catalogs.cloud, catalogs.url + "/"
    catalogs.run_sql("INSERT INTO t VALUES (3); INSERT INTO t VALUES (4)")
    catalogs.run_sql("INSERT INTO mine.t FROM t", "--dataset-version=1")
    sql = f"ATTACH '{url}' AS mine; SELECT sum(n)::BIGINT AS total FROM mine.t"
    result = cloud.run_query(sql)
    assert result.table["total"].to_pylist() == [3]
    for statistics in (result.statistics, cloud.estimate_query(sql)):
        assert (statistics["dataset_version"], statistics["attached_versions"]) == (3, {url: 2})
    query, insertion, *_ = csv.DictReader(io.StringIO(cloud.run_command("history").stdout))
    assert query["definitions"] == f"ATTACH '{url}' AS \"mine\" (DATASET_VERSION 2)"
    assert [insertion[key] for key in ("status", "written_catalog", "committed_version")] == ["succeeded", url, "2"]
    assert "INSERT INTO mine.t" in cloud.run_command("table", "versions", "--catalog", url).stdout
    # Without an attached catalog, a record has the fields of earlier releases.
    query_id = cloud.run_query("FROM t").statistics["query_id"]
    assert set(json.loads(read_object(cloud, f"queries/{query_id}"))["content"]["record"]["context"]) == {
        "definitions",
        "parameters",
    }


def test_deletion_from_an_optimized_table_reads_both_catalogs(catalogs):
    catalogs.run_sql("INSERT INTO mine.t VALUES (1), (3)")
    catalogs.cloud.run_command("table", "--catalog", catalogs.url, "optimize", "t", "--sort-by=n")
    catalogs.run_sql("DELETE FROM mine.t USING memory.t s WHERE t.n = s.n AND mine.t.n > 0")
    assert catalogs.run_sql("FROM mine.t ORDER BY n") == ["2", "3"]
    assert catalogs.run_sql("FROM t") == ["1"]
    assert get_root_key(catalogs.own) in catalogs.run_sql("SELECT min(filename) FROM mine.t")[0]


def test_random_statements_equal_a_serial_run(cloud):
    counts = Counter()
    for seed in range(2):
        sequence = Sequence(cloud, seed)
        try:
            sequence.run_steps(15)
            # The faults depend on timing, and may have prevented every write to the attached catalog.
            sequence.is_fault_allowed = False
            sequence.run_statements("statement", "mine", [f"CREATE TABLE IF NOT EXISTS mine.t {COLUMNS}"])
            last_number = sequence.get_latest_numbers()["mine"]
            sequence.run_statements("statement", "mine", [sequence.generator.format_insertion("mine.t")])
            assert sequence.get_latest_numbers()["mine"] == last_number + 1
        finally:
            print(f"seed={seed}", *sequence.log, sep="\n")
        counts += sequence.counts
    assert counts["statement in mine", "succeeded"] >= 4


@pytest.mark.parametrize("path", ["", "results", "res*/**"])
def test_table_of_an_attached_catalog_does_not_list_saved_results(cloud, tmp_path, path):
    shared = cloud.with_catalog(tmp_path.name)
    shared.run_command("result", shared.run_command("query", "SELECT 1", "--detach").stdout.strip(), "--urls")
    url, catalog_url = f"s3://{cloud.bucket}/{get_root_key(shared)}{path}", f"s3://{cloud.bucket}/own-{tmp_path.name}"
    assert "/catalog/" in get_error(shared, "table", "add", "t", url, "--catalog", catalog_url)


def check_deletion_beside_write(catalogs, separator, changes_input):
    pending_writes, lock = ["INSERT INTO t VALUES (1)" if changes_input else "CREATE TABLE u AS SELECT 1"], Lock()

    def commit_write(request, _):
        # The client sends requests concurrently, so all of them must wait for the commit.
        with lock:
            if request.method == "PUT" and pending_writes:
                run_sql(catalogs.own, pending_writes.pop())
        return forward_request(request)

    text = f"CREATE TEMP TABLE known AS FROM mine.t; {separator} DELETE FROM t WHERE n NOT IN (FROM known)"
    process = run_proxied_command(catalogs.cloud, commit_write, "query", catalogs.attachments + text)
    assert not pending_writes
    assert ("table `t` was changed" in process.stderr) == changes_input
    assert catalogs.run_sql("FROM t") == ["1"] * changes_input


@pytest.mark.parametrize("separator", ["CREATE VIEW v AS SELECT 1;", "INSERT INTO mine.t VALUES (3);"])
@pytest.mark.parametrize("changes_input", [False, True])
def test_deletion_checks_the_input_of_its_temporary_table_in_another_catalog(catalogs, separator, changes_input):
    check_deletion_beside_write(catalogs, separator, changes_input)

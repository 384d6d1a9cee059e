"""Materialized views in Python and in the shell."""

from uuid import uuid4

import pytest

from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request
from tests.support.view_status import get_status

SETUP = """CREATE TABLE t AS SELECT 1 AS day, 10 AS x;
CREATE MATERIALIZED VIEW v PARTITION BY day AS SELECT day, max(x) AS x FROM t GROUP BY day"""


@pytest.fixture
def installation(cloud):
    return cloud.with_catalog(f"catalogs/{uuid4().hex}")


@pytest.fixture
def connect(coldq, installation):
    return lambda: coldq.connect(installation.variables["COLDQ_URL"], env_file=installation.directory / "env")


def test_refresh_reports_its_rows_and_version(connect, installation):
    connection = connect()
    assert connection.sql(SETUP).dataset_version == 2
    for expected_row_count in [1, 0]:
        result = connection.sql("REFRESH MATERIALIZED VIEW v")
        assert (result.row_count, result.dataset_version) == (expected_row_count, 3)
    assert get_status(installation) == "1 partition stored; missing: none"


def test_view_ignores_the_temporary_definitions_of_its_reader_and_of_its_refresh(connect):
    connection = connect()
    connection.sql(SETUP)
    for sql in ["CREATE TEMP TABLE t AS SELECT 2 AS day, 0 AS x", "CREATE TEMP MACRO max(x) AS 0"]:
        connection.sql(sql)
    assert connection.sql("FROM v").to_rows() == [(1, 10)]
    connection.sql("CREATE TEMP VIEW v AS FROM t")
    connection.sql("REFRESH MATERIALIZED VIEW v")
    assert connect().sql("FROM v").to_rows() == [(1, 10)]


@pytest.mark.parametrize(
    ("concurrent_sql", "conflict"),
    [
        ("REFRESH MATERIALIZED VIEW v", None),
        ("INSERT INTO t VALUES (2, 20)", "table `t`"),
        (f"SET TimeZone = 'Asia/Tokyo'; {SETUP.splitlines()[1].replace('CREATE', 'CREATE OR REPLACE')}", "view `v`"),
    ],
)
def test_reader_conflicts_only_with_changes_of_the_rows(coldq, connect, installation, concurrent_sql, conflict):
    connection = connect()
    connection.sql(SETUP)
    connection.sql("BEGIN")
    connection.sql("CREATE TABLE copy AS FROM v")
    connect().sql(concurrent_sql)
    if conflict:
        with pytest.raises(coldq.Error, match=conflict):
            connection.sql("COMMIT")
    else:
        connection.sql("COMMIT")
        assert get_status(installation) == "1 partition stored; missing: none"


def test_shell_runs_a_script_with_a_view(installation):
    script = f"{SETUP};\nREFRESH MATERIALIZED VIEW v;\nINSERT INTO t VALUES (2, 20);\nSELECT sum(x) AS total FROM v;\n"
    process = run_proxied_command(installation, lambda request, _: forward_request(request), "shell", stdin_text=script)
    assert process.returncode == 0 and process.stdout.split()[-2:] == ["total", "30"]
    assert get_status(installation) == "1 partition stored; missing: 2"

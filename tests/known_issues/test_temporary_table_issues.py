"""Known issue: a write is not checked against the reads of an earlier call's temporary table."""

import subprocess
import sys
from uuid import uuid4

import pytest

from harness.process import build_environment
from tests.support.client_fixtures import package_path  # noqa: F401

SCRIPT = """import contextlib, coldq
connection, other = coldq.connect(), coldq.connect()
connection.sql("CREATE TABLE t AS SELECT 1 AS n")
connection.sql("CREATE TEMP TABLE staged AS FROM t")
other.sql("INSERT INTO t VALUES (2)")
with contextlib.suppress(coldq.Error):
    connection.sql("CREATE OR REPLACE TABLE t AS FROM staged")
print(other.sql("FROM t ORDER BY n").to_rows())"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an intended restore from `staged` looks the same")
def test_replacement_from_a_temporary_table_of_an_earlier_call_keeps_an_insertion(cloud, package_path):  # noqa: F811
    variables = cloud.with_catalog(f"catalogs/{uuid4().hex}").variables
    environment = build_environment({**variables, "PYTHONPATH": str(package_path)})
    assert subprocess.check_output([sys.executable, "-c", SCRIPT], env=environment, text=True) == "[(1,), (2,)]\n"

"""Parameters that are refused or misread."""

import subprocess
import sys
from contextlib import ExitStack

import pandas
import pytest

from harness.process import build_environment
from tests.client.test_flight_sql import Server
from tests.support.client_fixtures import package_path  # noqa: F401

SCRIPT = """import coldq
sql = 'SELECT id, id % ? FROM range(2) r(id) GROUP BY ROLLUP(id % ?, id)'
print(len(coldq.connect().sql(sql, [2, 2]).fetchall()))"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parameter is refused")
def test_positional_parameter_in_a_rollup_key_is_accepted(cloud, package_path):  # noqa: F811
    environment = build_environment({**cloud.variables, "PYTHONPATH": str(package_path)})
    command = [sys.executable, "-c", SCRIPT]
    process = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert process.stdout == "5\n", process.stderr


def run_for_each_unit(cloud, package_path, sql):  # noqa: F811
    """Returns the rows or the error of `sql` in New York, for one time in microseconds and in nanoseconds."""
    script = """import coldq, pandas, sys
for unit in ["us", "ns"]:
    time = pandas.Timestamp("2026-01-05 10:00").as_unit(unit)
    try:
        connection = coldq.connect(time_zone="America/New_York")
        results = [connection.sql(text, [time] if "$1" in text else []) for text in sys.argv[1].split(";")]
        print(results[-1].to_rows())
    except coldq.Error as error:
        print(repr(str(error)))"""
    environment = build_environment({**cloud.variables, "PYTHONPATH": str(package_path)})
    return subprocess.check_output([sys.executable, "-c", script, sql], env=environment, text=True).splitlines()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a result column has the type of the unit")
@pytest.mark.parametrize(
    "sql",
    [
        "CREATE OR REPLACE TABLE t AS SELECT $1 AS ts; SELECT epoch_ns(ts::TIMESTAMPTZ_NS) FROM t",
        "SELECT coalesce(valid_to, $1) FROM (VALUES (TIMESTAMP '9999-12-31')) t(valid_to)",
    ],
)
def test_selected_naive_timestamp_does_not_depend_on_its_unit(cloud, package_path, sql):  # noqa: F811
    microsecond_rows, nanosecond_rows = run_for_each_unit(cloud.with_catalog("units"), package_path, sql)
    assert microsecond_rows.startswith("[(")
    if microsecond_rows != nanosecond_rows:
        pytest.fail(nanosecond_rows)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the driver cuts the parameter before it sends it")
def test_adbc_parameter_keeps_its_nanoseconds(cloud):
    time, command = pandas.Timestamp("2026-01-05 14:30:00.118603856Z"), [cloud.binary_path, "serve", "--port=0"]
    environment = build_environment(cloud.variables)
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process, ExitStack() as stack:
        stack.callback(process.kill)
        rows = Server(process, stack).open_cursor().execute("SELECT epoch_ns(?)", [time]).fetchall()
    assert rows == [(time.value,)]

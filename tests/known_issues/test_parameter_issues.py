"""Parameters that are refused or misread."""

import subprocess
import sys

import pytest

from harness.process import build_environment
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


MIXED_UNIT_SCRIPT = """import coldq, pandas
for unit in ["us", "ns"]:
    time = pandas.Timestamp("2026-01-05 10:00").as_unit(unit)
    print(coldq.connect().sql("SELECT epoch_ns(?::TIMESTAMPTZ_NS)", [time], time_zone="America/New_York").to_rows())"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the unit chooses between UTC and the session's zone")
def test_zone_of_a_naive_timestamp_does_not_depend_on_its_unit(cloud, package_path):  # noqa: F811
    environment = build_environment({**cloud.variables, "PYTHONPATH": str(package_path)})
    output = subprocess.check_output([sys.executable, "-c", MIXED_UNIT_SCRIPT], env=environment, text=True)
    microsecond_rows, nanosecond_rows = output.splitlines()
    assert microsecond_rows == nanosecond_rows


YEAR_9999_SCRIPT = """import coldq, pandas, sys
rows = "(VALUES (TIMESTAMP '2026-02-01'), (TIMESTAMP '9999-12-31')) t(valid_to)"
for unit in ["us", "ns"]:
    time = pandas.Timestamp("2026-01-15").as_unit(unit)
    try:
        print(coldq.connect().sql(f"SELECT count(*) FROM {rows} {sys.argv[1]}", [time]).to_rows())
    except coldq.Error as error:
        print(repr(str(error)))"""


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the column is cast to TIMESTAMP_NS")
@pytest.mark.parametrize(
    "clause",
    [
        "JOIN (SELECT $1 AS as_of) ON valid_to >= as_of",
        "WHERE valid_to NOT IN (SELECT $1)",
        "WHERE date_diff('day', $1, valid_to) > 0",
    ],
)
def test_nanosecond_parameter_is_combined_with_the_year_9999(cloud, package_path, clause):  # noqa: F811
    environment = build_environment({**cloud.variables, "PYTHONPATH": str(package_path)})
    output = subprocess.check_output([sys.executable, "-c", YEAR_9999_SCRIPT, clause], env=environment, text=True)
    microsecond_rows, nanosecond_rows = output.splitlines()
    if "could not convert '9999-12-31" in nanosecond_rows and microsecond_rows == "[(2,)]":
        pytest.fail(nanosecond_rows)
    assert microsecond_rows == nanosecond_rows == "[(2,)]"

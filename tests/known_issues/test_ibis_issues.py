"""Values that Ibis changes before the backend is loaded."""

import subprocess
import sys

import pytest

from harness.process import build_environment
from tests.support.client_fixtures import package_path  # noqa: F401

SCRIPT = """import ibis, pandas
literal = ibis.literal(pandas.Timestamp("2026-01-05 14:30:00.000000500"))
print(pandas.Timestamp(ibis.connect("coldq://").execute(literal)).nanosecond)"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Ibis cuts the literal before any code of coldq runs")
def test_literal_that_is_built_before_connecting_keeps_its_nanoseconds(cloud, package_path):  # noqa: F811
    environment = build_environment({**cloud.variables, "PYTHONPATH": str(package_path)})
    process = subprocess.run(
        [sys.executable, "-c", SCRIPT], env=environment, capture_output=True, text=True, check=True
    )
    assert process.stdout == "500\n"


TOLERANCE_SCRIPT = """import datetime, ibis
time = datetime.datetime(2026, 1, 5, 10)
trades, quotes = ibis.memtable({"id": [1, 2], "ts": [time, time]}), ibis.memtable({"ts": [time], "bid": [1.0]})
print(len(ibis.connect("coldq://").execute(trades.asof_join(quotes, "ts", tolerance=ibis.interval(seconds=5)))))"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Ibis joins the matches to the left table by their time")
def test_asof_join_with_a_tolerance_has_each_left_row_once(cloud, package_path):  # noqa: F811
    environment = build_environment({**cloud.variables, "PYTHONPATH": str(package_path)})
    assert subprocess.check_output([sys.executable, "-c", TOLERANCE_SCRIPT], env=environment, text=True) == "2\n"


FRAME_SCRIPT = """import ibis, pandas
frame = pandas.DataFrame({"ts": [pandas.Timestamp("2026-01-05 14:30:00.000000500Z")]})
print(ibis.connect("coldq://").execute(ibis.memtable(frame)).ts[0].nanosecond)"""


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="Ibis infers microseconds for a frame")
def test_frame_with_nanoseconds_is_accepted(cloud, package_path):  # noqa: F811
    environment = build_environment({**cloud.variables, "PYTHONPATH": str(package_path)})
    assert subprocess.check_output([sys.executable, "-c", FRAME_SCRIPT], env=environment, text=True) == "500\n"

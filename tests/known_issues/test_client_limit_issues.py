"""Known issues: small inputs that exhaust the client's stack, memory or time, or the size of an invocation."""

import subprocess
import sys

import pytest

from harness.process import build_environment
from tests.support.client_fixtures import package_path  # noqa: F401
from tests.support.limited_clients import run_limited_query
from tests.support.parquet_files import add_files

# Planning either takes over 40 s of CPU time, or over 1 GB.
SLOWLY_PLANNED_STATEMENTS = {
    "summarize": "SUMMARIZE t",
    "correlated_subqueries": "SELECT {} FROM t".format(
        ", ".join(f"(SELECT min(u.c1) FROM t u WHERE u.c0 = t.c0 - {offset})" for offset in range(200))
    ),
}
# Both timers count CPU time. The first raises KeyboardInterrupt, and the second ends the process.
INTERRUPTED_SCRIPT = """import coldq, numpy, pyarrow, signal
values = pyarrow.array(numpy.random.default_rng(0).random(2_000_000))
table = pyarrow.table({f"c{index}": values for index in range(120)})
connection = coldq.connect()
connection.sql("SELECT count(*) FROM t", tables={"t": table[:1]})
print("started", flush=True)
signal.signal(signal.SIGVTALRM, signal.default_int_handler)
signal.setitimer(signal.ITIMER_VIRTUAL, 0.25)
signal.setitimer(signal.ITIMER_PROF, 0.7)
try:
    connection.sql("SELECT count(*) FROM t", tables={"t": table})
except KeyboardInterrupt:
    signal.setitimer(signal.ITIMER_PROF, 0)
    print("interrupted")"""


def mark_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def assert_succeeded_or_refused(process):
    assert process.returncode in (0, 1), process.stderr[-1000:]


@mark_issue("the planner's time grows much faster than the number of expressions")
@pytest.mark.parametrize("name", SLOWLY_PLANNED_STATEMENTS)
def test_statement_with_hundreds_of_columns_is_planned(cloud, tmp_path, name):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {f"c{index}": [1, 2, 3] for index in range(300)}})
    process = run_limited_query(cloud, SLOWLY_PLANNED_STATEMENTS[name], "--dry-run", cpu_seconds=2)
    assert process.returncode == 0, process.stderr


@mark_issue("columns are not limited, and the Parquet writer allocates 74 kB for each")
def test_local_csv_file_with_very_many_columns_does_not_abort_the_client(cloud, tmp_path):
    path, column_count = tmp_path / "wide.csv", 100_000
    path.write_text(",".join(f"c{index}" for index in range(column_count)) + "\n" + ",".join(["7"] * column_count))
    options = ["--table", f"t={path}", "--timeout=10m"]
    assert_succeeded_or_refused(run_limited_query(cloud, "SELECT count(*) FROM t", *options))


@mark_issue("a local table is encoded without a check for a signal or the deadline")
def test_interrupt_stops_the_encoding_of_a_local_table(cloud, package_path):  # noqa: F811
    # Idle threads of OpenBLAS would use CPU time.
    environment = build_environment({**cloud.variables, "PYTHONPATH": str(package_path), "OPENBLAS_NUM_THREADS": "1"})
    command = [sys.executable, "-c", INTERRUPTED_SCRIPT]
    process = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    if "started" not in process.stdout:
        pytest.fail(process.stderr)
    assert "interrupted" in process.stdout, f"returncode={process.returncode}"

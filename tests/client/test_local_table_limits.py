"""A local table neither exhausts the client's memory, nor delays a timeout or an interruption."""

import os
import signal
import subprocess
import sys

from harness.process import build_environment
from tests.support.limited_clients import run_limited_query

# Both timers count CPU time. The first raises KeyboardInterrupt, and the second ends the process.
INTERRUPTED_SCRIPT = """import coldq, numpy, pyarrow, signal
values = pyarrow.array(numpy.random.default_rng(0).random(2_000_000))
table = pyarrow.table({f"c{index}": values for index in range(120)})
connection = coldq.connect()
connection.sql("SELECT count(*) FROM t", tables={"t": table[:1]})
print("started", flush=True)
signal.signal(signal.SIGVTALRM, signal.default_int_handler)
signal.setitimer(signal.ITIMER_VIRTUAL, 0.25)
signal.setitimer(signal.ITIMER_PROF, 3)
try:
    connection.sql("SELECT count(*) FROM t", tables={"t": table})
except KeyboardInterrupt:
    signal.setitimer(signal.ITIMER_PROF, 0)
    print("interrupted")"""


def test_interrupt_stops_the_encoding_of_a_local_table(cloud, package_path):
    # Idle threads of OpenBLAS would use CPU time.
    environment = build_environment({**cloud.variables, "PYTHONPATH": str(package_path), "OPENBLAS_NUM_THREADS": "1"})
    command = [sys.executable, "-c", INTERRUPTED_SCRIPT]
    process = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    assert "interrupted" in process.stdout, f"returncode={process.returncode}: {process.stderr}"


def test_timeout_covers_the_reading_of_a_local_table(cloud, tmp_path):
    os.mkfifo(tmp_path / "rows.csv")
    process = cloud.run_command("query", "--timeout=1s", f"--table=t={tmp_path}/rows.csv", "FROM t", check=False)
    assert "timeout of 1s" in process.stderr


def test_interrupt_stops_the_shell_while_it_reads_a_local_table(cloud, tmp_path):
    os.mkfifo(tmp_path / "rows.csv")
    (tmp_path / "script.sql").write_text("FROM t;")
    command = [cloud.binary_path, "shell", "--timeout=10m", f"--table=t={tmp_path}/rows.csv"]
    with (
        (tmp_path / "script.sql").open() as script,
        subprocess.Popen(command, env=build_environment(cloud.variables), stdin=script) as process,
        # This returns once the shell has opened the FIFO.
        (tmp_path / "rows.csv").open("w"),
    ):
        process.send_signal(signal.SIGINT)
        assert process.wait(timeout=120) == 130


def test_local_csv_file_with_too_many_columns_is_refused(cloud, tmp_path):
    path, column_count = tmp_path / "wide.csv", 100_000
    path.write_text(",".join(f"c{index}" for index in range(column_count)) + "\n" + ",".join(["7"] * column_count))
    process = run_limited_query(cloud, "SELECT count(*) FROM t", "--table", f"t={path}", "--timeout=10m")
    assert "it has 100000 columns, and the limit is 16384" in process.stderr


def test_local_file_with_too_many_columns_is_refused_before_inference(cloud, tmp_path):
    """Inferring 200,000 columns can outlast the timeout. An ambiguous last column shows that order without a timer."""
    path, column_count = tmp_path / "wide.csv", 16_385
    header = ",".join(f"c{index}" for index in range(column_count))
    path.write_text("\n".join([header, *("7," * (column_count - 1) + value for value in ["101.250", '"101,5"'])]))
    process = cloud.run_command("query", "FROM t", "--table", f"t={path}", "--timeout=10m", check=False)
    assert "the limit is 16384" in process.stderr

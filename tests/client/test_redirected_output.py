"""An output path that names an inherited file descriptor adds to its file."""

import subprocess

import pytest

from harness.process import build_environment, get_binary_path


def run_shell(cloud, directory, script):
    environment = build_environment({**cloud.variables, "COLDQ": str(get_binary_path())})
    return subprocess.run(["sh", "-ec", script], env=environment, cwd=directory, capture_output=True, text=True)


@pytest.mark.parametrize(("option", "expected"), [("--output", "answer\n42\n"), ("--stats", '"query_id"')])
@pytest.mark.parametrize(
    ("path", "descriptor"), [("/dev/stdout", 1), ("/dev/stderr", 2), ("/dev/fd/3", 3), ("job.log", 1)]
)
def test_output_follows_the_earlier_lines_of_a_log(cloud, tmp_path, option, expected, path, descriptor):
    (tmp_path / "job.log").write_text("earlier\n")
    command = f"$COLDQ query 'SELECT 42 AS answer' --format=csv {option}={path}"
    completed = run_shell(cloud, tmp_path, f"({command}; echo later >&{descriptor}) {descriptor}>>job.log")
    text = (tmp_path / "job.log").read_text()
    assert completed.returncode == 0, completed.stderr
    assert text.startswith("earlier\n") and expected in text and text.endswith("\nlater\n")


def test_output_shares_the_offset_of_stdout(cloud, tmp_path):
    command = "$COLDQ query 'SELECT 42 AS answer' --format=csv --output=/dev/stdout"
    run_shell(cloud, tmp_path, f"(echo earlier; {command}; echo later) >job.log")
    assert (tmp_path / "job.log").read_text() == "earlier\nanswer\n42\nlater\n"

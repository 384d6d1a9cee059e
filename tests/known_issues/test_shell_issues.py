"""Known issues of the shell on a terminal."""

import os

import pexpect
import pytest

from harness.process import build_environment, get_binary_path

FULL_QUEUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the terminal's full queue delays Ctrl-C")


@pytest.mark.parametrize("length", [10, pytest.param(6000, marks=FULL_QUEUE)])
def test_ctrl_c_discards_a_queued_statement(cloud, tmp_path, length):
    os.mkfifo(tmp_path / "script.sql")
    environment = build_environment({**cloud.variables, "HOME": str(tmp_path), "TERM": "xterm"})
    arguments = ["shell", "--format=jsonl"]
    with pexpect.spawn(str(get_binary_path()), arguments, env=environment, encoding="utf-8", timeout=60) as shell:
        shell.expect_exact("coldq> ")
        shell.send(f".read {tmp_path}/script.sql\r")
        # The command runs until the pipe is closed.
        with (tmp_path / "script.sql").open("w"):
            shell.send(f"\x1b[200~SELECT length('{'x' * length}') AS n;\x1b[201~\r\x03")
            shell.expect(pexpect.TIMEOUT, timeout=1)
        shell.expect_exact("coldq> ")
        shell.send("SELECT 0 AS n;\r")
        shell.expect(r'\{"n":(\d+)\}')
        assert shell.match[1] == "0"

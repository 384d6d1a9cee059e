"""An open bug of the interactive shell."""

import os

import pytest

from tests.client.test_shell import open_shell  # noqa: F401
from tests.support.client_fixtures import samples, tables  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the editor reads the key after Ctrl-] past its bindings")
def test_ctrl_c_after_a_character_search_discards_queued_statements(open_shell, tmp_path):  # noqa: F811
    os.mkfifo(tmp_path / "script.sql")
    shell = open_shell()
    shell.send(f".mode jsonl\r.read {tmp_path}/script.sql\r")
    with (tmp_path / "script.sql").open("w"):
        shell.send(f"SELECT 1 AS n;\r{'x' * 5000}#")
        shell.expect_exact("#")
        # Ctrl-U clears the line.
        shell.send("\x1d\x03\x15SELECT 0 AS n;\r")
    shell.expect_exact('{"n":0}')
    assert '{"n":1}' not in shell.before

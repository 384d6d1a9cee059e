"""The shell, on a terminal and with a script on stdin."""

import os
import signal
import subprocess
import termios
import time

import pexpect
import pytest
from pyarrow import parquet

from harness.launcher import get_process_state
from harness.process import build_environment, get_binary_path, wait_until

PASTE_ON, PASTE_OFF = "\x1b[?2004h", "\x1b[?2004l"


@pytest.fixture
def run_script(tables, tmp_path):
    def run(script):
        environment = build_environment(tables.variables)
        command = [get_binary_path(), "shell"]
        return subprocess.run(command, input=script, env=environment, cwd=tmp_path, capture_output=True, text=True)

    return run


def reset_keyboard_signals():
    """A test run in the background inherits these as ignored, unlike a process on a terminal."""
    for signal_number in (signal.SIGINT, signal.SIGQUIT, signal.SIGTSTP):
        signal.signal(signal_number, signal.SIG_DFL)


@pytest.fixture
def open_shell(tables, tmp_path):
    shells = []

    def open_one(has_parent_shell=False, wrapper=""):
        environment = build_environment({**tables.variables, "HOME": str(tmp_path), "TERM": "xterm"})
        program, arguments = ("dash", ["-i"]) if has_parent_shell else (str(get_binary_path()), ["shell"])
        shell = pexpect.spawn(
            program,
            arguments,
            env=environment,
            encoding="utf-8",
            timeout=60,
            dimensions=(50, 160),
            preexec_fn=reset_keyboard_signals,
        )
        shells.append(shell)
        if has_parent_shell:
            shell.send(f"PS1='parent> '; ulimit -c 0; {wrapper} '{get_binary_path()}' shell\r")
        shell.expect_exact("coldq> ")
        return shell

    yield open_one
    for shell in shells:
        shell.close(force=True)


def test_script_runs_statements_and_commands_in_order(run_script, samples, tmp_path):
    completed = run_script(
        "\ufeff-- a comment; with a semicolon\r\nSELECT count(*) AS a\r\nFROM samples; SELECT ';' AS b;\n"
        ".once 'all rows.parquet'\nSELECT * FROM samples ORDER BY id;\n"
        "SET TimeZone = 'America/New_York';\n.options --workers 2\n"
        ".mode jsonl\nSELECT hour(ts) AS h FROM samples WHERE id = 1"
    )
    assert completed.stdout == 'a\n4\nb\n;\n{"h":9}\n', completed.stderr
    assert parquet.read_table(tmp_path / "all rows.parquet").equals(samples)


def test_definitions_hold_until_they_are_reset(run_script):
    completed = run_script(
        "SET VARIABLE row_count = 3; -- a comment\nCREATE MACRO twice(x) AS 2 * x -- another\n;\n"
        "CREATE TEMP TABLE head AS FROM numbers WHERE n < getvariable('row_count');\n"
        "SELECT twice(count(*)) AS a FROM head;\n"
        ".reset\nSET VARIABLE row_count = 4;\nSELECT getvariable('row_count') AS b;\nFROM head;\n"
    )
    assert completed.stdout == "a\n6\nb\n4\n", completed.stderr
    assert "table `head` does not exist" in completed.stderr


def test_temporary_table_is_computed_once_and_can_be_replaced(run_script):
    completed = run_script(
        'SET VARIABLE bound = 3;\rCREATE TEMP TABLE "é t" -- comment\r AS SELECT n, random() AS r FROM numbers\r'
        "WHERE n < getvariable('bound');\rCREATE TEMP VIEW total AS SELECT count(*) AS a, sum(r) AS r FROM \"é t\";\r"
        "SET VARIABLE bound = 1;\rFROM total;\rFROM total;\r"
        'CREATE OR REPLACE TEMP TABLE "é t" AS FROM "é t" WHERE n >= getvariable(\'bound\');\rSELECT a FROM total;\r'
        "DROP VIEW total;\rDROP TABLE IF EXISTS total;\rFROM total;"
    )
    lines = completed.stdout.splitlines()
    assert lines[1].startswith("3,") and lines[:2] == lines[2:4] and lines[4:] == ["a", "2"], completed.stderr
    assert "table `total` does not exist" in completed.stderr


def test_variable_keeps_its_value_when_what_it_read_changes(run_script):
    completed = run_script(
        "SET VARIABLE a = 1; SET VARIABLE b = getvariable('a'); SET VARIABLE a = getvariable('a') + 1;"
        "CREATE TEMP VIEW numbers AS SELECT 2000000000::BIGINT AS n; SET VARIABLE c = (SELECT max(n) FROM numbers);"
        "SET VARIABLE d = 'numbers'; DROP VIEW numbers;"
        "SELECT getvariable('a') AS a, getvariable('b') AS b, getvariable('c') * 2 AS c, getvariable('d') AS d"
    )
    assert completed.stdout == "a,b,c,d\n2,1,4000000000,numbers\n", completed.stderr


def test_empty_temporary_table_with_a_keyword_as_its_name_is_created_once(run_script):
    create = 'CREATE TEMP TABLE IF NOT EXISTS "order" AS FROM numbers WHERE n < {};'
    completed = run_script(create.format(0) + create.format(5) + 'SELECT count(n) AS a FROM "order"')
    assert completed.stdout == "a\n0\n", completed.stderr


@pytest.mark.parametrize(
    ("script", "message"),
    [
        ("CREATE TEMP VIEW v AS SELECT 1; CREATE TEMP TABLE v AS SELECT 2", "exists already"),
        ("DROP TABLE numbers", "coldq table remove"),
    ],
)
def test_definition_that_would_change_an_earlier_value_is_refused(run_script, script, message):
    completed = run_script(script)
    assert completed.returncode == 1 and message in completed.stderr, completed.stderr


def test_script_stops_at_its_first_error(run_script):
    completed = run_script("SELECT 1 AS a;\nSELECT * FROM missing_table;\nSELECT 2 AS b;\n")
    assert (completed.returncode, completed.stdout) == (1, "a\n1\n")
    assert "missing_table" in completed.stderr


def test_describe_and_tables_list_columns(run_script):
    completed = run_script(".tables\nDESCRIBE samples;\n")
    assert "numbers: n\n" in completed.stdout
    assert 'price,"DECIMAL(18,4)"' in completed.stdout


def test_terminal_completes_names_edits_several_lines_and_keeps_history(open_shell):
    shell = open_shell()
    shell.send("SELECT max(pri\t) AS top\rFROM sam\t;\r")
    shell.expect_exact("│ 12345678901234.5678 │")
    shell.expect_exact("coldq> ")
    shell.sendeof()
    shell.expect(pexpect.EOF)

    shell = open_shell()
    shell.send("\x1b[A\r")
    shell.expect_exact("│ 12345678901234.5678 │")


def test_terminal_splits_a_wide_table_into_groups_of_columns(open_shell):
    shell = open_shell()
    values = [str(10**17 + index) for index in range(20)]
    shell.send(f"SELECT {', '.join(f'{10**17} + {index} AS c{index}' for index in range(20))};\r")
    shell.expect_exact("1 row in")
    lines = [line for line in shell.before.splitlines() if line.startswith("│")]
    assert len(lines) == 6 and max(map(len, lines)) <= 160
    assert " ".join(lines[1::2]).replace("│", "").split() == values


def test_exit_needs_neither_dot_nor_semicolon(run_script):
    completed = run_script("SELECT 1 AS\nexit\n;\nexit\nSELECT 2 AS b;\n")
    assert (completed.returncode, completed.stdout) == (0, "exit\n1\n")


def test_terminal_shows_progress_and_survives_an_interrupt_and_an_error(open_shell, endless_sql):
    shell = open_shell()
    shell.send(f"{endless_sql};\r")
    shell.expect(r"stage \d of \d .* tasks, \d+ workers?, .* read, \$")
    shell.sendintr()
    shell.expect_exact("cancelled")
    for line, expected_text in [(".nothing", "see .help"), ("SELECT 6 * 7 AS answer;", "│     42 │")]:
        shell.expect_exact("coldq> ")
        shell.send(f"{line}\r")
        shell.expect_exact(expected_text)


def test_statement_that_is_pasted_after_a_command_waits_for_its_semicolon(open_shell):
    shell = open_shell()
    shell.send("\x1b[200~.mode jsonl\rSELECT count(*) AS n FROM range(1000)\x1b[201~\rWHERE range < 10;\r")
    shell.expect(r'\{"n":(\d+)\}')
    assert shell.match[1] == "10"


@pytest.mark.parametrize("text", ["AAPL\tMSFT\tIBM", "x" * 6000], ids=["tabs", "long_line"])
def test_text_that_is_pasted_during_a_statement_is_unchanged(open_shell, tmp_path, text):
    os.mkfifo(tmp_path / "script.sql")
    shell = open_shell()
    shell.send(f".read {tmp_path}/script.sql\r")
    # The command runs until the pipe is closed.
    with (tmp_path / "script.sql").open("w") as script:
        shell.expect(pexpect.TIMEOUT, timeout=1)
        is_bracketed = shell.before.rfind(PASTE_ON) > shell.before.rfind(PASTE_OFF)
        sql = f"SELECT length('{text}\r') AS n;"
        shell.send(f"\x1b[200~{sql}\x1b[201~\r" if is_bracketed else f"{sql}\r")
        shell.expect(pexpect.TIMEOUT, timeout=0.2)
        script.write(".mode jsonl\n")
    shell.expect(r'\{"n":(\d+)\}')
    assert int(shell.match[1]) == len(text) + 1


def paste_statements(lengths, is_bracketed):
    statements = [f"SELECT length('{'x' * length}') AS n;" for length in lengths]
    return "".join(f"\x1b[200~{sql}\x1b[201~\r" if is_bracketed else f"{sql}\r" for sql in statements)


def type_during_a_command(shell, directory, text):
    """Returns the values of `n` that the shell prints up to that of a later statement."""
    os.mkfifo(directory / "script.sql")
    shell.send(f".mode jsonl\r.read {directory}/script.sql\r")
    # The command runs until the pipe is closed.
    with (directory / "script.sql").open("w") as script:
        shell.send(text)
        shell.expect(pexpect.TIMEOUT, timeout=2)
        script.write("SELECT 1 AS n;")
    shell.expect('{"n":1}|error: interrupted')
    values = [shell.after]
    shell.send("SELECT 0 AS n;\r")
    while shell.expect([r'\{"n":0\}', r'\{"n":(\d+)\}']):
        values.append(int(shell.match[1]))
    return values


@pytest.mark.parametrize("is_bracketed", [False, True])
@pytest.mark.parametrize("lengths", [[10], [6000], [10, 3000, 3000, 10]])
def test_ctrl_c_interrupts_and_discards_queued_statements(open_shell, tmp_path, lengths, is_bracketed):
    text = paste_statements(lengths, is_bracketed) + "\x03"
    assert type_during_a_command(open_shell(), tmp_path, text) == ["error: interrupted"]


def test_input_beyond_the_terminal_queue_is_edited_and_runs_in_order(open_shell, tmp_path):
    text = paste_statements([10, 3000], False) + "SELECT 78\x7f AS n;\r" + paste_statements([6000, 20], True)
    assert type_during_a_command(open_shell(), tmp_path, text) == ['{"n":1}', 10, 3000, 7, 6000, 20]


@pytest.mark.parametrize("prefix_key", ["\x1b", "\x18"], ids=["escape", "ctrl_x"])
def test_ctrl_c_after_a_prefix_key_discards_a_long_paste(open_shell, tmp_path, prefix_key):
    text = paste_statements([6000], True) + prefix_key + "\x03"
    assert type_during_a_command(open_shell(), tmp_path, text) == ["error: interrupted"]


def test_no_statement_starts_before_the_editor_has_read_up_to_ctrl_c(open_shell, tmp_path):
    os.mkfifo(tmp_path / "script.sql")
    shell = open_shell()
    shell.send(f".mode jsonl\r.read {tmp_path}/script.sql\r")
    with (tmp_path / "script.sql").open("w"):
        # Each Ctrl-L repaints the line. That output blocks the editor before Ctrl-C until this test reads it.
        shell.send(f"SELECT 1 AS n;\r{'x' * 3000}{chr(12) * 2000}\x03")
        # The kernel fills the terminal's queue asynchronously, so the command must not end before this echo.
        shell.expect_exact("AS n;")
    shell.send("SELECT 0 AS n;\r")
    shell.expect_exact('{"n":0}')
    assert '{"n":1}' not in shell.before and "cancelled" not in shell.before


def test_no_statement_starts_while_a_slow_terminal_delays_the_editor(open_shell, tmp_path):
    os.mkfifo(tmp_path / "script.sql")
    shell = open_shell()
    shell.send(f".mode jsonl\r.read {tmp_path}/script.sql\r")
    with (tmp_path / "script.sql").open("w"):
        shell.send(f"SELECT 1 AS n;\r{'x' * 5000}#")
        shell.expect_exact("#")
        # The editor takes these bytes from the terminal's queue at once, and blocks in the output of Ctrl-L.
        shell.send(f"{chr(12) * 100}\x03")
        time.sleep(0.3)
    time.sleep(1)
    shell.send("SELECT 0 AS n;\r")
    shell.expect_exact('{"n":0}')
    assert '{"n":1}' not in shell.before and "cancelled" not in shell.before


def test_ctrl_c_behind_a_long_paste_cancels_the_query(open_shell, endless_sql):
    shell = open_shell()
    shell.send(f"{endless_sql};\r")
    shell.expect(r"stage \d of \d")
    shell.send(paste_statements([6000], True) + "\x03")
    shell.expect_exact("cancelled")
    shell.send(".mode jsonl\rSELECT 0 AS n;\r")
    shell.expect_exact('{"n":0}')
    assert "6000" not in shell.before.split()


def test_queued_ctrl_d_behind_a_long_paste_ends_the_shell_and_restores_the_terminal(open_shell, tmp_path):
    os.mkfifo(tmp_path / "script.sql")
    shell = open_shell()
    shell.send(f".mode jsonl\r.read {tmp_path}/script.sql\r")
    with (tmp_path / "script.sql").open("w"):
        shell.send(paste_statements([6000], True) + "\x04")
        shell.expect_exact("AS n;")
    shell.expect(pexpect.EOF)
    flags = termios.ICANON | termios.ECHO | termios.ISIG
    assert '{"n":6000}' in shell.before and termios.tcgetattr(shell.child_fd)[3] & flags == flags
    assert shell.wait() == 0


def test_termination_during_a_statement_restores_the_terminal(open_shell, endless_sql):
    shell = open_shell()
    shell.send(f"{endless_sql};\r")
    shell.expect(r"stage \d of \d")
    shell.kill(signal.SIGTERM)
    shell.expect(pexpect.EOF)
    local_flags = termios.tcgetattr(shell.child_fd)[3]
    assert PASTE_OFF in shell.before and local_flags & termios.ICANON and local_flags & termios.ECHO


@pytest.mark.parametrize("command", ["fg", "bg; sleep 0.2; fg"])
def test_suspending_and_quitting_restore_the_terminal_and_fg_queues_input_again(open_shell, tmp_path, command):
    """Unlike bash, dash leaves the terminal as a job has set it."""
    shell, line_flags = open_shell(has_parent_shell=True), termios.ICANON | termios.ECHO
    # The command waits for a writer of the pipe.
    os.mkfifo(tmp_path / "script.sql")
    shell.send(f".read {tmp_path}/script.sql\r")
    shell.expect_exact(PASTE_ON)
    for key in "zz\\":
        shell.sendcontrol(key)
        shell.expect_exact("parent> ")
        assert PASTE_OFF in shell.before and termios.tcgetattr(shell.child_fd)[3] & line_flags == line_flags
        if key == "z":
            shell.send(f"{command}\r")
            shell.expect_exact(PASTE_ON)
            assert termios.tcgetattr(shell.child_fd)[3] & line_flags == 0


@pytest.mark.parametrize(
    ("parent_command", "expected_flags"), [("true", termios.ICANON | termios.ECHO), ("stty -icrnl", 0)]
)
def test_suspension_after_a_wrapper_restores_the_terminal_unless_the_parent_changed_it(
    open_shell, tmp_path, parent_command, expected_flags
):
    """Ctrl-Z signals a wrapper script and the shell together. Here the parent takes the terminal in between."""
    (tmp_path / "wrapper.sh").write_text("""dash -c 'echo $$ > ~/pid; exec "$@"' dash "$@"; true""")
    shell = open_shell(has_parent_shell=True, wrapper="dash ~/wrapper.sh")
    pid = int((tmp_path / "pid").read_text())
    try:
        # The command waits for a writer of the pipe.
        os.mkfifo(tmp_path / "script.sql")
        shell.send(f".read {tmp_path}/script.sql\r")
        shell.expect_exact(PASTE_ON)
        os.kill(os.getpgid(pid), signal.SIGTSTP)
        shell.expect_exact("parent> ")
        shell.send(f"{parent_command}\n")
        shell.expect_exact("parent> ")
        os.kill(pid, signal.SIGTSTP)
        wait_until(lambda: get_process_state(pid) == "T", "the shell is stopped")
        assert termios.tcgetattr(shell.child_fd)[3] & (termios.ICANON | termios.ECHO) == expected_flags
    finally:
        os.kill(pid, signal.SIGKILL)


def test_script_that_is_read_from_the_terminal_ends_at_ctrl_d(open_shell):
    shell = open_shell()
    shell.send(".read /dev/stdin\r")
    # The editor's mode ends, and then the mode that queues input starts and ends.
    for sequence in (PASTE_OFF, PASTE_ON, PASTE_OFF):
        shell.expect_exact(sequence)
    shell.send(".mode jsonl\rSELECT 5 AS n;\r\x04")
    shell.expect_exact('{"n":5}')


def test_ctrl_c_fails_the_open_transaction(open_shell, endless_sql):
    shell = open_shell()
    shell.send(f"BEGIN; CREATE VIEW uncommitted AS SELECT 1; {endless_sql};\r")
    shell.expect(r"query \w+")
    shell.sendintr()
    shell.expect_exact("cancelled")
    shell.expect_exact("coldq> ")
    for sql, message in [
        ("FROM samples", "until ROLLBACK"),
        ("COMMIT", "nothing was"),
        ("FROM uncommitted", "not exist"),
    ]:
        shell.send(f"{sql};\r")
        shell.expect_exact(message)

"""Concurrent transactions and deletions on one table, which has a materialized view, in a catalog of their own.

Each statement has a unique token. A transaction appends its token to `log`, and replaces one day's rows with positive
tokens. A deletion removes the initial rows with its negated token. So `log` determines the rest of a consistent read.
"""

import itertools
import threading
from collections import defaultdict
from collections.abc import Iterator
from random import Random

from checks.promises.client import PROCESS_TIMEOUT_SECONDS, record_command
from checks.promises.record import KILLED_EXIT_CODE, Change, Command, Record
from harness.cloud import Cloud

CATALOG_NAME = "transactions"
WRITER_COUNT = 2
DAY_COUNT = 4
MAX_TOKEN = 2_000
INITIAL_ROWS_PER_TOKEN = 8
KILL_PROBABILITY = 0.25
KILLED_COMMAND_TIMEOUT_SECONDS = 20
"""A query whose client is killed before the launch has no outcome until its deadline, for which the run waits."""
MAX_ATTEMPT_COUNT = 20
MAINTENANCE_COMMANDS = (
    ("table", "refresh"),
    ("table", "optimize", "entries", "--partition-by", "day", "--sort-by", "id"),
    ("gc", "--version-retention", "10s"),
)
TOTALS_SQL = "SELECT day, token, count(*) AS row_count, sum(id) AS ids FROM entries GROUP BY ALL"
CREATION_SQL = f"""
    CREATE TABLE log AS SELECT 0::BIGINT AS position, 0::BIGINT AS token;
    CREATE TABLE entries AS SELECT i % {DAY_COUNT} AS day, -t AS token, i AS id
        FROM range(1, {MAX_TOKEN + 1}) tokens(t), range({INITIAL_ROWS_PER_TOKEN}) ids(i);
    CREATE MATERIALIZED VIEW totals PARTITION BY day AS {TOTALS_SQL}"""
READ_SQL = f"""
    SELECT 'log' AS kind, token, position AS value FROM log WHERE position > 0
    UNION ALL SELECT 'inserted', token, count(*) FROM entries WHERE token > 0 GROUP BY day, token
    UNION ALL SELECT 'deleted', t, {INITIAL_ROWS_PER_TOKEN} - count(id)
        FROM range(1, {MAX_TOKEN + 1}) tokens(t) LEFT JOIN entries ON token = -t
        GROUP BY t HAVING count(id) <> {INITIAL_ROWS_PER_TOKEN}
    UNION ALL SELECT 'view', 0, count(*)
        FROM ((FROM totals EXCEPT ALL {TOTALS_SQL}) UNION ALL ({TOTALS_SQL} EXCEPT ALL FROM totals))"""


def count_inserted_rows(token: int) -> int:
    return 1_000 + token


def build_transaction_sql(token: int) -> str:
    return f"""BEGIN;
        INSERT INTO log SELECT max(position) + 1, {token} FROM log;
        DELETE FROM entries WHERE day = {token % DAY_COUNT} AND token > 0;
        INSERT INTO entries SELECT {token % DAY_COUNT}, {token}, range FROM range({count_inserted_rows(token)});
        COMMIT"""


def create_catalog(cloud: Cloud) -> None:
    cloud.with_catalog(CATALOG_NAME).run_command("query", CREATION_SQL)


def list_missing_kinds(record: Record) -> list[bool]:
    """Returns the values of `is_transaction` that no confirmed change has."""
    confirmed_kinds = {change.is_transaction for change in record.changes if change.command.exit_code == 0}
    return [is_transaction for is_transaction in (True, False) if is_transaction not in confirmed_kinds]


def run_writer(cloud: Cloud, record: Record, writer_index: int, timeout_seconds: float, stop: threading.Event) -> None:
    """Confirms a change of each kind, however short the run is."""
    cloud, random = cloud.with_catalog(CATALOG_NAME), Random(f"{record.seed} {CATALOG_NAME} {writer_index}")
    for attempt_count, token in enumerate(range(1 + writer_index, MAX_TOKEN + 1, WRITER_COUNT), 1):
        missing_kinds = list_missing_kinds(record)
        is_transaction = missing_kinds[writer_index % len(missing_kinds)] if missing_kinds else random.random() < 0.6
        is_killed = not missing_kinds and random.random() < KILL_PROBABILITY
        command = record_command(
            cloud,
            *(
                "query",
                build_transaction_sql(token) if is_transaction else f"DELETE FROM entries WHERE token = -{token}",
            ),
            *("--workers", random.choice([1, 3])),
            *("--timeout", f"{KILLED_COMMAND_TIMEOUT_SECONDS if is_killed else timeout_seconds:g}s"),
            kill_delay_seconds=random.uniform(0, 5) if is_killed else PROCESS_TIMEOUT_SECONDS,
        )
        record.changes.append(Change(token, is_transaction, command, is_killed))
        record.garbage_collections.append(record_command(cloud, *random.choice(MAINTENANCE_COMMANDS)))
        if stop.wait(random.uniform(0, 4)) and (not list_missing_kinds(record) or attempt_count >= MAX_ATTEMPT_COUNT):
            return


def read_tables(cloud: Cloud, record: Record, timeout_seconds: float) -> None:
    arguments = ["query", READ_SQL, "--format", "csv", "--timeout", f"{timeout_seconds:g}s"]
    record.change_reads.append(record_command(cloud.with_catalog(CATALOG_NAME), *arguments))


def run_reader(cloud: Cloud, record: Record, timeout_seconds: float, stop: threading.Event) -> None:
    while not stop.wait(2):
        read_tables(cloud, record, timeout_seconds)


def parse_rows(read: Command) -> dict[str, list[tuple[int, int]]]:
    """Returns the pairs of `value` and `token` of each kind, in ascending order."""
    rows = defaultdict(list)
    for kind, token, value in (line.split(",") for line in read.stdout.splitlines()[1:]):
        rows[kind].append((int(value), int(token)))
    return defaultdict(list, {kind: sorted(pairs) for kind, pairs in rows.items()})


def check_snapshot(rows: dict[str, list[tuple[int, int]]]) -> Iterator[str]:
    """Transactions are serial and atomic, deletions are atomic, and the view equals its query."""
    tokens = [token for _, token in rows["log"]]
    if rows["log"] != list(enumerate(dict.fromkeys(tokens), 1)):
        yield f"the log {rows['log']} has a gap, or repeats a position or a token"
    latest_tokens = {token % DAY_COUNT: token for token in tokens}.values()
    if rows["inserted"] != (expected := sorted((count_inserted_rows(token), token) for token in latest_tokens)):
        yield f"the inserted row counts and tokens are {rows['inserted']}, expected {expected}"
    if any(row_count != INITIAL_ROWS_PER_TOKEN for row_count, _ in rows["deleted"]):
        yield f"a deletion is partial: {rows['deleted']}"
    if rows["view"] != [(0, 0)]:
        yield f"the view differs from its query: {rows['view']}"


def check_visibility(read: Command, changes: list[Change], tokens: set[int]) -> Iterator[str]:
    """`tokens` are those of `changes` that `read` shows."""
    confirmed_changes = [change for change in changes if change.command.exit_code == 0]
    required = {change.token for change in confirmed_changes if change.command.end_time < read.start_time}
    allowed = {
        change.token for change in changes if change.command.start_time < read.end_time and not change.has_failed()
    }
    if not required <= tokens <= allowed:
        yield f"it lacks the confirmed tokens {required - tokens}, and has the failed or later ones {tokens - allowed}"


def check_changes(record: Record) -> Iterator[str]:
    if missing_kinds := list_missing_kinds(record):
        yield f"no change with is_transaction in {missing_kinds} was confirmed"
    for change in record.changes:
        command = change.command
        is_killed = change.is_kill_planned and command.exit_code == KILLED_EXIT_CODE
        if command.exit_code != 0 and not is_killed and not command.has_explicit_error():
            yield f"token {change.token} has exit_code={command.exit_code} and no explicit error: {command.stderr!r}"
    if record.change_reads[-1].exit_code != 0:
        yield f"the read after the restart failed: {record.change_reads[-1].stderr!r}"
    reads = [(read, parse_rows(read)) for read in record.change_reads if read.exit_code == 0]
    for read, rows in reads:
        violations = list(check_snapshot(rows))
        for kind, is_transaction in (("log", True), ("deleted", False)):
            changes = [change for change in record.changes if change.is_transaction == is_transaction]
            violations += check_visibility(read, changes, {token for _, token in rows[kind]})
        yield from (f"the read at {read.start_time:.1f}: {violation}" for violation in violations)
    for (_, earlier), (read, later) in itertools.pairwise(reads):
        if lost_rows := {*earlier["log"], *earlier["deleted"]} - {*later["log"], *later["deleted"]}:
            yield f"the read at {read.start_time:.1f} lacks {lost_rows}, which the previous read had"

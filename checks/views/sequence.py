"""One seeded sequence of commands on materialized views and their tables.

Invariant: at each readable version, each view has the rows that DuckDB computes from that version's tables and from the
definitions that `table list` prints. After a refresh that nothing has disturbed, no partition is missing.
`checks.tables` checks the tables themselves.
"""

import re
import signal
import subprocess
from collections import Counter
from collections.abc import Callable
from random import Random
from uuid import uuid4

import duckdb
import pyarrow as pa

from checks.tables.archive import DAYS, Archive
from checks.tables.faults import ClientFault
from checks.tables.sequence import ViolationError
from checks.views.definitions import NESTED_QUERIES, QUERIES, ROW_ORDER, SHARED_DEFINITIONS
from harness.cloud import Cloud
from harness.comparison import assert_tables_equal
from harness.objects import get_root_key, list_paths, read_object
from harness.process import CommandError
from harness.proxied_command import run_proxied_command
from harness.reference import DISABLE_UNSOUND_OPTIMIZERS

VIEW_NAMES = ["first_view", "second_view", "third_view"]
KILL_PROBABILITY = 0.15
PAUSE_PROBABILITY = 0.25
UNREADABLE_INPUT_PATTERN = re.compile(r"was (deleted|overwritten) after it was indexed")
LOST_FILE_PATTERN = re.compile(r"catalog/data/\S+ was deleted")
REFUSED_REFRESH_PATTERN = re.compile(f"{UNREADABLE_INPUT_PATTERN.pattern}|does not exist|cannot refresh `t`")


class Sequence:
    def __init__(self, cloud: Cloud, seed: int) -> None:
        self.random, self.prefix = Random(seed), f"views-{uuid4().hex[:8]}"
        self.cloud = cloud.with_catalog(f"{self.prefix}/coldq")
        self.archive = Archive(cloud, f"{self.prefix}/t/", self.random)
        self.expected_views: dict[int, dict[str, pa.Table]] = {}
        self.is_fault_allowed = False
        self.counts: Counter[tuple[str, str]] = Counter()
        self.log: list[str] = []

    def run_concurrent_steps(self) -> None:
        self.is_fault_allowed = False
        for _ in range(self.random.randint(1, 3)):
            self.run_step()
        self.log.append("resumed")
        self.is_fault_allowed = True

    def choose_fault(self) -> ClientFault | None:
        draw = self.random.random()
        if not self.is_fault_allowed or draw >= KILL_PROBABILITY + PAUSE_PROBABILITY:
            return None
        return ClientFault(
            self.archive.forward_request,
            request_index=self.random.randrange(self.random.choice([15, 200])),
            commit_index=self.random.choice([0, 0, 1, 2]),
            run_during_pause=None if draw < KILL_PROBABILITY else self.run_concurrent_steps,
            forwards_last_request=self.random.random() < 0.5,
        )

    def run_change(self, operation: str, *arguments: str) -> tuple[subprocess.CompletedProcess[str], bool]:
        """Returns the process, and whether a fault occurred."""
        self.log.append(" ".join(arguments))
        if fault := self.choose_fault():
            process = run_proxied_command(self.cloud, fault.handle_request, *arguments)
            fault.wait_until_finished()
        else:
            process = self.cloud.run_command(*arguments, check=False)
        self.log.append(f"  exit code {process.returncode}: {process.stdout.strip()} {process.stderr.strip()}")
        if process.returncode not in (0, 1, -signal.SIGKILL) or "internal error" in process.stderr.lower():
            raise ViolationError(f"{arguments} exited with code {process.returncode}")
        has_fault = bool(fault and fault.has_occurred)
        success = "succeeded after a pause" if has_fault else "succeeded"
        self.counts[operation, {0: success, 1: "refused", -signal.SIGKILL: "killed"}[process.returncode]] += 1
        return process, has_fault

    def run_sql(self, operation: str, sql: str) -> None:
        self.run_change(operation, "query", sql)

    def list_version_numbers(self) -> list[int]:
        return [int(line.split("\t")[0]) for line in self.cloud.run_command("table", "versions").stdout.splitlines()]

    def list_definitions(self, number: int) -> dict[str, tuple[str, str]]:
        """Returns the status and the SQL text of each macro, view and materialized view, each after its inputs."""
        lines = self.cloud.run_command("table", "list", "--dataset-version", number).stdout.splitlines()
        fields = {name: (status, sql) for name, status, sql in (line.split("\t") for line in lines)}
        return {name: fields[name] for name in [*SHARED_DEFINITIONS, *VIEW_NAMES] if name in fields}

    def query_rows(self, sql: str, number: int) -> pa.Table | None:
        """Returns `None` if a file of the version has changed."""
        try:
            workers = self.random.choice([None, None, 3])
            return self.cloud.run_query(sql, "--dataset-version", number, worker_count=workers).table
        except CommandError as error:
            if not UNREADABLE_INPUT_PATTERN.search(str(error)) or LOST_FILE_PATTERN.search(str(error)):
                raise ViolationError(f"`{sql}` failed at version {number}: {error}") from error
            return None

    def compute_expected_views(self, number: int, definitions: dict[str, tuple[str, str]]) -> dict[str, pa.Table]:
        connection, views = duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False}), {}
        connection.execute(DISABLE_UNSOUND_OPTIMIZERS)
        for name in ["t", "u", "labels"]:
            rows = self.query_rows(f"FROM {name} ORDER BY rowid", number)
            if rows is None:
                return {}
            connection.from_arrow(rows).create(name)
        for name, (_, sql) in definitions.items():
            sql = sql.replace("PERSISTENT ", "").replace(ROW_ORDER, "ORDER BY rowid")
            # A table keeps the values of the definition's time zone.
            sql = sql.replace("MATERIALIZED VIEW", "TABLE").replace('PARTITION BY "day" AS', "AS")
            if "first_view" in definitions or "first_view" not in sql:
                connection.execute(sql)
                views[name] = connection.sql(f"FROM {name}").to_arrow_table() if name in VIEW_NAMES else None
        return {name: rows for name, rows in views.items() if rows is not None}

    def check_version(self, number: int) -> None:
        definitions = self.list_definitions(number)
        if not self.expected_views.get(number):
            self.expected_views[number] = self.compute_expected_views(number, definitions)
        for name, expected in self.expected_views[number].items():
            zone, day = self.random.choice(["UTC", "Asia/Tokyo"]), self.random.choice(DAYS)
            condition = self.random.choice(["true", "true", f"day >= '2026-01-{day:02}'", "day IS NULL"])
            rows = self.query_rows(f"SET TimeZone = '{zone}'; FROM {name} WHERE {condition}", number)
            if rows is None:
                continue
            status = definitions[name][0]
            state = "stored" if "missing: none" in status else "computed" if ", 0 part" in status else "mixed"
            self.counts[f"check {state}", "succeeded"] += 1
            try:
                with duckdb.cursor() as cursor:
                    assert_tables_equal(rows, cursor.from_arrow(expected).filter(condition).to_arrow_table())
            except AssertionError as error:
                raise ViolationError(f"`{name}` WHERE {condition} at version {number} ({status}): {error}") from error

    def check_new_versions(self) -> None:
        for number in self.list_version_numbers():
            if number not in self.expected_views:
                self.check_version(number)

    def check_earlier_version(self) -> None:
        self.check_version(self.random.choice(self.list_version_numbers()))

    def refresh_tables(self) -> None:
        """The choices are those with which no change of the files is refused."""
        options = ["--missing-files", "drop", "--accept", self.archive.prefix, "--retire", self.archive.prefix]
        self.run_change("refresh table", "table", "refresh", "t", *options)

    def change_file(self) -> None:
        archive = self.archive
        changes = [
            archive.upload_file,
            archive.overwrite_file,
            archive.overwrite_file,
            archive.move_file,
            archive.delete_file,
        ]
        change: Callable[[], str] = self.random.choice(changes[: None if len(archive.files) > 2 else 1])
        self.log.append(f"{change.__name__} {change()}")
        self.refresh_tables()

    def refresh_views(self) -> None:
        name = self.random.choice(VIEW_NAMES)
        commands = [["table", "refresh"], ["table", "refresh", name], ["query", f"REFRESH MATERIALIZED VIEW {name}"]]
        arguments = self.random.choice(commands)
        process, has_fault = self.run_change("refresh views", *arguments)
        if process.returncode == 1 and not has_fault and not REFUSED_REFRESH_PATTERN.search(process.stderr):
            raise ViolationError("a refresh failed although its inputs are readable")
        if process.returncode == 0 and not has_fault:
            for listed_name, (status, _) in self.list_definitions(int(process.stdout)).items():
                is_refreshed = listed_name == name or (listed_name in VIEW_NAMES and arguments == commands[0])
                if is_refreshed and "missing: none" not in status:
                    raise ViolationError(f"after a refresh, `{listed_name}` is a {status}")

    def format_insertion(self, table: str) -> str:
        rows = []
        for day in self.random.choices(DAYS, k=self.random.choice([1, 1, 2])) * 2:
            row = self.archive.create_row(day, 7)
            date = f"'2026-01-{day:02}'" if self.random.random() < 0.9 else "NULL"
            rows.append(f"({row.id}, {date}, '2026-01-{day:02} {row.hour % 24:02}:00:00', 7)")
        return f"INSERT INTO {table} (id, day, ts, price) VALUES {', '.join(rows)}"

    def format_deletion(self, table: str) -> str:
        condition = self.random.choice(["", " AND id % 2 = 0", " AND id % 2 = 1"])
        return f"DELETE FROM {table} WHERE day = '2026-01-{self.random.choice(DAYS):02}'{condition}"

    def format_definition(self, name: str) -> str:
        query = self.random.choice(QUERIES + NESTED_QUERIES * 2 * (name != "first_view"))
        zone = self.random.choice(["UTC", "America/New_York"])
        return f"SET TimeZone = '{zone}'; CREATE OR REPLACE MATERIALIZED VIEW {name} PARTITION BY day AS {query}"

    def format_write(self) -> str:
        table = self.random.choice(["t", "u"])
        label_insertion = f"INSERT INTO labels VALUES ({self.random.randrange(3)}, 'L{len(self.log)}')"
        insertion, deletion = self.format_insertion(table), self.format_deletion(table)
        return self.random.choice([insertion, insertion, insertion, deletion, deletion, label_insertion])

    def write_rows(self) -> None:
        self.run_sql("write", self.format_write())

    def run_transaction(self) -> None:
        statements = [self.format_write() for _ in range(2)]
        if self.random.random() < 0.3:
            name = self.random.choice(VIEW_NAMES)
            statements += [f"DROP MATERIALIZED VIEW IF EXISTS {name}", self.format_definition(name)]
        end = self.random.choice(["COMMIT"] * 4 + ["ROLLBACK"])
        self.run_sql("transaction", "; ".join(["BEGIN", *statements, end]))

    def replace_definition(self) -> None:
        name, shared_name = self.random.choice(VIEW_NAMES), self.random.choice(list(SHARED_DEFINITIONS))
        statements = [self.format_definition(name)] * 4 + [self.random.choice(SHARED_DEFINITIONS[shared_name])] * 6
        self.run_sql("define", self.random.choice([*statements, f"DROP MATERIALIZED VIEW {name}"]))

    def optimize_table(self) -> None:
        table, column = self.random.choice(["t", "u"]), self.random.choice(["ts", "price"])
        self.run_change("optimize", "table", "optimize", table, "--partition-by", "day", "--sort-by", column)

    def promote_parts(self) -> None:
        self.run_change("promote", "table", "promote", "t", "--all")

    def restore_relation(self) -> None:
        name, number = self.random.choice(["t", "u", *VIEW_NAMES]), self.random.choice(self.list_version_numbers())
        self.run_change("restore", "table", "restore", name, "--dataset-version", str(number))

    def collect_garbage(self) -> None:
        self.run_change("gc", "gc", "--version-retention", "0s")
        self.check_version(self.list_version_numbers()[0])

    def restore_backup(self) -> None:
        """Continues in a copy of the catalog whose objects have other ETags, and deletes the original."""
        source, client, bucket = self.cloud, self.archive.client, self.cloud.bucket
        self.cloud = source.with_catalog(f"{self.prefix}/backup-{len(self.log)}")
        for path in list_paths(source, "catalog/"):
            copy = {"Bucket": bucket, "Key": get_root_key(self.cloud) + path}
            copy["UploadId"] = client.create_multipart_upload(**copy)["UploadId"]
            etag = client.upload_part(**copy, PartNumber=1, Body=read_object(source, path))["ETag"]
            client.complete_multipart_upload(**copy, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
            client.delete_object(Bucket=bucket, Key=get_root_key(source) + path)
        self.log.append("restore_backup")
        self.counts["restore_backup", "succeeded"] += 1
        self.run_change("refresh views", "table", "refresh")

    def run_step(self) -> None:
        weights = {
            self.refresh_views: 25,
            self.write_rows: 24,
            self.change_file: 14,
            self.run_transaction: 8,
            self.replace_definition: 10,
            self.optimize_table: 6,
            self.restore_relation: 6,
            self.check_earlier_version: 4,
            self.promote_parts: 3,
            self.collect_garbage: 4,
            self.restore_backup: 2 * self.is_fault_allowed,
        }
        self.random.choices(list(weights), list(weights.values()))[0]()
        self.check_new_versions()

    def create_objects(self) -> None:
        while not any(file.rows for file in self.archive.files.values()) or len(self.archive.files) < 3:
            self.log.append(self.archive.upload_file())
        self.cloud.add_tables({"t": f"s3://{self.cloud.bucket}/{self.archive.prefix}"})
        statements = [
            "CREATE TABLE u (id BIGINT, day DATE, ts TIMESTAMPTZ, price INTEGER)",
            "CREATE TABLE labels AS SELECT 0 AS code, 'L' AS label",
            *(self.format_insertion("u") for _ in range(3)),
            *(choices[0] for choices in SHARED_DEFINITIONS.values()),
            *map(self.format_definition, VIEW_NAMES),
        ]
        self.log += statements
        self.cloud.run_command("query", "; ".join(["BEGIN", *statements, "COMMIT"]))
        self.cloud.run_command("table", "refresh")
        # The first version lacks the other tables.
        self.cloud.run_command("gc", "--version-retention", "0s")

    def run_steps(self, step_count: int) -> None:
        self.create_objects()
        self.is_fault_allowed = True
        for _ in range(step_count):
            self.run_step()
        # No state is stuck, and the last check skips no view.
        self.is_fault_allowed = False
        self.refresh_tables()
        self.run_sql("define", self.format_definition("first_view"))
        if self.run_change("refresh views", "table", "refresh")[0].returncode:
            raise ViolationError("the last refresh failed")
        number = self.list_version_numbers()[0]
        self.check_version(number)
        if not self.expected_views[number] or any(
            self.query_rows(f"FROM {name}", number) is None for name in self.expected_views[number]
        ):
            raise ViolationError("the last version is not readable")

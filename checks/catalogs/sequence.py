"""One seeded sequence of statements and commands on the shared catalog and an attached one.

Invariant: each version of a catalog is what DuckDB gives for its command on the preceding version, and on a version
of the other catalog that was the latest at some time while the command ran. A statement commits one version if it is
confirmed and has an effect, none if it is refused, and at most one if its client is killed. A command changes only its
own catalog. At each version, each table and view of both catalogs has DuckDB's rows.
"""

import csv
import gzip
import io
import re
import signal
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from random import Random
from uuid import uuid4

from checks.catalogs import reference
from checks.catalogs.reference import CATALOG_NAMES, COLUMNS, Contents, Rows
from checks.catalogs.statements import DAYS, StatementGenerator
from checks.tables.faults import ClientFault
from checks.tables.sequence import ViolationError
from harness.cloud import Cloud
from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request

KILL_PROBABILITY = 0.15
PAUSE_PROBABILITY = 0.25
UNKNOWN_OUTCOME_PATTERN = re.compile("unknown")
REFUSED_MAINTENANCE_PATTERN = re.compile("does not exist|has no table|no part|has expired")

Effect = Callable[[Mapping[str, Contents]], Contents | None]
"""Returns the next contents of a command's catalog, or `None` if the command must fail."""


@dataclass
class Command:
    catalog: str
    compute_effect: Effect
    first_numbers: dict[str, int]
    """The latest version of each catalog at its start."""
    may_commit: bool = True
    version_count: int = 0


class Sequence:
    def __init__(self, cloud: Cloud, seed: int) -> None:
        self.random, self.prefix = Random(seed), f"catalogs-{uuid4().hex[:8]}"
        self.generator = StatementGenerator(self.random)
        shared_key, attached_key = self.random.choice([("a", "b"), ("a", "a/users/b"), ("a/b", "a")])
        self.cloud = cloud.with_catalog(f"{self.prefix}/{shared_key}")
        self.attached_url = f"s3://{cloud.bucket}/{self.prefix}/{attached_key}"
        self.versions = {catalog: [Contents()] for catalog in CATALOG_NAMES}
        self.commands: dict[str, Command] = {}
        """By the author that their versions name."""
        self.is_fault_allowed = False
        self.counts: Counter[tuple[str, str]] = Counter()
        self.log: list[str] = []

    def get_latest_numbers(self) -> dict[str, int]:
        return {catalog: len(versions) - 1 for catalog, versions in self.versions.items()}

    def format_catalog_option(self, catalog: str) -> list[str]:
        return ["--catalog", self.attached_url] if catalog == "mine" else []

    def list_authors(self, catalog: str) -> dict[int, str]:
        """Returns those of the unexpired versions."""
        lines = self.cloud.run_command("table", "versions", *self.format_catalog_option(catalog)).stdout.splitlines()
        return {int(fields[0]): fields[3] for fields in (line.split("\t") for line in lines)}

    def query_relations(self, numbers: Mapping[str, int]) -> dict[str, Rows]:
        def query_rows(sql: str) -> list[list[str]]:
            sql = f"ATTACH '{self.attached_url}' AS mine (DATASET_VERSION {numbers['mine']}); {sql}"
            process = self.cloud.run_command("query", sql, "--dataset-version", numbers["memory"], check=False)
            if process.returncode:
                raise ViolationError(f"`{sql}` failed at the versions {numbers}: {process.stderr}")
            return list(csv.reader(io.StringIO(process.stdout)))[1:]

        listing = query_rows("SELECT table_catalog || '.' || table_name FROM information_schema.tables")
        relations: dict[str, Rows] = {name: [] for (name,) in listing}
        for name, day, row_id in query_rows(
            " UNION ALL ".join(f"SELECT '{name}', * FROM {name}" for name in relations)
        ):
            relations[name].append((day, int(row_id)))
        self.counts["check", "succeeded"] += 1
        return {name: sorted(rows) for name, rows in relations.items()}

    def get_contents(self, numbers: Mapping[str, int]) -> dict[str, Contents]:
        return {catalog: self.versions[catalog][number] for catalog, number in numbers.items()}

    def list_effects(self, command: Command, own_first_number: int) -> list[Contents | None]:
        """Returns the effect for each pair of versions, of which the command's own starts at `own_first_number`."""
        first_numbers = {**command.first_numbers, command.catalog: own_first_number}
        shared_versions, attached_versions = (self.versions[name][first_numbers[name] :] for name in CATALOG_NAMES)
        pairs = [{"memory": shared, "mine": attached} for shared in shared_versions for attached in attached_versions]
        return [command.compute_effect(pair) for index, pair in enumerate(pairs) if pair not in pairs[:index]]

    def check_version(self, catalog: str, number: int, author: str) -> None:
        command = self.commands[author]
        command.version_count += 1
        if command.catalog != catalog or not command.may_commit or number != len(self.versions[catalog]):
            raise ViolationError(f"{author} must not commit version {number} of `{catalog}`")
        numbers = {**self.get_latest_numbers(), catalog: number}
        actual, expected = self.query_relations(numbers), None
        for contents in filter(None, self.list_effects(command, number - 1)):
            expected = reference.read_relations({**self.get_contents(self.get_latest_numbers()), catalog: contents})
            if actual == expected:
                self.versions[catalog].append(contents)
                return
        raise ViolationError(f"{author} gave {actual} at the versions {numbers}, expected {expected}")

    def check_new_versions(self) -> None:
        for catalog in CATALOG_NAMES:
            for number, author in sorted(self.list_authors(catalog).items()):
                if number >= len(self.versions[catalog]):
                    self.check_version(catalog, number, author)

    def check_stored_versions(self, numbers: Mapping[str, int]) -> None:
        actual, expected = self.query_relations(numbers), reference.read_relations(self.get_contents(numbers))
        if actual != expected:
            raise ViolationError(f"the versions {numbers} have {actual}, expected {expected}")

    def run_concurrent_steps(self) -> None:
        self.is_fault_allowed = False
        self.check_new_versions()
        for _ in range(self.random.randint(1, 3)):
            self.run_step()
        self.log.append("resumed")
        self.is_fault_allowed = True

    def choose_fault(self) -> ClientFault | None:
        draw = self.random.random()
        if not self.is_fault_allowed or draw >= KILL_PROBABILITY + PAUSE_PROBABILITY:
            return None
        return ClientFault(
            forward_request,
            request_index=self.random.randrange(self.random.choice([25, 200])),
            commit_index=0,
            run_during_pause=None if draw < KILL_PROBABILITY else self.run_concurrent_steps,
            forwards_last_request=self.random.random() < 0.5,
        )

    def run_command(self, operation: str, command: Command, arguments: list[str]) -> tuple[int, str, bool]:
        """Returns the exit code, the messages, and whether a fault occurred."""
        author = f"command-{len(self.commands)}"
        self.commands[author] = command
        self.log.append(f"{author}: {' '.join(arguments)}")
        cloud = replace(self.cloud, variables={**self.cloud.variables, "COLDQ_USER": author})
        if fault := self.choose_fault():
            process = run_proxied_command(cloud, fault.handle_request, *arguments)
            fault.wait_until_finished()
        else:
            process = cloud.run_command(*arguments, check=False)
        self.log.append(f"  {author} has exit code {process.returncode}: {process.stderr.strip()}")
        if process.returncode not in (0, 1, -signal.SIGKILL) or "internal error" in process.stderr.lower():
            raise ViolationError(f"{author} exited with code {process.returncode}")
        has_fault = bool(fault and fault.has_occurred)
        results = {0: "succeeded after a pause" if has_fault else "succeeded", 1: "refused", -signal.SIGKILL: "killed"}
        self.counts[f"{operation} in {command.catalog}", results[process.returncode]] += 1
        self.check_new_versions()
        return process.returncode, process.stderr, has_fault

    def run_statements(self, operation: str, catalog: str, statements: list[str], sql: str | None = None) -> None:
        """coldq runs `sql` instead of `statements`, if it is given."""

        def compute_effect(catalogs: Mapping[str, Contents]) -> Contents | None:
            return reference.run_statements(catalogs, catalog, statements)

        def has_no_effect(catalogs: Mapping[str, Contents]) -> Contents | None:
            return catalogs[catalog] if compute_effect(catalogs) == catalogs[catalog] else None

        command = Command(catalog, compute_effect, self.get_latest_numbers())
        text = f"ATTACH '{self.attached_url}' AS mine; {sql or '; '.join(statements)}"
        exit_code, messages, has_fault = self.run_command(operation, command, ["query", text])
        is_refused = exit_code == 1 and not UNKNOWN_OUTCOME_PATTERN.search(messages)
        command.may_commit = exit_code != 0 and not is_refused and not command.version_count
        first_number = command.first_numbers[catalog]
        if command.version_count > (not is_refused):
            raise ViolationError(f"the statement committed {command.version_count} versions")
        if exit_code == 1 and not has_fault and None not in self.list_effects(command, first_number):
            raise ViolationError("the statement failed, although DuckDB runs it")
        is_uncommitted = exit_code == 0 and not command.version_count
        if is_uncommitted and not any(self.list_effects(replace(command, compute_effect=has_no_effect), first_number)):
            raise ViolationError("a confirmed statement is lost")

    def run_maintenance(self, catalog: str, arguments: list[str], compute_effect: Effect | None = None) -> None:
        command = Command(catalog, compute_effect or (lambda catalogs: catalogs[catalog]), self.get_latest_numbers())
        operation = arguments[arguments[0] == "table"]
        exit_code, messages, has_fault = self.run_command(
            operation, command, arguments + self.format_catalog_option(catalog)
        )
        if exit_code == 1 and not has_fault and not REFUSED_MAINTENANCE_PATTERN.search(messages):
            raise ViolationError(f"`{operation}` failed without a cause")

    def write_rows(self, catalog: str) -> None:
        self.run_statements("statement", catalog, [self.generator.format_write(catalog, is_in_transaction=False)])

    def run_transaction(self, catalog: str) -> None:
        statements = [self.generator.format_write(catalog, is_in_transaction=True) for _ in range(3)]
        if self.random.random() < 0.1:
            statements += [self.generator.format_insertion(f"{name}.t") for name in CATALOG_NAMES]
        end = self.random.choice(["COMMIT"] * 5 + ["ROLLBACK"])
        self.run_statements("transaction", catalog, ["BEGIN", *statements, end])

    def replace_day(self, catalog: str) -> None:
        day, key = self.random.choice(DAYS), f"{self.prefix}/vendor/{len(self.commands)}.csv.gz"
        rows = self.generator.create_rows([day] * 3)
        body = gzip.compress(b"day,id\n" + "".join(f"{day},{row_id}\n" for day, row_id in rows).encode())
        self.cloud.create_client().put_object(Bucket=self.cloud.bucket, Key=key, Body=body)
        values, table = reference.format_values(rows), f"{catalog}.t"
        statements = ["BEGIN", f"DELETE FROM {table} WHERE day = '{day}'", f"INSERT INTO {table} {values}", "COMMIT"]
        sql = "; ".join(statements).replace(values, f"FROM read_csv('s3://{self.cloud.bucket}/{key}')")
        self.run_statements("load", catalog, statements, sql)

    def refresh_view(self, catalog: str) -> None:
        if self.random.random() < 0.5:
            return self.run_maintenance(catalog, ["table", "refresh"])
        sql = f"ATTACH '{self.attached_url}' AS mine; REFRESH MATERIALIZED VIEW {catalog}.bars"
        command = Command(catalog, lambda catalogs: catalogs[catalog], self.get_latest_numbers())
        exit_code, _, has_fault = self.run_command("refresh", command, ["query", sql])
        if exit_code and not has_fault:
            raise ViolationError("a refresh failed")

    def optimize_table(self, catalog: str) -> None:
        name = self.random.choice("ttu")
        self.run_maintenance(catalog, ["table", "optimize", name, "--partition-by", "day", "--sort-by", "id"])

    def promote_parts(self, catalog: str) -> None:
        self.run_maintenance(catalog, ["table", "promote", "t", "--all"])

    def restore_table(self, catalog: str) -> None:
        name, number = self.random.choice("tu"), self.random.choice(list(self.list_authors(catalog)))
        rows = self.versions[catalog][number].tables.get(name)

        def compute_effect(catalogs: Mapping[str, Contents]) -> Contents | None:
            latest = catalogs[catalog]
            return None if rows is None else replace(latest, tables={**latest.tables, name: rows})

        self.run_maintenance(catalog, ["table", "restore", name, "--dataset-version", str(number)], compute_effect)

    def check_earlier_versions(self, _: str) -> None:
        self.check_stored_versions({name: self.random.choice(list(self.list_authors(name))) for name in CATALOG_NAMES})

    def collect_garbage(self, catalog: str) -> None:
        self.run_maintenance(catalog, ["gc", "--version-retention", "0s"])
        self.check_stored_versions(self.get_latest_numbers())
        self.check_earlier_versions(catalog)

    def run_step(self) -> None:
        weights: dict[Callable[[str], None], int] = {
            self.write_rows: 30,
            self.run_transaction: 16,
            self.replace_day: 8,
            self.refresh_view: 12,
            self.optimize_table: 8,
            self.promote_parts: 4,
            self.restore_table: 6,
            self.collect_garbage: 8,
            self.check_earlier_versions: 4,
        }
        self.random.choices(list(weights), list(weights.values()))[0](self.random.choice(["memory", "mine", "mine"]))

    def run_steps(self, step_count: int) -> None:
        for catalog in CATALOG_NAMES:
            statements = [f"CREATE TABLE {catalog}.{name} {COLUMNS}" for name in "tu"]
            statements += [self.generator.format_insertion(f"{catalog}.{name}") for name in "tu"]
            statements += [self.generator.format_view(catalog, True), f"CREATE OR REPLACE VIEW {catalog}.v AS FROM u"]
            self.run_statements("transaction", catalog, ["BEGIN", *statements, "COMMIT"])
        self.is_fault_allowed = True
        for _ in range(step_count):
            self.run_step()

"""One seeded sequence of commands on one table.

Invariant: `tables` has every state of the model that explains all exit codes and rows so far. It must never be empty.
"""

import csv
import io
import re
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from datetime import date, datetime, timedelta
from random import Random
from uuid import uuid4

from checks.tables import model
from checks.tables.archive import DAYS, Archive
from checks.tables.faults import ClientFault
from checks.tables.model import Order, Outcome, RefreshOptions, Row, Table
from harness.cloud import Cloud
from harness.objects import get_root_key, list_paths
from harness.proxied_command import run_proxied_command

KILL_PROBABILITY = 0.1
PAUSE_PROBABILITY = 0.25

ScannedRows = list[tuple[Row, str]]
"""Each row, in the table's order, with the key of its file. That of a written file starts after `catalog/data/`."""


class ViolationError(Exception):
    """The system did what the model does not allow."""


@dataclass(frozen=True)
class Version:
    tables: set[Table]
    rows: ScannedRows | None


class Sequence:
    def __init__(self, cloud: Cloud, seed: int) -> None:
        self.random, self.prefix = Random(seed), f"sequence-{uuid4().hex[:8]}"
        self.cloud = cloud.with_catalog(f"{self.prefix}/coldq")
        self.archive = Archive(cloud, f"{self.prefix}/t/", self.random)
        self.tables = {Table()}
        self.versions: dict[int, Version] = {}
        self.rows_by_files: dict[frozenset[str], ScannedRows] = {}
        self.first_retained_number = 0
        # Written files have other ETags since the last backup, which only these versions have pinned.
        self.pinned_numbers: set[int] = set()
        self.has_pinned_etags = True
        self.is_fault_allowed = True
        self.counts: Counter[tuple[str, str]] = Counter()
        self.log: list[str] = []

    def run_command(self, *arguments: str, fault: ClientFault | None = None) -> subprocess.CompletedProcess[str]:
        if fault:
            process = run_proxied_command(self.cloud, fault.handle_request, *arguments)
            fault.wait_until_finished()
        elif self.archive.archived_keys:
            process = run_proxied_command(
                self.cloud, lambda request, _: self.archive.forward_request(request), *arguments
            )
        else:
            process = self.cloud.run_command(*arguments, check=False)
        if process.returncode not in (0, 1, -signal.SIGKILL) or "internal error" in process.stderr.lower():
            raise ViolationError(f"{arguments} exited with code {process.returncode}: {process.stderr}")
        return process

    def query_rows(self, operation: str, *arguments: str, condition: str = "true") -> ScannedRows | None:
        process = self.run_command("query", f"SELECT *, filename FROM t WHERE {condition} ORDER BY rowid", *arguments)
        self.counts[operation, "refused" if process.returncode else "succeeded"] += 1
        if process.returncode:
            self.log.append(f"  {operation} {arguments}: {process.stderr.strip()}")
            return None
        rows = []
        for values in csv.DictReader(io.StringIO(process.stdout)):
            hour = (datetime.fromisoformat(values["ts"]) - datetime(2026, 1, 1)) // timedelta(hours=1)
            day = date.fromisoformat(values["day"]).day
            row = Row(int(values["id"]), day, hour, float(values["price"]), values.get("note") or None)
            rows.append((row, values["filename"].split("/", 3)[3].split("/catalog/data/")[-1]))
        return rows

    def check_table(self) -> ScannedRows | None:
        rows, expected_tables = self.query_rows("query"), self.tables
        if rows is None:
            listing = self.archive.list_files()
            self.tables = {
                table
                for table in self.tables
                if not (table.exists and table.is_readable(listing) and self.has_pinned_etags)
            }
            if not self.tables:
                raise ViolationError("a query of a readable table failed")
            return None
        actual = Counter((row, key if key.startswith(self.prefix) else None) for row, key in rows)
        self.tables = {table for table in self.tables if table.exists and table.count_rows_by_key() == actual}
        if not self.tables:
            expected = min(
                (table.count_rows_by_key() for table in expected_tables), key=lambda rows: len(rows - actual)
            )
            raise ViolationError(f"missing rows: {expected - actual}; unexpected rows: {actual - expected}")
        earlier_rows = self.rows_by_files.setdefault(frozenset(f"{key} {row.id}" for row, key in rows), rows)
        if [(row.id, key) for row, key in rows] != [(row.id, key) for row, key in earlier_rows]:
            raise ViolationError(f"the same files have another row order: {rows}, expected {earlier_rows}")
        return rows

    def run_concurrent_steps(self) -> None:
        self.is_fault_allowed = False
        self.log.append("  paused")
        for _ in range(self.random.randint(1, 4)):
            self.run_step()
        self.log.append("resumed")
        self.is_fault_allowed = True

    def choose_fault(self, pauses_after_commit: bool) -> ClientFault | None:
        draw = self.random.random()
        if not self.is_fault_allowed or draw >= KILL_PROBABILITY + PAUSE_PROBABILITY:
            return None
        is_kill = draw < KILL_PROBABILITY
        return ClientFault(
            self.archive.forward_request,
            request_index=self.random.randrange(self.random.choice([15, 200])),
            commit_index=self.random.choice([0, 0, 1]) if is_kill or pauses_after_commit else 0,
            run_during_pause=None if is_kill else self.run_concurrent_steps,
            forwards_last_request=self.random.random() < 0.5,
        )

    def run_change(self, operation: str, arguments: list[str], predict: Callable[[Table, bool], set[Outcome]]) -> bool:
        """`predict` gets a state, and whether a fault occurred. Returns whether the command succeeded."""
        self.log.append(" ".join(arguments))
        fault = self.choose_fault(pauses_after_commit=operation == "gc")
        process = self.run_command(*arguments, fault=fault)
        self.log.append(f"  exit code {process.returncode}: {process.stdout.strip()} {process.stderr.strip()}")
        is_success, is_killed = process.returncode == 0, process.returncode < 0
        has_fault = bool(fault and fault.has_occurred)
        outcomes = {outcome for table in self.tables for outcome in predict(table, has_fault)}
        self.counts[operation, "succeeded" if is_success else "killed" if is_killed else "refused"] += 1
        self.counts[operation, "succeeded after a pause"] += is_success and has_fault
        if is_killed:
            self.tables = self.tables | {outcome.table for outcome in outcomes}
        else:
            self.tables = {outcome.table for outcome in outcomes if outcome.is_success == is_success}
        if not self.tables:
            raise ViolationError(f"`{operation}` must {'be refused' if is_success else 'succeed'}")
        self.has_pinned_etags |= is_success and arguments[1] in ("add", "refresh", "restore")
        rows = self.check_table()
        number = self.count_versions()
        self.versions.setdefault(number, Version(self.tables, rows))
        if self.has_pinned_etags:
            self.pinned_numbers.add(number)
        return is_success

    def count_listings(self) -> int:
        return sum(
            count for (name, result), count in self.counts.items() if "refresh" in name and result == "succeeded"
        )

    def run_refresh(self, options: RefreshOptions) -> bool:
        url = f"s3://{self.cloud.bucket}/{self.archive.prefix}"
        values = {
            "--missing-files": {None: None, False: "fail", True: "drop"}[options.drops_missing_files],
            "--type": options.price_type and f"price={options.price_type}",
            "--retire": options.retired_name,
            "--accept": options.accepted_name,
        }
        arguments = ["table", "add", "t", url] if options.is_add else ["table", "refresh", "t"]
        arguments += [f"{name}={value}" for name, value in values.items() if value]
        first_listing, listing_count = self.archive.list_files(), self.count_listings()

        def predict_outcomes(table: Table, has_fault: bool) -> set[Outcome]:
            # An older listing never replaces a newer one.
            listings = {self.archive.list_files()} | (
                {first_listing} if self.count_listings() == listing_count else set()
            )
            outcomes = {outcome for listing in listings for outcome in model.predict_refresh(table, listing, options)}
            if not has_fault:
                return outcomes
            if not first_listing.files <= self.archive.list_files().files:
                outcomes.add(Outcome(table, False))
            first_outcomes = {
                outcome
                for first in first_tables
                for listing in {first_listing, *listings}
                for outcome in model.predict_refresh(first, listing, options)
            }
            # The command may have been refused before the pause, or have the result of a concurrent one.
            return outcomes | {
                Outcome(table, outcome.is_success)
                for outcome in first_outcomes
                if not outcome.is_success or outcome.table == table
            }

        first_tables = self.tables
        last_option = [name for name, value in values.items() if value][-1:]
        return self.run_change(" ".join(["refresh", *last_option]), arguments, predict_outcomes)

    def choose_name(self) -> str:
        key = self.archive.choose_existing_key() if self.archive.files else self.archive.choose_key(1)
        return self.random.choice([key, key.rpartition("/")[0] + "/", self.archive.prefix, self.archive.prefix])

    def refresh_table(self) -> None:
        draw, name = self.random.random(), self.choose_name()
        self.run_refresh(
            RefreshOptions(
                is_add=self.random.random() < 0.2 or not any(table.exists for table in self.tables),
                drops_missing_files=self.random.choice([None, None, None, True, True, False]),
                price_type=self.random.choice([None] * 10 + ["FLOAT", "DOUBLE"]),
                retired_name=name if draw < 0.15 or (draw > 0.85 and name.endswith("/")) else None,
                accepted_name=name if draw > 0.7 else None,
            )
        )

    def insert_row(self) -> None:
        row = self.archive.create_row(self.random.choice(DAYS), 7)
        day = f"2026-01-{row.day:02}"
        sql = f"INSERT INTO t (id, day, ts, price) VALUES ({row.id}, '{day}', '{day} {row.hour % 24:02}:00:00', 7)"
        first_log_length = len(self.log)

        def predict_outcomes(table: Table, _: bool) -> set[Outcome]:
            commands = ("table add", "table refresh", "table restore", "table remove")
            may_have_other_columns = any(line.startswith(commands) for line in self.log[first_log_length:])
            return model.predict_insert(table, row) | ({Outcome(table, False)} if may_have_other_columns else set())

        self.run_change("insert", ["query", sql], predict_outcomes)

    def delete_rows(self) -> None:
        days, divisor = self.random.choice([DAYS, *([day] for day in DAYS)]), self.random.choice([1, 2, 3, 3])
        dates = ", ".join(f"'2026-01-{day:02}'" for day in days)
        first_tables, first_listing, had_pinned_etags = self.tables, self.archive.list_files(), self.has_pinned_etags

        def predict_run(table: Table) -> set[Outcome]:
            listings = {first_listing, self.archive.list_files()}
            return {outcome for listing in listings for outcome in model.predict_delete(table, listing, is_selected)}

        def is_selected(row: Row) -> bool:
            return row.day in days and row.id % divisor == 0

        def predict_outcomes(table: Table, has_fault: bool) -> set[Outcome]:
            outcomes = predict_run(table)
            # A concurrent `gc` may expire the version that the statement reads.
            if not had_pinned_etags or self.counts["gc", "succeeded"] > gc_count:
                outcomes.add(Outcome(table, False))
            for first in first_tables if has_fault else ():
                outcomes |= {Outcome(table, is_success) for result, is_success in predict_run(first) if result == first}
            return outcomes

        gc_count = self.counts["gc", "succeeded"]
        sql = f"DELETE FROM t WHERE day IN ({dates})" + f" AND id % {divisor} = 0" * (divisor > 1)
        self.run_change("delete", ["query", sql], predict_outcomes)

    def optimize_table(self) -> None:
        order = Order(self.random.random() < 0.9, self.random.choice(["ts", "ts", "ts", "price"]))
        first_tables, first_listing, had_pinned_etags = self.tables, self.archive.list_files(), self.has_pinned_etags

        def predict_outcomes(table: Table, has_fault: bool) -> set[Outcome]:
            may_fail = has_fault or not had_pinned_etags or not table.is_readable(first_listing)
            plans = [model.plan_parts(planned, order) for planned in {table} | (first_tables if has_fault else set())]
            row_counts = re.findall(r"step \d+ of \d+ \(.*?\): wrote (\d+) row", self.log[-1])
            is_complete = not re.search("exit code -|unknown", self.log[-1])
            reports = model.StepReports(Counter(map(int, row_counts)), is_complete)
            outcomes = set[Outcome]().union(
                *(model.predict_optimize(table, parts, may_fail, reports) for parts in plans)
            )
            outcomes |= {Outcome(table, True)} if has_fault and [] in plans else set()
            return {model.store_order(outcome, order, has_fault) for outcome in outcomes}

        arguments = ["table", "optimize", "t", "--sort-by", order.sort_column]
        self.run_change("optimize", arguments + ["--partition-by", "day"] * order.is_partitioned, predict_outcomes)

    def promote_parts(self) -> None:
        day = self.random.choice(DAYS)
        selections: list[tuple[list[str], list[int] | None]] = [
            ([], None),
            (["--all"], DAYS),
            (["--partition", f"day=2026-01-{day:02}"], [day]),
        ]
        options, days = self.random.choice(selections)
        first_tables, first_listing = self.tables, self.archive.list_files()

        def predict_outcomes(table: Table, has_fault: bool) -> set[Outcome]:
            outcomes = set()
            for listing in {first_listing, self.archive.list_files()}:
                outcomes |= model.predict_promote(table, listing, days)
                # A command that commits nothing may have decided that before the pause.
                for first in first_tables if has_fault else ():
                    first_outcomes = model.predict_promote(first, listing, days)
                    outcomes |= {Outcome(table, is_success) for result, is_success in first_outcomes if result == first}
            # The command reads the footers of a part's sources, which may have been deleted since its listing.
            keys = {file.key for file in self.archive.list_files().files}
            source_files = {file for part in table.parts for file in part.sources} & first_listing.files
            deleted_keys = {file.key for file in source_files} - keys
            if has_fault and any(f"/{key}` was deleted after it was indexed" in self.log[-1] for key in deleted_keys):
                outcomes.add(Outcome(table, False))
            return outcomes

        self.run_change(" ".join(["promote", *options[:1]]), ["table", "promote", "t", *options], predict_outcomes)

    def choose_version_number(self) -> int:
        return self.random.choice(sorted(self.versions)[-6:])

    def restore_table(self) -> None:
        number, first_listing = self.choose_version_number(), self.archive.list_files()

        def predict_outcomes(table: Table, has_fault: bool) -> set[Outcome]:
            outcomes = {Outcome(table, False)} if has_fault or number < self.first_retained_number else set()
            # Each file may be probed before or after a pause.
            listings = first_listing, self.archive.list_files()
            listing = model.Listing(
                frozenset().union(*(listing.files - listing.archived_files for listing in listings))
            )
            return outcomes.union(
                *(
                    model.predict_restore(table, listing, source_listing, earlier)
                    for earlier in self.versions[number].tables
                    for source_listing in listings
                )
            )

        self.run_change("restore", ["table", "restore", "t", "--dataset-version", str(number)], predict_outcomes)

    def remove_table(self) -> None:
        def predict_outcomes(table: Table, has_fault: bool) -> set[Outcome]:
            return {Outcome(model.remove_table(table), table.exists)} | (
                {Outcome(table, False)} if has_fault else set()
            )

        self.run_change("remove", ["table", "remove", "t"], predict_outcomes)
        self.random.choice([self.restore_table, self.refresh_table])()

    def collect_garbage(self) -> None:
        # A paused run may expire the versions of the concurrent commands.
        earlier_number, self.first_retained_number = self.first_retained_number, sys.maxsize
        self.run_change("gc", ["gc", "--version-retention", "0s"], lambda table, _: {Outcome(table, True)})
        self.first_retained_number = max(earlier_number, self.count_versions())

    def count_versions(self) -> int:
        prefix = f"{get_root_key(self.cloud)}catalog/versions/1"
        pages = self.archive.client.get_paginator("list_objects_v2").paginate(Bucket=self.cloud.bucket, Prefix=prefix)
        return sum(page["KeyCount"] for page in pages)

    def restore_backup(self) -> None:
        """Continues in a copy of the catalog, and deletes the original. A multipart upload changes the ETag."""
        source, client, bucket = self.cloud, self.archive.client, self.cloud.bucket
        self.cloud = source.with_catalog(f"{self.prefix}/backup-{len(self.log)}")
        changes_etags = self.random.random() < 0.6
        self.log.append(f"restore_backup changes_etags={changes_etags}")
        for path in list_paths(source, "catalog/"):
            original, copy = ({"Bucket": bucket, "Key": get_root_key(cloud) + path} for cloud in (source, self.cloud))
            stored = client.get_object(**original)
            if changes_etags != ("-" in stored["ETag"]):
                copy["UploadId"] = client.create_multipart_upload(**copy)["UploadId"]
                etag = client.upload_part(**copy, PartNumber=1, Body=stored["Body"].read())["ETag"]
                client.complete_multipart_upload(**copy, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
            else:
                client.put_object(**copy, Body=stored["Body"].read())
            client.delete_object(**original)
        self.tables = {replace(table, is_copied=True) for table in self.tables}
        if changes_etags:
            self.has_pinned_etags, self.pinned_numbers = False, set()
        self.counts["restore_backup", "succeeded"] += 1
        self.check_table()

    def check_pinned_version(self) -> None:
        number, days = self.choose_version_number(), self.random.choice([DAYS, self.random.sample(DAYS, 2)])
        version, listing = self.versions[number], self.archive.list_files()
        condition = " OR ".join(f"day = '2026-01-{day:02}'" for day in days)
        rows = self.query_rows("pinned query", "--dataset-version", str(number), condition=condition)
        if version.rows is None:
            return
        expected_rows = [(row, key) for row, key in version.rows if row.day in days]
        is_readable = all(table.is_readable(listing) for table in version.tables)
        must_succeed = is_readable and number >= self.first_retained_number and number in self.pinned_numbers
        if rows != expected_rows and (must_succeed or rows is not None):
            raise ViolationError(f"version {number} has the rows {rows}, expected {expected_rows}")

    def change_file(self, change: Callable[[], str]) -> None:
        self.log.append(f"{change.__name__} {change()}")
        self.counts[change.__name__, "succeeded"] += 1

    def change_random_file(self) -> None:
        archive = self.archive
        weights: dict[Callable[[], str], int] = {archive.upload_file: 6}
        if archive.files:
            weights |= {archive.overwrite_file: 2, archive.copy_file: 1, archive.move_file: 2, archive.delete_file: 3}
            weights |= {archive.archive_file: 2, archive.unarchive_files: 2 * len(archive.archived_keys)}
        self.change_file(self.random.choices(list(weights), list(weights.values()))[0])

    def run_step(self) -> None:
        is_readable = any(table.exists and table.is_readable(self.archive.list_files()) for table in self.tables)
        weights = {
            self.change_random_file: 28,
            self.refresh_table: 18 if is_readable and self.has_pinned_etags else 120,
            self.optimize_table: 15,
            self.promote_parts: 10,
            self.insert_row: 6,
            self.delete_rows: 10,
            self.restore_table: 6,
            self.check_pinned_version: 5,
            self.collect_garbage: 4,
            self.restore_backup: 2 * self.is_fault_allowed,
            self.remove_table: 1,
        }
        self.random.choices(list(weights), list(weights.values()))[0]()

    def run_steps(self, step_count: int) -> None:
        self.is_fault_allowed = False
        for _ in range(3):
            self.change_file(self.archive.upload_file)
        self.run_refresh(RefreshOptions(is_add=True))
        self.is_fault_allowed = True
        for _ in range(step_count):
            self.run_step()
        # No state is stuck: these choices always make the table readable.
        self.is_fault_allowed = False
        self.change_file(self.archive.unarchive_files)
        self.change_file(self.archive.upload_file)
        prefix = self.archive.prefix
        self.run_refresh(
            RefreshOptions(is_add=True, drops_missing_files=True, retired_name=prefix, accepted_name=prefix)
        )

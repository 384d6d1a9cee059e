"""Checks a record against the promises in docs/guarantees.md. It uses only the record and the local files."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import pyarrow as pa
from pyarrow import parquet

from checks.promises import archive, fragmented_table, lake_tables, table_writes, tables, transactions
from checks.promises.record import CANCELLED_EXIT_CODE, KILLED_EXIT_CODE, Command, Query, Record, Scenario, WriteKind
from harness.comparison import assert_tables_equal
from harness.reference import Reference, find_ordered_columns

MIN_SUCCESS_RATES = {"standard": 0.999, "reused": 0.999, "chaos": 0.99, "throttled": 0.95}
MIN_WRITE_SUCCESS_RATE = 0.8
# With this many attempts, one kind of write must succeed at least once.
MIN_JUDGED_WRITE_COUNT = 3
# A client tries to commit a timeout during the last second before its deadline.
TIMEOUT_COMMIT_SECONDS = 1
TIMEOUT_PATTERN = re.compile(r"timed out|timeout|deadline")
UNKNOWN_OUTCOME_PATTERN = re.compile(r"outcome.* is unknown")


@dataclass(frozen=True)
class TimeLimits:
    deadline_tolerance_seconds: float = 0.25
    """The start and the exit of the client's process, which the timeout does not cover."""
    download_seconds: float = 10
    """Fetching a stored outcome and its rows, which the query's timeout does not cover."""
    worker_stop_seconds: float = 2
    failover_seconds: float = 2
    """From the loss of one index or store node until the store serves every key again."""
    excess_cost_seconds: float = 2
    overloaded_excess_cost_seconds: float = 10
    """Both are the documented spending above a cost limit."""
    min_cost_fraction: float = 0.95
    overloaded_min_cost_fraction: float = 0.8
    """Both are the documented part of its cost limit that a stopped query has spent."""


@dataclass(frozen=True)
class Violation:
    check: str
    description: str


def is_failed(query: Query) -> bool:
    """Whether the query ended in an error that its scenario did not provoke."""
    command = query.get_reporting_command()
    if command.exit_code == 0 or query.scenario == Scenario.SHORT_TIMEOUT:
        return False
    if query.scenario in (Scenario.INTERRUPTED, Scenario.CANCELLED):
        return command.exit_code != CANCELLED_EXIT_CODE
    return query.expected_error is None or query.expected_error not in command.stderr


def calculate_success_rate(record: Record) -> float:
    """Every unprovoked error counts, against only those queries that had to return an answer."""
    scenarios = (Scenario.ATTACHED, Scenario.DETACHED, Scenario.ABANDONED, Scenario.KILLED_CLIENT)
    query_count = sum(query.scenario in scenarios for query in record.queries)
    return 1 - sum(map(is_failed, record.queries)) / query_count


def describe_query(query: Query) -> str:
    return (
        f"query {query.index} ({query.scenario}, query_id={query.query_id}, worker_count={query.worker_count}, "
        f"exchange_level_count={query.exchange_level_count}, sql={' '.join(query.sql.split())!r})"
    )


class Verifier:
    def __init__(self, record: Record, directory: Path, limits: TimeLimits) -> None:
        self.record, self.directory, self.limits = record, directory, limits
        table_directories = archive.get_table_directories(directory)
        table_directories[fragmented_table.TABLE_NAME] = fragmented_table.get_table_directory(directory)
        self.connection = Reference(table_directories, {"threads": 2}).connection
        self.file_counts = {
            version: {name: tables.decode_file_counts(name, row_count) for name, row_count in row_counts.items()}
            for version, row_counts in record.version_row_counts.items()
        }
        self.commits = [(write, int(write.commit.stdout)) for write in record.writes if write.commit.exit_code == 0]
        self.load_rows = cache(self._load_rows)
        self.run_reference_query = cache(self._run_reference_query)

    def find_violations(self) -> list[Violation]:
        violations = [Violation("version", text) for text in self.check_versions()]
        query_checks = {
            "answer": self.check_answer,
            "version": self.check_pinned_version,
            "outcome": self.check_outcome,
            "output-file": self.check_output_files,
            "deadline": self.check_deadline,
            "error": self.check_error,
        }
        for query in self.record.queries:
            for name, check in query_checks.items():
                violations += [Violation(name, f"{describe_query(query)}: {text}") for text in check(query)]
        violations += [Violation("outcome", text) for text in self.check_unreported_queries()]
        violations += [
            Violation("table-write", text)
            for text in table_writes.check_writes(self.record, self.directory, self.connection)
        ]
        violations += [Violation("transaction", text) for text in transactions.check_changes(self.record)]
        violations += [Violation("lake-table", text) for text in lake_tables.check_reads(self.record)]
        violations += [Violation("error", text) for text in self.check_other_errors()]
        violations += [Violation("deadline", text) for text in self.check_write_deadlines()]
        violations += [Violation("cost-limit", text) for text in self.check_cost_probes()]
        violations += [Violation("worker-stop", text) for text in self.check_worker_stops()]
        violations += [Violation("scratch", f"{key} remains after gc") for key in self.record.scratch_keys]
        for fault in self.record.node_faults:
            if not fault.is_recovered:
                violations.append(Violation("node-recovery", f"{fault.node_name} did not recover from {fault.action}"))
        success_rate, min_rate = calculate_success_rate(self.record), MIN_SUCCESS_RATES.get(self.record.profile, 0)
        if success_rate < min_rate:
            violations.append(Violation("success-rate", f"success_rate={success_rate:.4f}, expected >= {min_rate}"))
        return violations + [Violation("write-success-rate", text) for text in self.check_write_success_rate()]

    def check_write_success_rate(self) -> Iterator[str]:
        """Omits the writes that were killed or interrupted, and the transactions, which may conflict."""
        successes = {"table add": [write.commit.exit_code == 0 for write in self.record.writes]}
        for write in self.record.table_writes:
            if not (write.is_kill_planned or write.is_interrupted):
                successes.setdefault(write.kind, []).append(write.command.exit_code == 0)
        for kind, flags in successes.items():
            if len(flags) >= MIN_JUDGED_WRITE_COUNT and not any(flags):
                yield f"all {len(flags)} writes of kind={kind} failed"
        flags = [flag for flags in successes.values() for flag in flags]
        if sum(flags) < MIN_WRITE_SUCCESS_RATE * len(flags):
            yield f"{sum(flags)} of {len(flags)} writes succeeded, expected a fraction >= {MIN_WRITE_SUCCESS_RATE}"

    def check_versions(self) -> Iterator[str]:
        """Each version has whole files, keeps those of its predecessor, and has what its writer had uploaded."""
        for version, counts_by_table in self.file_counts.items():
            for name in tables.INITIAL_ROW_COUNTS:
                counts, previous_counts = counts_by_table.get(name), self.file_counts.get(version - 1, {}).get(name)
                if counts is None:
                    yield f"`{name}` of version {version} is not a set of uploaded files"
                elif previous_counts and any(map(int.__lt__, counts, previous_counts)):
                    yield f"`{name}` of version {version} has file_counts={counts} after {previous_counts}"
        for write, version in self.commits:
            counts = self.file_counts.get(version, {}).get(write.table_name)
            if counts is None:
                yield f"version {version} was confirmed and is not listed"
                continue
            for other in self.record.writes:
                if other.table_name != write.table_name:
                    continue
                is_included = other.file_index < counts[other.writer_index]
                file_name = f"file {other.file_index} of `{other.table_name}` writer {other.writer_index}"
                if other.upload_end_time <= write.commit.start_time and not is_included:
                    yield f"version {version} lacks {file_name}, which was uploaded before `table add`"
                if other.upload_start_time > write.commit.end_time and is_included:
                    yield f"version {version} has {file_name}, which was uploaded after its commit"

    def get_pinned_version(self, query: Query) -> int | None:
        if query.catalog_name is not None:
            return 1
        version: int | None = self.record.history.get(query.query_id or "", {}).get("dataset_version")
        return version

    def check_pinned_version(self, query: Query) -> Iterator[str]:
        version = self.get_pinned_version(query)
        if version is None or query.catalog_name is not None or query.submission is None:
            return
        if query.requested_version is not None:
            if version != query.requested_version:
                yield f"dataset_version={version}, expected {query.requested_version}"
            return
        start_time = query.submission.start_time
        min_version = max((number for write, number in self.commits if write.commit.end_time < start_time), default=1)
        if version < min_version:
            yield f"dataset_version={version}, but version {min_version} was confirmed before the query's start"

    def _load_rows(self, path: Path) -> pa.Table:
        return parquet.ParquetFile(path).read()

    def _run_reference_query(self, sql: str, version: int) -> pa.Table:
        for name, counts in self.file_counts[version].items():
            paths = tables.list_table_paths(self.directory, name, counts or ())
            self.connection.register(name, pa.concat_tables(map(self.load_rows, paths)).combine_chunks())
        return self.connection.sql(sql).to_arrow_table()

    def check_answer(self, query: Query) -> Iterator[str]:
        """The first delivered rows equal the reference, and every later delivery equals the first."""
        paths = [self.directory / command.output_path for command in list_commands(query) if command.output_path]
        if not paths:
            return
        version = self.get_pinned_version(query)
        if query.scenario in (Scenario.OVERFLOW, Scenario.DAMAGED_FILE):
            yield f"returned rows, expected an error with {query.expected_error!r}"
        elif version is None or version not in self.file_counts:
            yield f"returned rows of the unknown dataset_version={version}"
        else:
            first_rows, *later_deliveries = map(self._load_rows, paths)
            expected = self.run_reference_query(query.sql, version)
            try:
                assert_tables_equal(first_rows, expected, find_ordered_columns(query.sql, expected.column_names))
            except AssertionError as error:
                yield f"differs from the reference at dataset_version={version}: {error}"
            if not all(first_rows.equals(rows) for rows in later_deliveries):
                yield "the saved result differs from the rows that were delivered first"

    def check_outcome(self, query: Query) -> Iterator[str]:
        """Every process that reports an outcome reports the same one, also after the cluster's restart."""
        if query.query_id is None:
            return
        exit_codes = {
            f"{command.arguments[0]} at {command.start_time:.1f}": command.exit_code
            for command in list_commands(query)
            if "--detach" not in command.arguments
            and command.exit_code != KILLED_EXIT_CODE
            and not UNKNOWN_OUTCOME_PATTERN.search(command.stderr)
        }
        if query.cancellation is not None and query.cancellation.exit_code == 0:
            exit_codes["cancel"] = CANCELLED_EXIT_CODE
        elif query.cancellation is not None and "already succeeded" in query.cancellation.stderr:
            exit_codes["cancel"] = 0
        if query.catalog_name is None:
            status = self.record.history.get(query.query_id, {}).get("status")
            if status in (None, "running"):
                yield f"the history has status={status}, expected an outcome"
            else:
                exit_codes["history"] = {"succeeded": 0, "cancelled": CANCELLED_EXIT_CODE}.get(status, 1)
        if len(set(exit_codes.values())) != 1:
            yield f"the outcomes disagree, as exit codes: {exit_codes}; {query.get_reporting_command().stderr!r}"

    def check_unreported_queries(self) -> Iterator[str]:
        """A query whose client failed before it printed an ID has no result."""
        reported_ids = {query.query_id for query in self.record.queries}
        for query_id, entry in self.record.history.items():
            is_table_add = entry["dataset_version"] is None
            if query_id not in reported_ids and not is_table_add and entry["status"] in ("succeeded", "running"):
                yield f"no client reported query {query_id}, which has status={entry['status']}"

    def check_output_files(self, query: Query) -> Iterator[str]:
        for command in list_commands(query):
            if "--output" not in command.arguments or command.exit_code == KILLED_EXIT_CODE:
                continue
            if (command.exit_code == 0) != (command.output_path is not None) or command.other_file_names:
                yield f"exit_code={command.exit_code}, output_path={command.output_path}, {command.other_file_names}"

    def check_deadline(self, query: Query) -> Iterator[str]:
        """An error is due at the deadline. Rows are due a download later, from a result committed by the deadline."""
        assert query.submission is not None
        deadline = query.submission.start_time + query.timeout_seconds + self.limits.deadline_tolerance_seconds
        for command in list_commands(query):
            due_time = deadline + self.limits.download_seconds if command.output_path else deadline
            if command is not query.submission:
                due_time = max(due_time, command.start_time + self.limits.download_seconds)
            if command.end_time > due_time:
                yield f"`{command.arguments[0]}` ended {command.end_time - due_time:.2f} s late: {command.stderr!r}"
        entry = self.record.history.get(query.query_id or "", {})
        if entry.get("status") == "succeeded" and query.submission.start_time + entry["elapsed_seconds"] > deadline:
            yield f"succeeded after elapsed_seconds={entry['elapsed_seconds']}, timeout={query.timeout_seconds}"

    def check_error(self, query: Query) -> Iterator[str]:
        """A failure has a documented exit code and names its cause."""
        for command in list_commands(query):
            is_killed = query.scenario == Scenario.KILLED_CLIENT and command.exit_code == KILLED_EXIT_CODE
            if command.exit_code == 0 or is_killed:
                continue
            if not command.has_explicit_error():
                yield f"exit_code={command.exit_code} without an explicit error: {command.stderr!r}"
            elif UNKNOWN_OUTCOME_PATTERN.search(command.stderr):
                if not self.is_store_failing_over(command.end_time):
                    yield f"the store was not in a failover, but the error is {command.stderr!r}"
            elif query.expected_error is not None and query.expected_error not in command.stderr:
                # A timeout counts against the success rate instead.
                if not TIMEOUT_PATTERN.search(command.stderr):
                    yield f"the error {command.stderr!r} lacks {query.expected_error!r}"
            elif query.scenario == Scenario.SHORT_TIMEOUT and not TIMEOUT_PATTERN.search(command.stderr):
                yield f"the error {command.stderr!r} does not name the timeout"

    def check_other_errors(self) -> Iterator[str]:
        for command in list_other_failures(self.record):
            if not command.has_explicit_error():
                yield f"{command.arguments} has exit_code={command.exit_code} and no explicit error: {command.stderr!r}"

    def check_write_deadlines(self) -> Iterator[str]:
        """The timeout applies to each query of a write. `table optimize` has any number of them."""
        for write in self.record.table_writes:
            command, query_count = write.command, 2 if write.kind == WriteKind.COPY else 1
            max_seconds = query_count * float(command.arguments[-1].removesuffix("s")) + self.limits.download_seconds
            if write.kind != WriteKind.OPTIMIZE and command.end_time - command.start_time > max_seconds:
                yield f"{command.arguments} took {command.end_time - command.start_time:.2f} s: {command.stderr!r}"

    def check_cost_probes(self) -> Iterator[str]:
        for probe in self.record.cost_probes:
            is_overloaded = probe.is_store_stalled or self.record.profile in ("chaos", "throttled")
            limits = self.limits
            max_seconds = limits.overloaded_excess_cost_seconds if is_overloaded else limits.excess_cost_seconds
            min_fraction = limits.overloaded_min_cost_fraction if is_overloaded else limits.min_cost_fraction
            if "--max-cost" not in probe.command.stderr or probe.invocation_count == 0:
                yield f"the cost limit did not stop a running query: {probe}"
            elif probe.calculate_excess_seconds() > max_seconds:
                yield f"excess_seconds={probe.calculate_excess_seconds():.1f}, expected <= {max_seconds}: {probe}"
            elif probe.metered_dollars < min_fraction * probe.max_dollars:
                yield f"metered_dollars is below {min_fraction} * max_dollars: {probe}"
            # One below the documented bound, which needs both twins and a watchdog, and so a lost client.
            if probe.invocation_count > 3.5 * probe.worker_count + 133:
                yield f"invocation_count exceeds 3.5 * worker_count + 133: {probe}"

    def is_store_failing_over(self, end_time: float) -> bool:
        """Whether a client that ended at `end_time` met a failover. After it, a node that is down excuses nothing."""
        faults = [fault for fault in self.record.node_faults if not fault.node_name.startswith("launcher")]
        max_seconds = self.limits.failover_seconds + TIMEOUT_COMMIT_SECONDS
        return any(
            0 <= end_time - stop_time <= fault.outage_seconds + max_seconds
            for fault in faults
            for stop_time in fault.stop_times
        )

    def check_worker_stops(self) -> Iterator[str]:
        """A worker that is not paused exits in time after the cancellation, or after its own start if that is later."""
        if self.record.remaining_worker_count > 0:
            invocations = self.record.remaining_invocations
            yield f"{self.record.remaining_worker_count} workers outlived all queries: {invocations}"
        for probe in self.record.stop_probes:
            if probe.exit_code != CANCELLED_EXIT_CODE:
                yield f"the client had exit_code={probe.exit_code} after {probe.method}"
            for invocation in probe.invocations:
                if invocation["is_paused"]:
                    continue
                start_time = max(probe.stop_time, (invocation.get("start_unix_ms") or 0) / 1000)
                delay_seconds = (invocation.get("exit_unix_ms") or float("inf")) / 1000 - start_time
                if delay_seconds > self.limits.worker_stop_seconds:
                    yield f"a worker exited {delay_seconds:.2f} s after {probe.method}: {invocation}"


def list_other_failures(record: Record) -> list[Command]:
    """Returns the failed writes, reads of written tables and garbage collections, without the planned kills."""
    commands = [write.commit for write in record.writes] + record.fragmented_table_adds
    commands += record.batch_reads + record.change_reads + record.garbage_collections
    for history in [*record.lake_histories, record.sorted_table_history]:
        for commit in history.commits:
            if commit.refresh and not (commit.is_kill_planned and commit.refresh.exit_code == KILLED_EXIT_CODE):
                commands.append(commit.refresh)
        commands += history.table_reads + history.url_reads
    for write in record.table_writes:
        if not (write.is_kill_planned and write.command.exit_code == KILLED_EXIT_CODE):
            commands.append(write.command)
    return [command for command in commands if command.exit_code != 0 and not lake_tables.is_pattern_refusal(command)]


def list_commands(query: Query) -> list[Command]:
    return [command for command in (query.submission, query.retrieval, query.retrieval_after_restart) if command]

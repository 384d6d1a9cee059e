"""A short run of `checks.promises`, and altered copies of its record that the verification must reject."""

import copy
import re
import signal
from dataclasses import replace

import pyarrow as pa
from pyarrow import parquet

from checks.promises import tables
from checks.promises.record import NodeFault, Scenario, WriteKind
from checks.promises.recording import RunOptions, record_run
from checks.promises.verification import TimeLimits, Verifier

OPTIONS = RunOptions(
    "chaos",
    seed=1,
    query_count=24,
    analyst_count=3,
    max_worker_count=6,
    timeout_seconds=240,
    stop_probe_count=1,
    archive_quote_count=80_000,
)
# These detect a hang on a loaded machine. The full run applies the documented limits.
LIMITS = TimeLimits(
    deadline_tolerance_seconds=60,
    download_seconds=60,
    worker_stop_seconds=30,
    failover_seconds=30,
    overloaded_excess_cost_seconds=60,
)


def find_answered_query(record):
    """Returns an attached query whose answer depends on every file."""
    queries = [query for query in record.queries if query.scenario == Scenario.ATTACHED and query.catalog_name is None]
    return next(query for query in queries if "WHERE" not in query.sql and "LIMIT" not in query.sql)


def alter_rows(record, directory, alter_table, command_names=("submission", "retrieval_after_restart")):
    query = find_answered_query(record)
    parquet.write_table(
        alter_table(parquet.read_table(directory / query.submission.output_path)), directory / "altered"
    )
    for name in command_names:
        getattr(query, name).output_path = "altered"


def lose_row(record, directory):
    alter_rows(record, directory, lambda table: table[1:])


def double_row(record, directory):
    alter_rows(record, directory, lambda table: pa.concat_tables([table[:1], table]))


def change_saved_result(record, directory):
    alter_rows(record, directory, lambda table: table[1:], ["retrieval_after_restart"])


def answer_from_other_files(record, _):
    version = record.history[find_answered_query(record).query_id]["dataset_version"]
    for name in tables.INITIAL_ROW_COUNTS:
        record.version_row_counts[version][name] += tables.WRITER_ROW_COUNTS[0]


def pin_other_version(record, _):
    query = find_answered_query(record)
    query.requested_version = record.history[query.query_id]["dataset_version"] + 1


def lose_confirmed_files(record, _):
    record.version_row_counts[max(record.version_row_counts)] = dict(tables.INITIAL_ROW_COUNTS)


def lose_saved_result(record, _):
    query = find_answered_query(record)
    query.retrieval_after_restart = replace(query.retrieval_after_restart, exit_code=1, output_path=None)


def store_other_outcome(record, _):
    record.history[find_answered_query(record).query_id]["status"] = "cancelled"


def hide_query_id(record, _):
    find_answered_query(record).query_id = None


def find_overflow_command(record):
    return next(query.submission for query in record.queries if query.scenario == Scenario.OVERFLOW)


def leave_partial_file(record, _):
    find_overflow_command(record).other_file_names = ["rows.parquet.tmp"]


def miss_deadline(record, _):
    find_overflow_command(record).end_time += OPTIONS.timeout_seconds + LIMITS.deadline_tolerance_seconds


def omit_cause(record, _):
    find_overflow_command(record).stderr = "error: the query failed"


def report_unknown_outcome_after_the_failover(record, _):
    command = find_overflow_command(record)
    command.stderr = "error: the outcome of the query is unknown"
    record.node_faults = [NodeFault("kill", "index-0", stop_times=[command.end_time - LIMITS.failover_seconds - 2])]


def keep_worker_running(record, _):
    record.stop_probes[0].invocations[0].update(is_paused=False, exit_unix_ms=None)


def leave_scratch_object(record, _):
    record.scratch_keys.append("coldq-scratch-00/object")


def fail_query(record, _):
    find_answered_query(record).submission.exit_code = 1


def lose_confirmed_batch(record, _):
    next(write for write in record.table_writes if write.kind == WriteKind.INSERT).command.exit_code = 0
    record.batch_checksums.clear()


def double_batches(record, _):
    record.batch_checksums *= 2


def double_exported_files(record, _):
    record.export_paths = {batch_index: paths * 2 for batch_index, paths in record.export_paths.items()}


def lose_exported_files(record, _):
    record.export_paths.clear()


def leave_batches_unsorted(record, _):
    record.unsorted_batch_indices = [write.batch_index for write in record.table_writes]


def find_confirmed_insertion(record):
    commands = [write.command for write in record.table_writes if write.kind == WriteKind.INSERT]
    return next(command for command in commands if command.exit_code == 0)


def store_failed_insertion(record, _):
    find_confirmed_insertion(record).exit_code = 1


def abort_writer(record, _):
    find_confirmed_insertion(record).exit_code = -signal.SIGABRT


def miss_write_deadline(record, _):
    find_confirmed_insertion(record).end_time += OPTIONS.timeout_seconds + LIMITS.download_seconds


def read_stale_version(record, _):
    insertion = find_confirmed_insertion(record)
    start_time = insertion.end_time + 1
    record.batch_reads.append(replace(insertion, start_time=start_time, end_time=start_time, stdout=""))


def read_stale_delta_snapshot(record, _):
    history = record.lake_histories[0]
    history.url_reads[-1].stdout = f"n,ids\n{history.commits[0].checksum}\n"


def read_iceberg_snapshot_before_its_refresh(record, _):
    history = record.lake_histories[1]
    history.table_reads[-1].start_time = history.table_reads[-1].end_time = history.commits[0].upload_end_time


def read_iceberg_pattern_without_a_hint(record, _):
    history = record.lake_histories[2]
    history.url_reads.insert(0, history.table_reads[-1])


def block_all_refreshes(record, _):
    record.writes *= 3
    for write in record.writes:
        write.commit.exit_code = 1


def ignore_restore(record, _):
    history = record.sorted_table_history
    checksum = next(item.checksum for item in history.commits[::-1] if item.checksum != history.commits[-1].checksum)
    history.table_reads[-1].stdout = f"n,ids\n{checksum}\n"


def block_sorted_table(record, _):
    record.sorted_table_history.commits[-1].refresh.exit_code = 1


def replace_read_lines(record, pattern, replacement):
    read = record.change_reads[-1]
    read.stdout = re.sub(pattern, replacement, read.stdout, flags=re.MULTILINE)


def repeat_log_position(record, _):
    replace_read_lines(record, r"^log,\d+,1\n", r"\g<0>\g<0>")


def lose_statement_of_transaction(record, _):
    replace_read_lines(record, r"^inserted,.*\n", "")


def restore_deleted_rows(record, _):
    replace_read_lines(record, r"^deleted,.*\n", "")


def read_stale_view(record, _):
    replace_read_lines(record, r"^view,0,0", "view,0,1")


def store_failed_transaction(record, _):
    change = next(change for change in record.changes if change.is_transaction and change.command.exit_code == 0)
    change.command.exit_code, change.command.stderr = 1, "error: conflict"


def stop_below_cost_limit(record, _):
    probe = record.cost_probes[0]
    probe.metered_dollars = 0.79 * probe.max_dollars


def exceed_cost_limit(record, _):
    probe = record.cost_probes[0]
    probe.metered_dollars, probe.active_seconds = 2 * probe.max_dollars, 3 * LIMITS.overloaded_excess_cost_seconds


def exceed_invocation_bound(record, _):
    record.cost_probes[0].invocation_count = 1_000


ALTERATIONS = {
    lose_row: "answer",
    double_row: "answer",
    change_saved_result: "answer",
    answer_from_other_files: "answer",
    pin_other_version: "version",
    lose_confirmed_files: "version",
    lose_saved_result: "outcome",
    store_other_outcome: "outcome",
    hide_query_id: "outcome",
    leave_partial_file: "output-file",
    miss_deadline: "deadline",
    omit_cause: "error",
    report_unknown_outcome_after_the_failover: "error",
    keep_worker_running: "worker-stop",
    leave_scratch_object: "scratch",
    fail_query: "success-rate",
    lose_confirmed_batch: "table-write",
    double_batches: "table-write",
    double_exported_files: "table-write",
    lose_exported_files: "table-write",
    leave_batches_unsorted: "table-write",
    store_failed_insertion: "table-write",
    abort_writer: "error",
    miss_write_deadline: "deadline",
    read_stale_version: "table-write",
    read_stale_delta_snapshot: "lake-table",
    read_iceberg_snapshot_before_its_refresh: "lake-table",
    read_iceberg_pattern_without_a_hint: "lake-table",
    block_all_refreshes: "write-success-rate",
    ignore_restore: "lake-table",
    block_sorted_table: "lake-table",
    repeat_log_position: "transaction",
    lose_statement_of_transaction: "transaction",
    restore_deleted_rows: "transaction",
    read_stale_view: "transaction",
    store_failed_transaction: "transaction",
    exceed_cost_limit: "cost-limit",
    stop_below_cost_limit: "cost-limit",
    exceed_invocation_bound: "cost-limit",
}


def test_run_under_faults_keeps_the_promises_and_altered_records_do_not(tmp_path):
    record = record_run(OPTIONS, tmp_path)

    assert record.node_faults and len(record.version_row_counts) > 1
    assert Verifier(record, tmp_path, LIMITS).find_violations() == []

    for alter_record, expected_check in ALTERATIONS.items():
        altered_record = copy.deepcopy(record)
        alter_record(altered_record, tmp_path)
        violations = Verifier(altered_record, tmp_path, LIMITS).find_violations()
        assert expected_check in {violation.check for violation in violations}, alter_record.__name__

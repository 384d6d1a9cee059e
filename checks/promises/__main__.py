"""`python -m checks.promises`: runs each profile on a cloud of its own, and fails if a record violates a promise."""

import argparse
import json
import shutil
import statistics
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from checks.promises.record import Record, Scenario, load_record, save_record
from checks.promises.recording import RunOptions, record_run
from checks.promises.verification import (
    TimeLimits,
    Verifier,
    calculate_success_rate,
    describe_query,
    is_failed,
    list_other_failures,
)
from checks.promises.workload import WIDE_WORKER_COUNTS
from harness.process import CACHE_DIRECTORY

# Sized so that the runs take about equally long.
QUERY_COUNTS = {"standard": 1800, "chaos": 1150, "throttled": 150, "reused": 1800}
ANALYST_COUNTS = {"standard": 14, "chaos": 20, "throttled": 4, "reused": 14}


def count_queries_with_stage(record: Record, label_text: str) -> int:
    return sum(any(label_text in label for label in query.stage_labels) for query in record.queries)


def summarize_record(record: Record) -> dict[str, object]:
    commands = [query.get_reporting_command() for query in record.queries if query.scenario == Scenario.ATTACHED]
    latencies = [command.end_time - command.start_time for command in commands]
    return {
        "profile": record.profile,
        "seed": record.seed,
        "query_count": len(record.queries),
        "failed_query_count": sum(map(is_failed, record.queries)),
        "success_rate": round(calculate_success_rate(record), 4),
        "median_seconds": round(statistics.median(latencies), 2),
        "max_seconds": round(max(latencies), 2),
        "exit_codes": Counter(
            f"{query.scenario}={query.get_reporting_command().exit_code}" for query in record.queries
        ),
        "split_task_query_count": sum(query.has_split_task for query in record.queries),
        "default_cost_model_query_count": sum(query.uses_default_cost_model for query in record.queries),
        "decision_query_count": count_queries_with_stage(record, "deci"),
        "pruned_join_query_count": count_queries_with_stage(record, "prune"),
        "relay_query_count": count_queries_with_stage(record, "relay"),
        "wide_query_count": sum(query.max_consumer_task_count >= WIDE_WORKER_COUNTS[0] for query in record.queries),
        "fragmented_table_add_count": len(record.fragmented_table_adds),
        "batch_read_exit_codes": Counter(command.exit_code for command in record.batch_reads),
        "lake_commit_count": sum(len(history.commits) for history in record.lake_histories),
        "lake_read_exit_codes": Counter(
            command.exit_code
            for history in record.lake_histories
            for command in history.table_reads + history.url_reads
        ),
        "cost_probe_excess_seconds": [round(probe.calculate_excess_seconds(), 1) for probe in record.cost_probes],
        "cost_probe_invocation_counts": [probe.invocation_count for probe in record.cost_probes],
        "table_write_exit_codes": Counter(f"{write.kind}={write.command.exit_code}" for write in record.table_writes),
        "transaction_exit_codes": Counter(item.command.exit_code for item in record.changes if item.is_transaction),
        "deletion_exit_codes": Counter(item.command.exit_code for item in record.changes if not item.is_transaction),
        "change_read_exit_codes": Counter(command.exit_code for command in record.change_reads),
        "stored_batch_count": len(record.batch_checksums),
        "index_recovery_wait_count": sum(bool(fault.recovery_waits) for fault in record.node_faults),
        "version_count": len(record.version_row_counts),
        "failed_table_add_count": sum(write.commit.exit_code != 0 for write in record.writes),
        "gc_exit_codes": Counter(command.exit_code for command in record.garbage_collections),
        "node_faults": Counter(fault.action for fault in record.node_faults),
        "worker_faults_since_node_restart": record.worker_fault_counts,
    }


def check_profile(options: RunOptions, directory: Path, is_recorded: bool) -> bool:
    """Prints the run's summary, failures and violations, and returns whether it kept all promises."""
    if not is_recorded:
        shutil.rmtree(directory, ignore_errors=True)
        save_record(record_run(options, directory), directory)
    record = load_record(directory)
    violations = Verifier(record, directory, TimeLimits()).find_violations()
    lines = [json.dumps({**summarize_record(record), "violation_count": len(violations)})]
    for query in filter(is_failed, record.queries):
        lines.append(f"{record.profile}: failed: {describe_query(query)}: {query.get_reporting_command().stderr!r}")
    for command in list_other_failures(record):
        lines.append(f"{record.profile}: failed: {command.arguments}: {command.stderr!r}")
    lines += [f"{record.profile}: VIOLATION ({violation.check}): {violation.description}" for violation in violations]
    print("\n".join(lines), flush=True)
    return not violations


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m checks.promises", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="seed of the data, the queries and the faults")
    parser.add_argument("--profiles", nargs="+", choices=QUERY_COUNTS, default=list(QUERY_COUNTS))
    parser.add_argument("--queries", type=int, help=f"queries per profile, at least 10 (default: {QUERY_COUNTS})")
    parser.add_argument(
        "--archive-share",
        type=float,
        default=RunOptions.archive_query_share,
        help="further queries on the large tables, as a multiple of --queries (default: %(default)s)",
    )
    parser.add_argument(
        "--default-cost-model-share",
        type=float,
        default=RunOptions.default_cost_model_share,
        help="the fraction of queries that are planned as for users, not as if their tables were large "
        "(default: %(default)s)",
    )
    parser.add_argument(
        "--directory",
        type=Path,
        default=CACHE_DIRECTORY / "promises",
        help="gets the record, the results and the logs, in PROFILE-SEED, which replaces an earlier run",
    )
    parser.add_argument("--analysts", type=int, help=f"concurrent queries (default: {ANALYST_COUNTS})")
    parser.add_argument("--nodes", type=int, default=RunOptions.node_count, help="store nodes; erasure coding needs 12")
    parser.add_argument("--index-outages", action="store_true", help="also restart index nodes while a peer is paused")
    parser.add_argument("--partitions", action="store_true", help="also disconnect nodes from some of their peers")
    parser.add_argument(
        "--wide-share",
        type=float,
        default=RunOptions.wide_query_share,
        help="further queries on 33 to 64 workers, as a multiple of --queries (default: %(default)s)",
    )
    parser.add_argument("--verify-only", action="store_true", help="check the records in --directory again")
    arguments = parser.parse_args()
    if arguments.queries is not None and arguments.queries < len(Scenario):
        parser.error(f"--queries is {arguments.queries}, expected at least {len(Scenario)}")

    with ProcessPoolExecutor(len(arguments.profiles)) as executor:
        futures = [
            executor.submit(
                check_profile,
                RunOptions(
                    profile,
                    arguments.seed,
                    arguments.queries or QUERY_COUNTS[profile],
                    arguments.analysts or ANALYST_COUNTS[profile],
                    archive_query_share=arguments.archive_share,
                    default_cost_model_share=arguments.default_cost_model_share,
                    node_count=arguments.nodes,
                    has_index_outages=arguments.index_outages,
                    has_partitions=arguments.partitions,
                    wide_query_share=arguments.wide_share,
                ),
                arguments.directory.resolve() / f"{profile}-{arguments.seed}",
                arguments.verify_only,
            )
            for profile in arguments.profiles
        ]
    sys.exit(0 if all(future.result() for future in futures) else 1)


if __name__ == "__main__":
    main()

"""Runs phases of the many-machine benchmark. Every machine gets the same command, except for --host."""

import time
import traceback
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from functools import cache
from pathlib import Path

import pyarrow as pa

from benchmarks import suite
from benchmarks.answers import check_runs
from benchmarks.cluster import archive, reference, ticks, tpch, trino
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.measurement import RunLog
from benchmarks.queries import Query
from benchmarks.roofline import Machine


def collect_reports(machine: ClusterMachine) -> None:
    """Checks the answers of all saved runs, and writes one report beside each log."""
    options = machine.options
    if not machine.is_client:
        return
    answers_by_class = {"tpch": tpch.open_answers(machine), "archive": archive.open_answers(machine)}

    @cache
    def get_answer(query: Query) -> pa.Table | None:
        answers = answers_by_class.get(query.query_class)
        return answers.read_answer(query) if answers else reference.read_answer(machine, query)

    worker_count = suite.get_worker_count(options) or options.cores
    hardware = Machine(options.cores, worker_count, options.transfer_ns_per_byte / 1e9)
    rooflines = suite.compute_rooflines(options, machine.workload, hardware)
    failed_names = []
    for path in sorted(options.directory.glob(f"runs/{options.label}-*/runs.jsonl")):
        print(f"\n{path.parent.name}")
        runs = check_runs(RunLog(path.parent), get_answer)
        if not suite.publish_report(options, runs, rooflines, path.with_name("report.json")):
            failed_names.append(path.parent.name)
    if failed_names:
        raise ValueError(f"{', '.join(failed_names)}: some runs failed, were wrong or had no reference answer")


PHASES: dict[str, Callable[[ClusterMachine], None]] = {
    "start": ClusterMachine.start_nodes,
    "load": ticks.load_ticks,
    "index": ticks.index_ticks,
    "benchmark": ticks.measure_queries,
    "launch": ticks.measure_launch,
    "analysts": ticks.measure_concurrent_analysts,
    "start-trino": trino.start_trino,
    "prepare-trino": trino.prepare_trino,
    "trino": trino.measure_trino,
    "stop-trino": trino.stop_trino,
    "reference": reference.store_partials,
    "merge-reference": reference.merge_answers,
    "load-tpch": tpch.load_tpch,
    "tpch": tpch.measure_tpch,
    "load-archive": archive.load_archive,
    "count-archive": archive.count_archive_rows,
    "archive": archive.measure_archive,
    "collect": collect_reports,
    "compare-trino": trino.compare_trino,
    "stop": ClusterMachine.stop_nodes,
}


def add_options(parser: ArgumentParser) -> None:
    def split_hosts(text: str) -> list[str]:
        return text.replace(",", " ").split()

    parser.add_argument("phases", nargs="+", choices=list(PHASES), metavar="PHASE", help=", ".join(PHASES))
    add = parser.add_argument_group("machines").add_argument
    add("--hosts", type=split_hosts, required=True, help="the machines that store blocks and run workers")
    add("--index-hosts", type=split_hosts, default=[], help="default: the first three of --hosts")
    add("--host", help="this machine, as the lists name it; omit it on the one client machine")
    add("--client-host", help="the client machine's name; it then runs its own endpoints, and Trino's coordinator")
    add("--secret-file", type=Path, required=True, help="the same text of at least 16 bytes on every machine")
    add("--base-port", type=int, default=9400, help="the first of five ports (default: %(default)s)")
    add("--keep-paths-active", action="store_true", help="see `coldq cloud join --help`")
    add("--cloud-directory", type=Path, help="for the nodes' data (default: DIRECTORY/cloud)")
    add("--answers-directory", type=Path, help="the client's reference answers (default: DIRECTORY/answers)")
    add("--label", default="main", help="names the reports and barriers; use a new one for each command")
    add("--phase-timeout", type=int, default=600, metavar="SECONDS", help="default: %(default)s")
    add("--launch-queries", nargs="+", default=["effective_spread"], metavar="PATTERN", help="for the phase `launch`")
    add("--launch-runs", type=int, default=1, help="runs of each of those (default: %(default)s)")
    add("--tpch-scale-factor", type=float, default=1000, help="default: %(default)s")
    add("--archive-days", type=int, default=250, help="default: %(default)s")
    add("--transfer-ns-per-byte", type=float, default=0, help="CPU time of the network, for the roofline")
    trino.add_options(parser)
    suite.add_workload_options(parser)
    suite.add_measurement_options(parser)
    parser.set_defaults(cores=None, analysts=8)


def run_command(options: Namespace) -> bool:
    """A failed phase does not end the run: the other machines wait for this one, and later figures still count."""
    if options.host not in (None, *options.hosts, *options.index_hosts):
        raise ValueError(f"--host {options.host} is in neither --hosts nor --index-hosts")
    if "stop" in options.phases and len(options.phases) > 1:
        raise ValueError("the phase `stop` must run alone: the barriers between phases need the store")
    options.cores = options.cores or len(options.hosts)
    options.directory.mkdir(parents=True, exist_ok=True)
    machine = ClusterMachine(options)
    is_successful = True
    for index, phase in enumerate(options.phases):
        if index > 0:
            machine.wait_at_barrier(f"{index}-{options.phases[index - 1]}")
        start = time.monotonic()
        try:
            PHASES[phase](machine)
        except Exception:
            if phase == "start":
                raise
            traceback.print_exc()
            is_successful = False
        print(f"phase {phase} took {time.monotonic() - start:.1f} s", flush=True)
    return is_successful

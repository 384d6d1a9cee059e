"""Runs phases of the many-machine benchmark. Every machine gets the same command, except for --host."""

import json
import time
import traceback
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path

import pyarrow as pa

from benchmarks import suite
from benchmarks.answers import check_runs
from benchmarks.cluster import comparison, limits, optimize, reference, scale, scale_reference, ticks, tpch, trino
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.measurement import RunLog
from benchmarks.metering import load_profile
from benchmarks.queries import Query
from benchmarks.roofline import Roofline


def collect_reports(machine: ClusterMachine) -> None:
    """Checks the answers of all saved runs, and writes one report beside each log."""
    options = machine.options
    if not machine.is_client:
        return

    @cache
    def get_answer(query: Query, is_scale_phase: bool) -> pa.Table | None:
        if query.query_class == "tpch":
            return tpch.open_answers(machine).read_answer(query)
        return scale_reference.read_answer(machine, query) if is_scale_phase else reference.read_answer(machine, query)

    roofline = Roofline(machine.workload, load_profile(options.profile), options.cores, limits.read_limits(machine))
    failed_names = []
    for path in sorted(options.directory.glob(f"runs/{options.label}-*/runs.jsonl")):
        # `check-sample` checks these.
        if path.parent.name.endswith("-long-span"):
            continue
        print(f"\n{path.parent.name}")
        is_scale_phase = path.parent.name.endswith(("-scale", "-scale-analysts", "-archive"))
        runs = check_runs(RunLog(path.parent), partial(get_answer, is_scale_phase=is_scale_phase))
        if not suite.publish_report(options, runs, roofline, path.with_name("report.json")):
            failed_names.append(path.parent.name)
    if failed_names:
        raise ValueError(f"{', '.join(failed_names)}: some runs failed, were wrong or had no reference answer")


PHASES: dict[str, Callable[[ClusterMachine], None]] = {
    "start": ClusterMachine.start_nodes,
    "load": ticks.load_ticks,
    "index": ticks.index_ticks,
    "limits": limits.measure_limits,
    "benchmark": ticks.measure_queries,
    "launch": ticks.measure_launch,
    "analysts": ticks.measure_concurrent_analysts,
    "large-scan": ticks.measure_large_scan,
    "optimize": optimize.measure_optimize,
    "optimized": optimize.measure_optimized_queries,
    "prepare-comparison": comparison.prepare_catalogs,
    "compare": comparison.compare_variants,
    "start-trino": trino.start_trino,
    "prepare-trino": trino.prepare_trino,
    "trino": trino.measure_trino,
    "stop-trino": trino.stop_trino,
    "reference": reference.store_partials,
    "merge-reference": reference.merge_answers,
    "load-tpch": tpch.load_tpch,
    "tpch": tpch.measure_tpch,
    "load-archive": scale.load_archive,
    "archive-reference": scale.store_archive_reference,
    "long-span": scale.measure_long_span,
    "scale": partial(scale.measure_definitions, "scale"),
    "scale-analysts": scale.measure_analysts,
    "archive": partial(scale.measure_definitions, "archive"),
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
    add("--lost-hosts", type=split_hosts, default=[], help="machines that get no work and are not awaited")
    add("--host", help="this machine, as the lists name it; omit it on the one client machine")
    add("--client-host", help="the client machine's name; it then runs its own endpoints, and Trino's coordinator")
    add("--secret-file", type=Path, required=True, help="the same text of at least 16 bytes on every machine")
    add("--base-port", type=int, default=9400, help="the first of five ports (default: %(default)s)")
    add("--keep-paths-active", action="store_true", help="see `coldq cloud join --help`")
    add("--cloud-directory", type=Path, help="for the nodes' data (default: DIRECTORY/cloud)")
    add("--answers-directory", type=Path, help="the client's reference answers (default: DIRECTORY/answers)")
    add("--label", default="main", help="names the reports and barriers; use a new one for each command")
    add("--phase-timeout", type=int, default=600, metavar="SECONDS", help="default: %(default)s")
    add("--straggler-timeout", type=float, metavar="SECONDS", help="a barrier's wait for the last 10%% of the machines")
    add("--launch-queries", nargs="+", default=["effective_spread"], metavar="PATTERN", help="for the phase `launch`")
    add("--launch-runs", type=int, default=1, help="runs of each of those (default: %(default)s)")
    add("--variants", type=Path, metavar="FILE", help="the builds and settings of the phase `compare`, as JSON")
    add("--tpch-scale-factor", type=float, default=1000, help="default: %(default)s")
    add("--long-span-queries", nargs="+", default=["long_span"], metavar="PATTERN", help="for the phase `long-span`")
    add("--max-cost", metavar="DOLLARS", help="of each query of `long-span`, `scale` and `archive` (default: coldq's)")
    add("--wide-workers", type=int, default=2000, help="workers of the wide queries of `scale` (default: %(default)s)")
    add("--probe-seconds", type=float, default=8, help="duration of each probe of `limits` (default: %(default)s)")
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
        start, error_text = time.monotonic(), None
        try:
            PHASES[phase](machine)
        except Exception as error:
            if phase == "start":
                raise
            traceback.print_exc()
            is_successful, error_text = False, repr(error)
        if index + 1 < len(options.phases):
            machine.wait_at_barrier(f"{index}-{phase}")
        record = {"label": options.label, "phase": phase, "seconds": time.monotonic() - start, "error": error_text}
        with (options.directory / "phases.jsonl").open("a") as file:
            print(json.dumps(record), file=file)
        print(f"phase {phase} took {record['seconds']:.1f} s", flush=True)
    return is_successful

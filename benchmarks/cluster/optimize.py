"""The phases that time `coldq table optimize` on all days, and the same queries before and after it."""

import time
from dataclasses import replace

from benchmarks import suite
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.cluster.ticks import create_run_log
from benchmarks.measurement import Job, RunLog, measure_jobs
from benchmarks.report import write_json
from harness.cloud import Cloud
from harness.dataset import TICK_TABLE_NAMES

# That object holds the --label of the latest phase `optimize`.
LATEST_LABEL_KEY = "latest-optimize-label"


def open_catalog(machine: ClusterMachine, label: str) -> Cloud:
    return replace(machine.cloud, binary_path=machine.options.binaries[-1]).with_catalog(f"catalogs/{label}-optimize")


def measure_queries(machine: ClusterMachine, cloud: Cloud, log: RunLog, layout_suffix: str, analyst_count: int) -> None:
    options, layout = machine.options, machine.options.layouts[-1]
    jobs = [
        Job(replace(query, query_class="optimize"), layout + layout_suffix, cloud, None, is_metered=False)
        for query in suite.draw_queries(options, machine.workload, 0, layout)
    ]
    measure_jobs(jobs * options.runs, log, analyst_count, options.timeout, options.phase_timeout)


def measure_optimize(machine: ClusterMachine) -> None:
    """Uses the last of --layouts and of --binaries, in a catalog of its own."""
    if not machine.is_client:
        return
    cloud, log, report = open_catalog(machine, machine.options.label), create_run_log(machine, "optimize"), {}
    url = machine.workload.get_url(cloud.bucket, machine.options.layouts[-1])
    cloud.add_tables({name: f"{url}/{name}/" for name in TICK_TABLE_NAMES})
    measure_queries(machine, cloud, log, "", 1)
    for name in ("quotes", "trades"):
        start = time.monotonic()
        summary = cloud.run_command(
            "table", "optimize", name, "--partition-by", "date", "--sort-by", "symbol,ts"
        ).stderr
        report[name] = {"seconds": time.monotonic() - start, "summary": summary}
        print(name, report[name], flush=True)
        write_json(log.directory / "optimize.json", report)
    machine.write_json_object(LATEST_LABEL_KEY, machine.options.label)
    measure_queries(machine, cloud, log, "+optimize", 1)


def measure_optimized_queries(machine: ClusterMachine) -> None:
    """Times the queries again on the tables of the latest phase `optimize`, with --analysts of them in flight."""
    if machine.is_client:
        cloud = open_catalog(machine, machine.read_json_object(LATEST_LABEL_KEY))
        measure_queries(machine, cloud, create_run_log(machine, "optimized"), "+optimize", machine.options.analysts)

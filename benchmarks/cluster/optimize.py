"""The phase that times `coldq table optimize` on all days, and the same queries before and after it."""

import time
from dataclasses import replace

from benchmarks import suite
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.cluster.ticks import create_run_log
from benchmarks.measurement import Job, measure_jobs
from benchmarks.report import write_json
from harness.dataset import TICK_TABLE_NAMES


def measure_optimize(machine: ClusterMachine) -> None:
    """Uses the last of --layouts and of --binaries, in a catalog of its own."""
    options, workload, layout = machine.options, machine.workload, machine.options.layouts[-1]
    if not machine.is_client:
        return
    cloud = replace(machine.cloud, binary_path=options.binaries[-1]).with_catalog(f"catalogs/{options.label}-optimize")
    cloud.add_tables({name: f"{workload.get_url(cloud.bucket, layout)}/{name}/" for name in TICK_TABLE_NAMES})
    log, report = create_run_log(machine, "optimize"), {}
    queries = [replace(query, query_class="optimize") for query in suite.draw_queries(options, workload, 0, layout)]

    def measure_queries(layout_name: str) -> None:
        jobs = [Job(query, layout_name, cloud, None, is_metered=False) for query in queries]
        measure_jobs(jobs * options.runs, log, 1, options.timeout, options.phase_timeout)

    measure_queries(layout)
    for name in ("quotes", "trades"):
        start = time.monotonic()
        summary = cloud.run_command(
            "table", "optimize", name, "--partition-by", "date", "--sort-by", "symbol,ts"
        ).stderr
        report[name] = {"seconds": time.monotonic() - start, "summary": summary}
        print(name, report[name], flush=True)
        write_json(log.directory / "optimize.json", report)
    measure_queries(f"{layout}+optimize")

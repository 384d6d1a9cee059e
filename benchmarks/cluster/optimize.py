"""The phase that times `coldq table optimize` on the last day, and then queries the sorted copies."""

import time
from dataclasses import replace

from benchmarks.cluster.machine import ClusterMachine
from benchmarks.cluster.ticks import create_run_log
from benchmarks.measurement import Job, measure_jobs
from benchmarks.metering import Meter
from benchmarks.queries import load_queries
from benchmarks.report import write_json
from benchmarks.writers import get_day_pattern

# These read only the last day. The joins' answers depend on the order of ties.
QUERY_NAMES = ("symbol_trades_with_quotes", "effective_spread")


def measure_optimize(machine: ClusterMachine) -> None:
    """Uses the last of --layouts and of --binaries, in a catalog of its own."""
    options, workload, layout = machine.options, machine.workload, machine.options.layouts[-1]
    if not machine.is_client:
        return
    cloud = replace(machine.cloud, binary_path=options.binaries[-1]).with_catalog(f"catalogs/{options.label}-optimize")
    url, pattern = workload.get_url(cloud.bucket, layout), get_day_pattern(layout, workload.list_days()[-1])
    urls = {name: f"{url}/{name}/{pattern}" for name in ("quotes", "trades")}
    cloud.add_tables(urls)
    log, report = create_run_log(machine, "optimize"), {}
    for name in urls:
        meter, start = Meter(cloud), time.monotonic()
        arguments = ["--partition-by", "date", "--sort-by", "symbol,ts", "--timeout", f"{options.timeout}s"]
        summary = cloud.run_command("table", "optimize", name, *arguments).stderr
        report[name] = {"seconds": time.monotonic() - start, **meter.read_figures(), "summary": summary}
        print(name, report[name], flush=True)
        write_json(log.directory / "optimize.json", report)
    queries = workload.bind_queries(load_queries(QUERY_NAMES), 0, layout)
    jobs = [Job(replace(query, query_class="optimized"), layout, cloud, None) for query in queries]
    measure_jobs(jobs, log, 1, options.timeout)

"""Loads the data, times the queries, checks every answer and prints the report, all from one machine."""

import time
from argparse import ArgumentParser, Namespace
from contextlib import nullcontext
from functools import cache
from pathlib import Path

from benchmarks import suite
from benchmarks.answers import CachedAnswers, check_runs
from benchmarks.measurement import RunLog, measure_jobs
from benchmarks.roofline import Machine
from benchmarks.workload import Workload
from harness.cloud import Cloud, start_cloud
from harness.reference import Reference


def add_options(parser: ArgumentParser) -> None:
    suite.add_workload_options(parser)
    suite.add_measurement_options(parser)
    parser.add_argument("--env-file", type=Path, help="use the running cloud with this `env` file")
    parser.add_argument("--nodes", type=int, default=4, help="nodes of the cloud that is started (default: 4)")
    parser.add_argument("--output", type=Path, help="path of the JSON report (default: beside the saved runs)")


def run_command(options: Namespace) -> bool:
    workload = suite.create_workload(options)
    log = RunLog(options.directory / "runs" / time.strftime("%Y%m%d-%H%M%S"))
    with (
        nullcontext(Cloud.from_env_file(options.env_file))
        if options.env_file
        else start_cloud(
            options.directory / "cloud", profile=options.profile, node_count=options.nodes, seed=options.seed
        )
    ) as cloud:
        for layout in options.layouts:
            print(workload.generate_objects(cloud, layout), flush=True)
            workload.add_tables(cloud, layout)
        jobs = suite.plan_jobs(options, workload, cloud)
        measure_jobs(jobs, log, options.analysts, options.timeout, reads_launcher_records=options.analysts == 1)
    runs = check_runs(log, open_answers(options.directory, workload).get_answer)
    machine = Machine(options.cores, suite.get_worker_count(options) or options.cores)
    rooflines = suite.compute_rooflines(options, workload, machine)
    return suite.publish_report(options, runs, rooflines, options.output or log.directory / "report.json")


def generate_local_copy(directory: Path, workload: Workload, layout: str) -> dict[str, Path]:
    return workload.generate_files(directory / "files" / workload.name / layout, layout)


def open_answers(directory: Path, workload: Workload) -> CachedAnswers:
    """Both layouts hold the same rows and break ASOF ties alike, so one reference serves both."""

    @cache
    def open_reference() -> Reference:
        settings = {"temp_directory": str(directory / "duckdb-spill")}
        return Reference(generate_local_copy(directory, workload, "sorted"), settings)

    return CachedAnswers(directory / "answers" / workload.name, lambda query: open_reference().run_query(query.sql))

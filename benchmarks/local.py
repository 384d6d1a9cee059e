"""Loads the data, times the queries, checks every answer and prints the report, all from one machine."""

import time
from argparse import ArgumentParser, Namespace
from contextlib import nullcontext
from dataclasses import replace
from itertools import product
from pathlib import Path

from benchmarks import suite
from benchmarks.answers import check_runs, prepare_answers
from benchmarks.builds import install_worker
from benchmarks.loading import generate_files, generate_objects
from benchmarks.measurement import RunLog, measure_jobs
from benchmarks.metering import load_profile
from benchmarks.roofline import MachineLimits, Roofline
from benchmarks.workload import Workload
from harness.cloud import Cloud, start_cloud


def add_options(parser: ArgumentParser) -> None:
    suite.add_workload_options(parser)
    suite.add_measurement_options(parser)
    parser.add_argument("--env-file", type=Path, help="use the running cloud with this `env` file")
    parser.add_argument("--nodes", type=int, default=4, help="nodes of the cloud that is started (default: 4)")
    parser.add_argument("--output", type=Path, help="path of the JSON report (default: beside the saved runs)")


def run_command(options: Namespace) -> bool:
    workload = suite.create_workload(options)
    log = RunLog(options.directory / "runs" / time.strftime("%Y%m%d-%H%M%S"))
    cloud_directory = options.directory / "cloud"
    if options.env_file and len(options.binaries) > 1:
        raise ValueError("--env-file allows one of --binaries: the worker of a running cloud cannot be replaced")
    with (
        nullcontext(Cloud.from_env_file(options.env_file))
        if options.env_file
        else start_cloud(
            cloud_directory,
            profile=options.profile,
            node_count=options.nodes,
            seed=options.seed,
            scales_plans=False,
            arguments=["--", install_worker(cloud_directory, options.binaries[0])],
        )
    ) as cloud:
        clients = [replace(cloud, binary_path=path) for path in options.binaries]
        for layout in options.layouts:
            print(f"loading the {layout} layout", flush=True)
            generate_objects(workload, cloud, layout)
            for client in clients:
                install_worker(cloud_directory, client.binary_path)
                workload.add_tables(client, layout)
        draw = suite.draw_queries if options.analysts == 1 else suite.draw_analyst_queries
        for round_index, client in product(range(options.runs), clients):
            install_worker(cloud_directory, client.binary_path)
            jobs = suite.plan_round(options, workload, draw, client, round_index)
            measure_jobs(jobs, log, options.analysts, options.timeout)
    answers = prepare_answers(options.directory, workload, (run.query for run in log.read_runs()))
    runs = check_runs(log, answers.read_answer)
    roofline = Roofline(workload, load_profile(options.profile), options.cores, MachineLimits())
    return suite.publish_report(options, runs, roofline, options.output or log.directory / "report.json")


def generate_local_copy(directory: Path, workload: Workload, layout: str) -> dict[str, Path]:
    return generate_files(workload, directory / "files" / workload.name / layout, layout)

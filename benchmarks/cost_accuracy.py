"""Compares each query's dry-run estimate and reported cost with its measured time and the stand-ins' metering."""

import tempfile
from argparse import ArgumentParser, Namespace
from collections.abc import Sequence
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from statistics import geometric_mean
from typing import Any

from benchmarks import suite
from benchmarks.loading import generate_objects
from benchmarks.measurement import Job
from benchmarks.queries import Query
from benchmarks.report import Row, format_table, write_json
from harness.cloud import Cloud, start_cloud
from harness.dataset import upload_tables
from harness.process import Argument, wait_until
from harness.tpch import generate_tpch, get_tpch_queries


def add_options(parser: ArgumentParser) -> None:
    suite.add_workload_options(parser)
    suite.add_measurement_options(parser)
    parser.add_argument("--tpch-scale-factor", type=float, default=0, help="also run TPC-H (default: no)")
    parser.set_defaults(workers=0, runs=1)


def run_command(options: Namespace) -> bool:
    workload = suite.create_workload(options)
    with start_cloud(
        options.directory / "cloud", profile=options.profile, scales_plans=False, seed=options.seed
    ) as cloud:
        for layout in options.layouts:
            generate_objects(workload, cloud, layout)
            workload.add_tables(cloud, layout)
        jobs = suite.plan_jobs(options, workload, cloud) + plan_tpch_jobs(options, cloud)
        runs = [measure_job(job, options) for job in jobs]
    rows = sorted((run["summary"] for run in runs), key=itemgetter("class", "layout", "query"))
    class_rows = [summarize_class(list(class_rows)) for _, class_rows in groupby(rows, itemgetter("class", "layout"))]
    print(f"\n{format_table(rows)}\n\n{format_table(class_rows)}")
    write_json(options.directory / "cost.json", {"workload": workload.name, "classes": class_rows, "runs": runs})
    return True


def plan_tpch_jobs(options: Namespace, cloud: Cloud) -> list[Job]:
    if not options.tpch_scale_factor:
        return []
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        cloud, _ = upload_tables(cloud, generate_tpch(Path(directory), options.tpch_scale_factor, "--parts", 4))
    queries = [Query(f"q{number:02}", "tpch", sql, sql, "") for number, sql in get_tpch_queries().items()]
    return [
        Job(query, "tpch", cloud, suite.get_worker_count(options)) for _ in range(options.runs) for query in queries
    ]


def read_metered_usage(cloud: Cloud) -> dict[str, float]:
    """Waits until no worker runs, since a worker is billed when it exits."""
    wait_until(lambda: cloud.get_status()["running_worker_count"] == 0, "the workers have exited", 120, 0.1)
    status = cloud.get_status()
    requests = status["store"]["requests"]
    return {
        "cost_dollars": status["cost_dollars"],
        "worker_gb_seconds": status["worker_gb_seconds"],
        "cpu_seconds": status["worker_cpu_seconds"],
        "invocation_count": status["execution_count"],
        "read_request_count": requests["get_count"] + requests["head_count"],
        "write_request_count": requests["put_count"] + requests["list_count"],
    }


def measure_job(job: Job, options: Namespace) -> dict[str, Any]:
    width_arguments: list[Argument] = [] if job.worker_count is None else ["--workers", job.worker_count]
    estimate = job.cloud.estimate_query(job.query.sql, *width_arguments)
    initial_usage = read_metered_usage(job.cloud)
    timeline_arguments: list[Argument] = ["--timeline", options.directory / "timeline.html"]
    result = job.cloud.run_query(job.query.sql, *width_arguments, *timeline_arguments, timeout_seconds=options.timeout)
    metered = {name: value - initial_usage[name] for name, value in read_metered_usage(job.cloud).items()}
    summary = {
        "class": job.query.query_class,
        "layout": job.layout,
        "query": job.query.name,
        "workers": estimate["worker_count"],
        "estimated_s": estimate["elapsed_seconds"],
        "elapsed_s": result.elapsed_seconds,
        "estimated_dollars": estimate["cost_dollars"],
        "reported_dollars": result.statistics["cost_dollars"],
        "metered_dollars": metered["cost_dollars"],
    }
    print(f"{job.layout:8} {job.query.name:28} {result.elapsed_seconds:.2f} s", flush=True)
    return {"summary": summary, "estimate": estimate, "statistics": result.statistics, "metered": metered}


def summarize_class(rows: Sequence[Row]) -> Row:
    """Gives each ratio's geometric mean and range over the runs."""

    def describe_ratios(numerator: str, denominator: str) -> str:
        ratios = [row[numerator] / row[denominator] for row in rows]
        return f"{geometric_mean(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f})"

    return {
        "class": rows[0]["class"],
        "layout": rows[0]["layout"],
        "runs": len(rows),
        "estimated over elapsed seconds": describe_ratios("estimated_s", "elapsed_s"),
        "estimated over metered dollars": describe_ratios("estimated_dollars", "metered_dollars"),
        "reported over metered dollars": describe_ratios("reported_dollars", "metered_dollars"),
    }

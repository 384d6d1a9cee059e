"""The command line: `python -m differential random|tpcds|analyst`. It exits non-zero if an answer differs."""

import argparse
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from differential.analyst import check_analyst_queries
from differential.random_run import run_cases, start_second_cloud
from differential.tpcds import check_tpcds
from harness.cloud import Cloud, start_cloud


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--directory", type=Path, help="keeps the files of failed cases [default: temporary]")
    common.add_argument("--env-file", type=Path, help="a running cloud [default: start one with zero latency]")
    common.add_argument("--jobs", type=int, default=4, help="queries in flight")
    parser = argparse.ArgumentParser(prog="python -m differential", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    random = commands.add_parser("random", parents=[common], help="random queries over random tables")
    random.add_argument("--first-case", type=int, default=0)
    random.add_argument("--case-count", type=int, default=20_000)
    random.add_argument("--cases", type=int, nargs="+", help="replay these cases instead")
    random.add_argument("--explain-interval", type=int, default=10, help="count the paths in every Nth plan")
    tpcds = commands.add_parser("tpcds", parents=[common], help="the 99 TPC-DS queries at scale factor 1")
    tpcds.add_argument("--workers", type=int, nargs="+", default=[1, 16])
    tpcds.add_argument("--queries", type=int, nargs="+", default=range(1, 100))
    commands.add_parser("analyst", parents=[common], help="298 model-written analyst queries over generated ticks")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    with ExitStack() as stack:
        temporary_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        started_clouds = []
        if arguments.env_file:
            cloud = Cloud.from_env_file(arguments.env_file)
        else:
            cloud = stack.enter_context(start_cloud(temporary_directory / "cloud"))
            started_clouds.append(cloud)
        if arguments.command == "analyst":
            return int(not check_analyst_queries(cloud, temporary_directory))
        if arguments.command == "tpcds":
            return int(not check_tpcds(cloud, arguments.queries, arguments.workers, arguments.jobs))
        numbers = arguments.cases or range(arguments.first_case, arguments.first_case + arguments.case_count)
        directory = arguments.directory or temporary_directory
        second_cloud = stack.enter_context(start_second_cloud(temporary_directory))
        summary = run_cases(cloud, second_cloud, directory, numbers, arguments.jobs, arguments.explain_interval)
        kill_count = sum(started.get_status()["limit_kill_count"] for started in (*started_clouds, second_cloud))
        print(f"{summary.describe_counts()}\nworkers killed for memory or disk: {kill_count}")
        return int(kill_count > 0 or not summary.is_passing())


if __name__ == "__main__":
    sys.exit(main())

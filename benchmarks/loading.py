"""Writes a workload's tables in any layout, to a directory or to the store. Every function can be resumed."""

import math
import os
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from benchmarks.workload import Workload
from benchmarks.writers import get_row_order, rewrite_file
from harness.cloud import Cloud
from harness.dataset import TICK_TABLE_NAMES, generate_ticks
from harness.process import Argument, CommandError, run_coldq

LOAD_ATTEMPT_COUNT = 4
# Two of the generator's files, which bounds each thread's temporary space to about 0.5 GB.
QUOTES_PER_PART = 16_000_000


def generate_files(
    workload: Workload, directory: Path, layout: str, symbol_shard: tuple[int, int] = (0, 1)
) -> dict[str, Path]:
    """Returns the tables' directories. `symbol_shard` is an index and a count."""

    def move_file(path: Path, name: str) -> None:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        path.replace(directory / name)

    marker_path = directory / "_complete"
    if not marker_path.exists():
        stage_files(workload, layout, directory, move_file, symbol_shard=symbol_shard)
        marker_path.touch()
    return {name: directory / name for name in TICK_TABLE_NAMES}


def generate_objects(
    workload: Workload, cloud: Cloud, layout: str, file_shard: tuple[int, int] = (0, 1), bucket: str = ""
) -> None:
    """`file_shard` is an index and a count. `bucket` defaults to the cloud's."""
    bucket = bucket or cloud.bucket
    url = workload.get_url(bucket, layout)
    argument_lists = workload.list_generate_arguments(get_row_order(layout))
    # The generator itself uploads only its own format, and only days of one size.
    if layout == get_row_order(layout) and len(argument_lists) == 1:
        run_generator(cloud, url, *argument_lists[0], "--shard", "{}/{}".format(*file_shard))
        return
    client, key_prefix = cloud.create_client(), url.removeprefix(f"s3://{bucket}/")

    def upload_file(path: Path, name: str) -> None:
        client.put_object(Bucket=bucket, Key=f"{key_prefix}/{name}", Body=path.read_bytes())

    marker_key = "{}/_complete/{}-of-{}.marker".format(key_prefix, *file_shard)
    if "Contents" not in client.list_objects_v2(Bucket=bucket, Prefix=marker_key):
        stage_files(workload, layout, cloud.directory, upload_file, file_shard=file_shard)
        client.put_object(Bucket=bucket, Key=marker_key)


def run_generator(cloud: Cloud, *arguments: Argument) -> None:
    """A store that all machines saturate can time out an upload. The next attempt resumes where that one stopped."""
    for remaining_count in reversed(range(LOAD_ATTEMPT_COUNT)):
        try:
            run_coldq("generate", *arguments, variables=cloud.loader_variables, timeout_seconds=None)
            return
        except CommandError as error:
            if remaining_count == 0:
                raise
            print(error, flush=True)


def stage_files(
    workload: Workload,
    layout: str,
    staging_directory: Path,
    store_file: Callable[[Path, str], None],
    file_shard: tuple[int, int] = (0, 1),
    symbol_shard: tuple[int, int] = (0, 1),
) -> None:
    """Generates and converts a few files at a time on each core, and passes each with its name to `store_file`."""
    shard_index, shard_count = file_shard
    thread_count = len(os.sched_getaffinity(0))
    part_count = math.ceil(workload.quotes_per_day / shard_count / symbol_shard[1] / QUOTES_PER_PART)
    staging_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=staging_directory) as root:
        symbols_path = workload.generate_symbols(Path(root, "symbols"))

        def stage_part(part: tuple[list[Argument], int]) -> None:
            arguments, part_index = part
            shard = f"{shard_index + part_index * shard_count}/{part_count * shard_count}"
            arguments = [*arguments, "--shard", shard, "--symbol-shard", "{}/{}".format(*symbol_shard)]
            with tempfile.TemporaryDirectory(dir=root) as name:
                generate_ticks(Path(name), *arguments, "--threads", 1)
                for path in sorted(Path(name).rglob("*.parquet")):
                    store_file(path, rewrite_file(layout, Path(name), path, symbols_path))

        parts = product(workload.list_generate_arguments(get_row_order(layout)), range(part_count))
        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(stage_part, parts))

"""Fixtures of the end-to-end tests. Each pytest process starts its own cloud, which its tests share."""

import os
import shutil
import tempfile
from pathlib import Path
from random import Random

import pytest

from benchmarks.queries import load_queries
from benchmarks.workload import Workload, draw_parameters, read_tickers
from harness.cloud import start_cloud
from harness.dataset import LAYOUTS, generate_ticks, load_dataset, write_tables
from harness.minio import start_minio
from harness.tools import require_program
from harness.tpch import generate_tpch

pytest.register_assert_rewrite("tests.support")

# Several files and row groups per day, so that symbols and ASOF matches cross both kinds of boundary.
TICK_ARGUMENTS = ["--days", 3, "--quotes-per-day", 150_000, "--symbols", 200, "--threads", 2]
TICK_ARGUMENTS += ["--rows-per-file", 40_000, "--rows-per-row-group", 5_000]


def pytest_xdist_auto_num_workers():
    """Each pytest process runs a cloud and its workers, which need several cores."""
    return max(2, len(os.sched_getaffinity(0)) // 4)


@pytest.fixture(scope="module")
def create_module_directory(request, tmp_path_factory):
    """Like `tmp_path_factory.mktemp`, but the directories are deleted after the module, unless a test has failed."""
    path = tmp_path_factory.mktemp(request.path.stem)
    yield lambda name: Path(tempfile.mkdtemp(prefix=name, dir=path))
    if not request.session.testsfailed:
        shutil.rmtree(path)


@pytest.fixture(scope="session")
def cloud(tmp_path_factory):
    """A `zero-latency` cloud. Tests that inject faults or read its counters start their own with `start_cloud`."""
    with start_cloud(tmp_path_factory.mktemp("cloud")) as cloud:
        yield cloud


@pytest.fixture(scope="session")
def tick_directories(tmp_path_factory):
    """The directories of `quotes`, `trades` and `symbols` for each layout, with three days from 2026-01-05."""
    return {
        layout: generate_ticks(tmp_path_factory.mktemp(layout), "--layout", layout, *TICK_ARGUMENTS)
        for layout in LAYOUTS
    }


@pytest.fixture(scope="session")
def ticks_by_layout(cloud, tick_directories):
    return {layout: load_dataset(cloud, directories) for layout, directories in tick_directories.items()}


@pytest.fixture(params=LAYOUTS)
def ticks(request, ticks_by_layout):
    """The ticks as a `Dataset`. The test runs once for each layout."""
    return ticks_by_layout[request.param]


@pytest.fixture
def load_tables(cloud, tmp_path_factory):
    """`load_tables(file_count=3, name=pyarrow_table, ...)` returns a `Dataset` with its own catalog."""

    def load(file_count=1, **tables):
        return load_dataset(cloud, write_tables(tmp_path_factory.mktemp("tables"), tables, file_count))

    return load


@pytest.fixture(scope="session")
def minio_binary_path():
    return require_program("minio")


@pytest.fixture(scope="session")
def minio(minio_binary_path, tmp_path_factory):
    """The AWS variables of an empty MinIO server."""
    with start_minio(minio_binary_path, tmp_path_factory.mktemp("minio")) as variables:
        yield variables


@pytest.fixture(scope="session")
def benchmark_queries(tick_directories):
    """The benchmark's queries by name, with parameters that fit the ticks."""
    days = Workload(seed=1, quotes_per_day=1, day_count=3).list_days()
    tickers = read_tickers(tick_directories["sorted"])
    return {query.name: query.bind(draw_parameters(Random(query.name), days, tickers)) for query in load_queries()}


@pytest.fixture(scope="session")
def tpch_directories(tmp_path_factory):
    """At this scale factor no query's result is empty. Small row groups give each of 64 workers a part."""
    return generate_tpch(tmp_path_factory.mktemp("tpch"), 0.05, "--parts", 4, "--row-group-bytes", 200_000)

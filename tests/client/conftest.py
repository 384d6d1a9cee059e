"""Fixtures of the tests of the command line, the shell and the Python package."""

import importlib
import subprocess
import sys
from contextlib import ExitStack

import pytest

from harness.process import build_environment
from tests.support.client_fixtures import endless_sql, package_path, samples, tables, width_arguments  # noqa: F401


@pytest.fixture
def start_process(tables):  # noqa: F811
    """`start_process(*command)` starts a process with the variables of `tables`. It is killed after the test."""
    with ExitStack() as stack:

        def start(*command, variables=None):
            environment = build_environment({**tables.variables, **(variables or {})})
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
            process = stack.enter_context(
                subprocess.Popen(list(map(str, command)), env=environment, text=True, **pipes)
            )
            stack.callback(process.kill)
            return process

        yield start


@pytest.fixture(scope="session")
def coldq(package_path):  # noqa: F811
    sys.path.insert(0, str(package_path))
    return importlib.import_module("coldq")


@pytest.fixture
def connection(coldq, tables):  # noqa: F811
    return coldq.connect(tables.variables["COLDQ_URL"], env_file=tables.directory / "env")

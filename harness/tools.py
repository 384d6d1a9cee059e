"""Finds the programs and packages that `scripts/install-dependencies` puts into `.cache`."""

import os
import shutil
from pathlib import Path
from typing import NoReturn

import pytest

from harness.process import CACHE_DIRECTORY


def report_missing_tool(name: str) -> NoReturn:
    """Fails the test under `.ci/run`, and otherwise skips it."""
    message = f"{name} is not installed: run scripts/install-dependencies"
    if os.environ.get("COLDQ_REQUIRE_TEST_TOOLS"):
        pytest.fail(message)
    pytest.skip(message)


def require_program(name: str) -> str:
    """Returns the path of the installed program, or of one on the PATH."""
    path = shutil.which(name, path=f"{CACHE_DIRECTORY / name / 'bin'}{os.pathsep}{os.environ['PATH']}")
    return path or report_missing_tool(name)


def require_packages(group_name: str) -> Path:
    """Returns the directory of a dependency group whose versions conflict with those of the tests."""
    directory = CACHE_DIRECTORY / group_name
    return directory if directory.is_dir() else report_missing_tool(f"the dependency group {group_name}")


def create_faketime_variables(clock_offset: str) -> dict[str, str]:
    """Returns the environment of a process whose wall clock is off by `clock_offset`, such as `-2d`."""
    # The program itself fails if a killed process with the same ID has left its semaphore. The library does not.
    root, name = Path(require_program("faketime")).resolve().parents[1], "faketime/libfaketime.so.1"
    library, *_ = [*root.glob(f"lib/{name}"), *root.glob(f"lib/*/{name}")]
    return {"LD_PRELOAD": str(library), "FAKETIME": clock_offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}

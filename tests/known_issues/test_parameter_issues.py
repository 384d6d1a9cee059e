"""Parameters that are refused or misread."""

import subprocess
import sys

import pytest

from harness.process import build_environment
from tests.support.client_fixtures import package_path  # noqa: F401

SCRIPT = """import coldq
sql = 'SELECT id, id % ? FROM range(2) r(id) GROUP BY ROLLUP(id % ?, id)'
print(len(coldq.connect().sql(sql, [2, 2]).fetchall()))"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parameter is refused")
def test_positional_parameter_in_a_rollup_key_is_accepted(cloud, package_path):  # noqa: F811
    environment = build_environment({**cloud.variables, "PYTHONPATH": str(package_path)})
    command = [sys.executable, "-c", SCRIPT]
    process = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert process.stdout == "5\n", process.stderr

"""Parameters that are refused."""

import subprocess
import sys

import pytest

from harness.process import build_environment
from tests.support.client_fixtures import package_path  # noqa: F401

SCRIPT = """import coldq, pandas, pyarrow as pa
map_type = pa.map_(pa.string(), pa.struct({{"b": pa.int64()}}))
maps = pandas.Series([[("k", {{"b": 2}})]], dtype=pandas.ArrowDtype(map_type))
print(len(coldq.connect().sql({}).fetchall()))"""
CASES = {
    "rollup": ("'SELECT id, id % ? FROM range(2) r(id) GROUP BY ROLLUP(id % ?, id)', [2, 2]", 5),
    "series_of_maps": ("'SELECT ?', [maps]", 1),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parameter is refused")
@pytest.mark.parametrize("name", CASES)
def test_parameter_is_accepted(cloud, package_path, name):  # noqa: F811
    arguments, row_count = CASES[name]
    environment = build_environment({**cloud.variables, "PYTHONPATH": str(package_path)})
    command = [sys.executable, "-c", SCRIPT.format(arguments)]
    process = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert process.stdout == f"{row_count}\n", process.stderr

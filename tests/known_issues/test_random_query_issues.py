"""Known issues: generated queries that DuckDB answers, and that fail with an explicit error."""

import subprocess
import sys
from pathlib import Path

import pytest

CASE_NUMBERS = {"window_sum_of_whole_decimals": 9_200_996, "difference_of_infinite_timestamps": 9_207_738}


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the query fails; its data and plan follow the number")
@pytest.mark.parametrize("case_number", CASE_NUMBERS.values(), ids=CASE_NUMBERS)
def test_generated_query_is_answered(tmp_path, case_number):
    options = ["--first-case", str(case_number), "--case-count", "1", "--jobs", "1", "--directory", str(tmp_path)]
    command = [sys.executable, "-m", "differential", "random", *options]
    process = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert process.returncode == 0, process.stdout

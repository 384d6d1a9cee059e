"""Short runs of `python -m checks.views`."""

from collections import Counter

import pytest

from checks.views.sequence import Sequence
from harness.cloud import start_cloud


def run_sequence(cloud, seed, step_count):
    sequence = Sequence(cloud, seed)
    try:
        sequence.run_steps(step_count)
    finally:
        print(f"seed={seed}", *sequence.log, sep="\n")
    return sequence.counts


def test_views_equal_their_queries_at_every_version(cloud):
    counts = sum((run_sequence(cloud, seed, 20) for seed in range(3)), Counter())
    operations = {operation for operation, result in counts if result == "succeeded"}
    assert operations >= {"check stored", "check mixed", "check computed", "write", "transaction", "refresh views"}
    assert {result for _, result in counts} >= {"succeeded after a pause", "killed"}


@pytest.mark.parametrize("seed", [10])
def test_views_equal_their_queries_under_chaos(tmp_path, seed):
    with start_cloud(tmp_path, profile="chaos", seed=seed) as cloud:
        assert run_sequence(cloud, seed, 4)["check stored", "succeeded"] > 0

"""A short run of `python -m checks.deliveries`."""

import pytest

from checks.deliveries.sequence import Sequence
from checks.deliveries.vendor import LAYOUTS


@pytest.mark.parametrize("seed", range(len(LAYOUTS)))
def test_operator_who_follows_the_manual_gets_the_rows_of_the_vendor(cloud, seed):
    sequence = Sequence(cloud, seed)
    try:
        sequence.run_steps(8)
    finally:
        print(*sequence.log, sep="\n")

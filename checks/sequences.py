"""The command line of the checks that run seeded sequences of commands."""

import argparse
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Protocol

from checks.tables.sequence import ViolationError
from harness.cloud import Cloud, start_cloud

RESULTS = ["succeeded", "succeeded after a pause", "refused", "killed"]


class Sequence(Protocol):
    log: list[str]
    counts: Counter[tuple[str, str]]

    def run_steps(self, step_count: int) -> None: ...


SequenceFactory = Callable[[Cloud, int], Sequence]


def check_sequence(
    create_sequence: SequenceFactory, cloud: Cloud, step_count: int, seed: int
) -> tuple[bool, Counter[tuple[str, str]]]:
    """Returns whether the sequence passed, and the count of each operation's results."""
    sequence = create_sequence(cloud, seed)
    try:
        sequence.run_steps(step_count)
    except ViolationError as error:
        print("\n".join([*sequence.log, f"VIOLATION in seed {seed}: {error}", ""]), flush=True)
        return False, sequence.counts
    return True, sequence.counts


def run_sequences(program: str, description: str, create_sequence: SequenceFactory) -> None:
    parser = argparse.ArgumentParser(prog=program, description=description)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--sequences", type=int, default=40)
    parser.add_argument("--steps", type=int, default=40, help="steps per sequence, apart from concurrent ones")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--profile", default="zero-latency")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.sequences)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cloud(Path(directory), profile=arguments.profile, node_count=1) as cloud,
        ProcessPoolExecutor(arguments.jobs) as executor,
    ):
        results = list(executor.map(partial(check_sequence, create_sequence, cloud, arguments.steps), seeds))
    counts = sum((counts for _, counts in results), Counter[tuple[str, str]]())
    for operation in sorted({operation for operation, _ in counts}):
        print(
            f"{operation}:",
            ", ".join(f"{counts[operation, name]} {name}" for name in RESULTS if counts[operation, name]),
        )
    failed_seeds = [seed for seed, (has_passed, _) in zip(seeds, results, strict=True) if not has_passed]
    print(f"sequence_count={len(seeds)}, failed_seeds={failed_seeds}")
    sys.exit(1 if failed_seeds else 0)

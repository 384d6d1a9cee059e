"""Runs a range of random cases in parallel processes, and counts their outcomes."""

import shutil
import sys
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from functools import partial
from itertools import groupby
from multiprocessing import get_context
from pathlib import Path

from differential.cases import CASES_PER_DATASET, PLAN_FEATURES, Outcome, RandomDataset
from harness.cloud import Cloud, start_cloud
from harness.launcher import write_profile

# The statuses that pass a run while they are rare.
MAX_STATUS_SHARES = {"refused": 0.02, "optimizer_dependent": 0.005, "evaluation_order": 0.005, "out_of_memory": 0.002}
# Leaves the operators 2.5 MB, so that the larger tables spill.
SECOND_RUN_MEMORY_MB = 100
FAILING_STATUSES = ("different", "inconsistent", "failed")


@dataclass
class Summary:
    status_counts: Counter[str] = field(default_factory=Counter)
    feature_counts: Counter[str] = field(default_factory=Counter)
    empty_result_count: int = 0

    def add_outcome(self, outcome: Outcome) -> None:
        self.status_counts[outcome.status] += 1
        self.feature_counts.update(outcome.plan_features)
        self.empty_result_count += outcome.status == "equal" and outcome.row_count == 0

    def is_passing(self) -> bool:
        counts = self.status_counts
        has_failure = any(counts[status] for status in FAILING_STATUSES)
        return not has_failure and all(
            counts[status] <= share * counts.total() for status, share in MAX_STATUS_SHARES.items()
        )

    def describe_counts(self) -> str:
        features = {name: self.feature_counts[name] for name in PLAN_FEATURES}
        return (
            f"case_count={self.status_counts.total()} {dict(self.status_counts)} "
            f"empty_result_count={self.empty_result_count}\npaths in the explained plans: {features}"
        )


def start_second_cloud(directory: Path) -> AbstractContextManager[Cloud]:
    profile = write_profile(directory, memory_mb=SECOND_RUN_MEMORY_MB)
    return start_cloud(directory / "second", profile=profile, node_count=1)


def describe_outcome(outcome: Outcome) -> str:
    case = outcome.case
    options = " ".join((*case.options, "--time-zone", case.time_zone))
    if case.second_options is not None:
        options += f"; second run: {' '.join(case.second_options)}"
    return f"case {case.number} {outcome.status} [{options}]\n{case.sql}\n{outcome.message}\n"


def run_dataset_cases(
    cloud: Cloud, second_cloud: Cloud, directory: Path, explain_interval: int, numbers: Sequence[int]
) -> list[Outcome]:
    """Runs cases that share a dataset, and prints a shrunk reproduction of each that is not `equal`."""
    dataset_index = numbers[0] // CASES_PER_DATASET
    table_directory = directory / f"dataset-{dataset_index}"
    dataset = RandomDataset(cloud, second_cloud, dataset_index, table_directory)
    outcomes = []
    for number in numbers:
        outcomes.append(dataset.run_case(number, is_explained=number % explain_interval == 0))
        if outcomes[-1].status != "equal":
            print(describe_outcome(outcomes[-1]), flush=True)
    if all(outcome.status == "equal" for outcome in outcomes):
        shutil.rmtree(table_directory)
    return outcomes


def run_cases(
    cloud: Cloud,
    second_cloud: Cloud,
    directory: Path,
    numbers: Sequence[int],
    process_count: int,
    explain_interval: int,
) -> Summary:
    """Keeps the files of each dataset with a case that is not `equal` in `directory`."""
    batches = [list(batch) for _, batch in groupby(sorted(numbers), lambda number: number // CASES_PER_DATASET)]
    summary = Summary()
    with ProcessPoolExecutor(process_count, get_context("spawn")) as executor:
        run_batch = partial(run_dataset_cases, cloud, second_cloud, directory, explain_interval)
        for future in as_completed([executor.submit(run_batch, batch) for batch in batches]):
            for outcome in future.result():
                summary.add_outcome(outcome)
            print(f"after {summary.status_counts.total()} cases: {dict(summary.status_counts)}", file=sys.stderr)
    return summary

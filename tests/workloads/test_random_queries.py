"""A short run of the random query generator. `python -m differential random` is the long one."""

from random import Random

import pytest

from differential.cases import CASES_PER_DATASET, FIRST_CONSTANT_LIST_CASE, FIRST_REWRITE_CASE, Case, RandomDataset
from differential.queries import QueryGenerator
from differential.random_run import FAILING_STATUSES, Summary, describe_outcome, run_dataset_cases, start_second_cloud
from differential.tables import draw_domain

FIRST_REWRITE_DATASET = FIRST_REWRITE_CASE // CASES_PER_DATASET
# A case's number gives another statement whenever the generator gains a form.
RUNNING_SUM_SQL = """
SELECT id, sum(trunc(price)) FILTER (date IS NOT NULL) OVER latest AS total, dense_rank() OVER latest AS rank
FROM quotes WINDOW latest AS (PARTITION BY note ORDER BY ts DESC NULLS FIRST)"""
REMOVED_BRANCH_SQL = """
WITH latest AS (
    SELECT id, symbol FROM quotes WHERE (ts + INTERVAL '1 MICROSECOND') - ts < INTERVAL '1 MICROSECOND'
    QUALIFY row_number() OVER (PARTITION BY ratio ORDER BY id) < 2 ORDER BY id LIMIT 100 OFFSET 7
)
SELECT id, symbol FROM latest WHERE id + -2 < -6 UNION ALL SELECT id, note FROM quotes"""


@pytest.mark.parametrize(
    "dataset_index",
    [
        *range(8),
        *range(FIRST_REWRITE_DATASET, FIRST_REWRITE_DATASET + 3),
        FIRST_CONSTANT_LIST_CASE // CASES_PER_DATASET,
    ],
)
def test_random_queries_match_reference(cloud, tmp_path, dataset_index):
    numbers = range(dataset_index * CASES_PER_DATASET, dataset_index * CASES_PER_DATASET + 25)

    with start_second_cloud(tmp_path) as second_cloud:
        outcomes = run_dataset_cases(cloud, second_cloud, tmp_path, CASES_PER_DATASET, numbers)
        assert second_cloud.get_status()["limit_kill_count"] == 0

    wrong_outcomes = [outcome for outcome in outcomes if outcome.status in FAILING_STATUSES]
    assert not wrong_outcomes, "\n".join(map(describe_outcome, wrong_outcomes))
    assert sum(outcome.status == "equal" for outcome in outcomes) >= len(numbers) - 2


@pytest.mark.parametrize(
    ("dataset_index", "sql", "expected_status"),
    [
        pytest.param(184_019, RUNNING_SUM_SQL, "equal", id="running_sum_of_whole_decimals"),
        pytest.param(
            184_154, REMOVED_BRANCH_SQL, "optimizer_dependent", id="infinite_timestamps_in_a_branch_that_duckdb_removes"
        ),
    ],
)
def test_case_of_a_long_run_has_its_status(cloud, tmp_path, dataset_index, sql, expected_status):
    dataset = RandomDataset(cloud, cloud, dataset_index, tmp_path)
    case = Case(0, sql, ("--workers", "3"), "UTC", subqueries=(), second_options=None, has_reference=True)
    assert dataset.check_case(case, dataset.reference.run_query(sql)).status == expected_status


def test_seed_determines_query():
    def draw_statement(seed):
        random = Random(seed)
        return QueryGenerator(random, draw_domain(random), {"quotes": 900, "trades": 90, "orders": 9}).draw_statement()

    assert draw_statement(1) == draw_statement(1) != draw_statement(2)


def test_changed_reference_rows_are_reported_as_difference(cloud, tmp_path):
    dataset = RandomDataset(cloud, cloud, 0, tmp_path)
    for name in dataset.layouts:
        dataset.reference.connection.execute(f"UPDATE {name} SET id = id + 1, size = size + 1, symbol = symbol || '!'")

    summary = Summary()
    for number in range(6):
        summary.add_outcome(dataset.run_case(number, is_explained=False))

    assert summary.status_counts["different"] > 0
    assert not summary.is_passing()

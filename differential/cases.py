"""Runs numbered cases. The number seeds a case's tables, files, query and options, so it replays the case."""

import re
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

import duckdb
import pyarrow as pa

from differential.clock_times import ClockTimeGenerator
from differential.constant_lists import ConstantListGenerator
from differential.layouts import draw_layout, write_table
from differential.queries import QueryGenerator
from differential.relations import POSITION_PREFIX, expand_reference_sql
from differential.rewrites import RewriteGenerator
from differential.tables import draw_domain, draw_tables
from harness.cloud import Cloud
from harness.comparison import assert_tables_equal
from harness.dataset import upload_tables
from harness.process import CommandError
from harness.reference import Reference, find_ordered_columns

CASES_PER_DATASET = 50
# In one of this many cases, every task that can be divided runs as pieces.
DIVIDED_CASE_INTERVAL = 4
# Cases from this number on have the shapes of rewrites.py.
FIRST_REWRITE_CASE = 10**9
# Cases from this number on have the shapes of constant_lists.py instead.
FIRST_CONSTANT_LIST_CASE = 9 * 10**9
# Cases from this number on have the shapes of clock_times.py instead.
FIRST_CLOCK_TIME_CASE = 20 * 10**9
# In one of this many cases, at most three tasks run at once. A fourth of those are divided too.
WAVE_CASE_INTERVAL = 5
# As many others get tasks of at most 8 kB of scan or 320 rows, and so more tasks than workers.
TASK_SIZE_FACTOR = 2e-5
MAX_RESULT_ROW_COUNT = 200_000
# `None` stands for default options. Only an exchange of more than 16 tasks is sized at run time.
WORKER_COUNT_WEIGHTS = {None: 22, 1: 4, 2: 20, 3: 22, 4: 13, 5: 7, 8: 5, 13: 1, 18: 5, 27: 1}
REPEATED_CASE_SHARE = 0.2
# A query that was launched has an ID. A panic or an internal error is no refusal either.
FAILURE_PATTERN = re.compile(r"query [0-9a-f]{24}|panicked|[Ii]nternal error|exited with code (?!1:)")
# For an infinite time, the first fails where DuckDB gives NULL. DuckDB's result of the second varies between runs.
FINITE_TIME_PATTERN = re.compile(r"epoch_[num]s|RANGE BETWEEN UNBOUNDED PRECEDING AND INTERVAL")
NARROW_OVERFLOW_PATTERN = re.compile(r"overflow in .* of type (U[A-Z]+|TINYINT)")
# An operator's own report. A worker that is killed for its memory fails the run.
MEMORY_ERROR_PATTERN = re.compile(r"Resources exhausted")

# Skips lines of one stage, up to the next join or window.
SAME_STAGE = r".*\n(?:(?!.*(?:Join|Window|Stage)).*\n)*? *"
# What `EXPLAIN` prints for each specialized path.
PLAN_FEATURES = {
    "ASOF in scanned cells": rf"AsofJoinExec: mode=cell{SAME_STAGE}TableScanExec.*cell_count",
    "ASOF in sampled cells": r"AssignRanges(?s:.*)mode=cell.*\n(?:.*(?:Projection|Exchange).*\n)+(?!    )",
    "ASOF that reduces the right input": r"AsofJoinExec: mode=reduce",
    "chain of ASOF joins in cells": r"AsofSideOutputExec: LatestRows(?s:.*)AsofJoinExec: mode=cell.*\n *AsofJoinExec",
    "markouts": r"AsofJoinExec.*probes=\[[^\]]*, ",
    "history look-back": r"HistoryScanExec",
    "look-back by dictionaries": r"probes_dictionaries=true",
    "top rows of a partition": r"KeepTopRowsExec",
    "pruning by a join's input": r"ScanListedSplitsExec",
    "strategy chosen at run time": r"only if: stage",
    "width chosen at run time": r", elastic",
    "band join": r"BandJoinExec",
    "band aggregate": r"BandAggregateExec",
    "band aggregate across cells": r"BandAggregateExec: mode=summaries",
    "equi-join in cells": rf"HashJoinExec{SAME_STAGE}TableScanExec.*cell_count",
    "band join in cells": rf"BandJoinExec{SAME_STAGE}TableScanExec.*cell_count",
    "aggregate in cells": r"AggregateExec: mode=Single.*\n(?:.*Projection.*\n)*.*TableScanExec.*cell_count",
    "bounded window in cells": r"SplitBoundaryRowsExec",
    "running window in cells": r"AppendTaskIndexExec",
    "window states across cells": r"MergeStatesExec",
    "bracketed quantiles": r"collapse_run",
    "range partitioning": r"AssignRangesExec",
    "hash partitioning": r"by hash of",
    "top-k": r"TopK",
    "nested loop join": r"NestedLoopJoinExec",
}


@dataclass(frozen=True)
class Case:
    number: int
    sql: str
    options: tuple[str, ...]
    time_zone: str
    subqueries: tuple[str, ...]
    second_options: tuple[str, ...] | None
    """If set, the query runs again with these options, on other files with the same rows and with little memory."""
    has_reference: bool
    """If not, only the two runs are compared."""


@dataclass(frozen=True)
class Outcome:
    case: Case
    status: str
    """`equal`; `refused` before launch; `failed` after launch; `different`; `optimizer_dependent`, if DuckDB
    gives coldq's answer, or also fails, once its optimizer is off; `evaluation_order`; `inconsistent`, if the
    second run has another answer than the first; or `out_of_memory` in the second run."""
    message: str = ""
    row_count: int = 0
    plan_features: tuple[str, ...] = ()


class MemoryReference(Reference):
    """Holds the rows themselves, so that no Parquet reader or pruning takes part in the expected answer."""

    def __init__(self, tables: dict[str, pa.Table]) -> None:
        super().__init__({}, {"threads": 1, "memory_limit": "2GB", "temp_directory": ""})
        for name, table in tables.items():
            self.connection.from_arrow(table).create(name)

    def run_query(self, sql: str) -> pa.Table:
        table = super().run_query(expand_reference_sql(sql))
        return table.drop_columns([name for name in table.column_names if name.startswith(POSITION_PREFIX)])

    def run_unoptimized_query(self, sql: str) -> pa.Table | None:
        """Returns `None` if the query fails."""
        self.connection.execute("PRAGMA disable_optimizer")
        try:
            return self.run_query(sql)
        except (duckdb.Error, OSError):
            return None
        finally:
            self.connection.execute("PRAGMA enable_optimizer")


def draw_options(random: Random) -> tuple[str, ...]:
    worker_count = random.choices(list(WORKER_COUNT_WEIGHTS), list(WORKER_COUNT_WEIGHTS.values()))[0]
    if worker_count is None:
        return ()
    has_levels = worker_count >= 4 and random.random() < 0.3
    return ("--workers", str(worker_count)) + ("--exchange-levels", str(random.choice((1, 2, 2, 3)))) * has_levels


def assert_answers_equal(sql: str, actual: pa.Table, expected: pa.Table) -> None:
    assert_tables_equal(actual, expected, find_ordered_columns(expand_reference_sql(sql), expected.column_names))


class RandomDataset:
    """The tables that `CASES_PER_DATASET` consecutive cases share."""

    def __init__(self, cloud: Cloud, second_cloud: Cloud, dataset_index: int, directory: Path) -> None:
        random = Random(f"dataset {dataset_index}")
        self._domain = draw_domain(random)
        tables = draw_tables(random, self._domain)
        self._row_counts = {name: len(table) for name, table in tables.items()}
        self.layouts = {name: draw_layout(random, table) for name, table in tables.items()}
        tables = {
            name: write_table(random, table, self.layouts[name], directory / name) for name, table in tables.items()
        }
        self.cloud = upload_tables(cloud, {name: directory / name for name in tables})[0]
        self.reference = MemoryReference(tables)
        for name, table in tables.items():
            layout = replace(draw_layout(random, table), order="unsorted", partition_columns=(), is_evolving=False)
            write_table(random, table, layout, directory / "second" / name)
        self.second_cloud = upload_tables(second_cloud, {name: directory / "second" / name for name in tables})[0]

    def draw_case(self, number: int) -> tuple[Case, pa.Table]:
        """Draws queries until the reference answers one, and returns it with that answer."""
        random = Random(f"case {number}")
        options, second_options = draw_options(random), draw_options(random)
        time_zone = random.choice(self._domain.time_zones)
        self.reference.connection.execute("SET TimeZone = ?", [time_zone])
        generator_class = QueryGenerator if number < FIRST_REWRITE_CASE else RewriteGenerator
        if number >= FIRST_CONSTANT_LIST_CASE:
            generator_class = ConstantListGenerator if number < FIRST_CLOCK_TIME_CASE else ClockTimeGenerator
        while True:
            generator = generator_class(random, self._domain, self._row_counts)
            sql = generator.draw_statement()
            if self._domain.infinite_time_share and FINITE_TIME_PATTERN.search(sql):
                continue
            try:
                expected = self.reference.run_query(sql)
            except (duckdb.Error, OSError):
                continue
            # An empty result hides most faults, so few are kept.
            if 0 < len(expected) <= MAX_RESULT_ROW_COUNT or (len(expected) == 0 and random.random() < 0.08):
                is_repeated = generator.observes_group_order or random.random() < REPEATED_CASE_SHARE
                return Case(
                    number,
                    sql,
                    options,
                    time_zone,
                    subqueries=tuple(generator.subqueries),
                    second_options=second_options if is_repeated else None,
                    has_reference=not generator.observes_group_order,
                ), expected

    def check_case(self, case: Case, expected: pa.Table) -> Outcome:
        cloud = self.cloud.with_policy(forces_division=case.number % DIVIDED_CASE_INTERVAL == 1)
        if case.number % WAVE_CASE_INTERVAL == 2:
            cloud = cloud.with_policy(max_running_task_count=1 + case.number % 3)
        elif case.number % WAVE_CASE_INTERVAL == 3 and "--workers" in case.options:
            cloud = cloud.with_task_size_factor(TASK_SIZE_FACTOR)
        try:
            actual = cloud.run_query(case.sql, *case.options, "--time-zone", case.time_zone).table
        except CommandError as error:
            return Outcome(case, self._classify_error(case, error), str(error))
        try:
            if case.has_reference:
                assert_answers_equal(case.sql, actual, expected)
        except AssertionError as difference:
            unoptimized = self.reference.run_unoptimized_query(case.sql)
            try:
                assert_answers_equal(case.sql, actual, expected if unoptimized is None else unoptimized)
            except AssertionError:
                return Outcome(case, "different", str(difference))
            return Outcome(case, "optimizer_dependent", str(difference))
        return self._check_second_run(case, actual)

    def _check_second_run(self, case: Case, first_answer: pa.Table) -> Outcome:
        try:
            if case.second_options is not None:
                result = self.second_cloud.run_query(case.sql, *case.second_options, "--time-zone", case.time_zone)
                assert_answers_equal(case.sql, result.table, first_answer)
        except AssertionError as difference:
            return Outcome(case, "inconsistent", str(difference))
        except CommandError as error:
            status = "out_of_memory" if MEMORY_ERROR_PATTERN.search(str(error)) else self._classify_error(case, error)
            return Outcome(case, status, f"in the second run: {error}")
        return Outcome(case, "equal", row_count=len(first_answer))

    def _classify_error(self, case: Case, error: CommandError) -> str:
        if (
            re.search("overflow|could not convert|needs a finite TIMESTAMP", str(error))
            and self.reference.run_unoptimized_query(case.sql) is None
        ):
            return "optimizer_dependent"
        if "needs a finite DATE" in str(error):
            # DuckDB subtracts the day numbers that encode the infinities.
            return "refused"
        if self._is_right_without_error(case, str(error)):
            return "evaluation_order"
        return "failed" if FAILURE_PATTERN.search(str(error)) else "refused"

    def _is_right_without_error(self, case: Case, message: str) -> bool:
        """SQL does not fix the rows for which a condition is evaluated, so only one engine may see a narrow or unsigned
        integer overflow, or a cast fail. Both must then agree on the query with wide, signed types or `TRY_CAST`."""
        if "could not convert" in message:
            safe_sql = re.sub(r"\bCAST\(", "TRY_CAST(", case.sql)
        elif NARROW_OVERFLOW_PATTERN.search(message):
            safe_sql = re.sub(r"\bU?TINYINT\b", "BIGINT", case.sql)
            safe_sql = re.sub(r"\bt\d+\.account\b", r"CAST(\g<0> AS BIGINT)", safe_sql)
        else:
            return False
        try:
            expected = self.reference.run_query(safe_sql)
            actual = self.cloud.run_query(safe_sql, *case.options, "--time-zone", case.time_zone).table
            assert_answers_equal(safe_sql, actual, expected)
        except (AssertionError, CommandError, duckdb.Error):
            return False
        return True

    def shrink_case(self, outcome: Outcome) -> Outcome:
        """Returns the shortest subquery with the same status, on one worker if that keeps the status."""
        case = outcome.case
        for sql in sorted({*case.subqueries, case.sql}, key=len):
            for options in dict.fromkeys((("--workers", "1"), case.options)):
                try:
                    smaller = self.check_case(replace(case, sql=sql, options=options), self.reference.run_query(sql))
                except (duckdb.Error, OSError):
                    break
                if smaller.status == outcome.status:
                    return smaller
        return outcome

    def explain_case(self, case: Case) -> str:
        return self.cloud.run_command("query", *case.options, f"EXPLAIN {case.sql}", check=False).stdout

    def run_case(self, number: int, is_explained: bool) -> Outcome:
        outcome = self.check_case(*self.draw_case(number))
        if outcome.status not in ("equal", "out_of_memory"):
            return self.shrink_case(outcome)
        plan = self.explain_case(outcome.case) if is_explained else ""
        return replace(
            outcome, plan_features=tuple(name for name, text in PLAN_FEATURES.items() if re.search(text, plan))
        )

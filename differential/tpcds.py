"""Compares the TPC-DS queries with DuckDB."""

from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from harness.cloud import Cloud
from harness.comparison import assert_tables_equal
from harness.dataset import load_dataset
from harness.process import CACHE_DIRECTORY, CommandError
from harness.reference import find_ordered_columns
from harness.tpcds import generate_tpcds


def check_tpcds(cloud: Cloud, numbers: Sequence[int], worker_counts: Sequence[int], thread_count: int) -> bool:
    """Prints a line for each query and worker count, and returns true if all answers equal the reference's."""
    queries, table_directories = generate_tpcds(CACHE_DIRECTORY / "tpcds", scale_factor=1)
    dataset = load_dataset(cloud, table_directories)
    expected_tables = {number: dataset.reference.run_query(queries[number]) for number in numbers}

    def check_query(run: tuple[int, int]) -> str:
        number, worker_count = run
        sql, expected = queries[number], expected_tables[number]
        try:
            result = dataset.cloud.run_query(sql, worker_count=worker_count)
            assert_tables_equal(result.table, expected, find_ordered_columns(sql, expected.column_names))
            status, detail = "equal", f"row_count={len(expected)}, {result.elapsed_seconds:.1f} s"
        except (AssertionError, CommandError) as error:
            status, detail = "different" if isinstance(error, AssertionError) else "failed", str(error)
        print(f"query {number}, worker_count={worker_count}: {status}: {detail}", flush=True)
        return status

    with ThreadPoolExecutor(thread_count) as executor:
        counts = Counter(executor.map(check_query, [(number, count) for number in numbers for count in worker_counts]))
    print(dict(counts))
    return counts["equal"] == counts.total()

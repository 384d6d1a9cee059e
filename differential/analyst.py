"""Compares model-written analyst queries with DuckDB. Some use constructs that are refused, or that DuckDB rejects."""

import re
from collections import Counter
from pathlib import Path

import duckdb

from harness.cloud import Cloud
from harness.comparison import assert_tables_equal
from harness.dataset import generate_ticks, upload_tables
from harness.process import CommandError
from harness.reference import Reference, find_ordered_columns

TICK_ARGUMENTS = ("--days", 3, "--quotes-per-day", 150_000, "--symbols", 200)
QUERY_PATTERN = re.compile(r"^-- name: (\w+)\n(.*?);$", re.DOTALL | re.MULTILINE)


def check_query(cloud: Cloud, reference: Reference, sql: str) -> tuple[str, str]:
    """Returns the status and a message."""
    try:
        expected = reference.run_query(sql)
    except duckdb.Error as error:
        return "invalid", str(error)
    try:
        actual = cloud.run_query(sql, worker_count=3).table
    except CommandError as error:
        return "failed" if re.search(r"query [0-9a-f]{24}", str(error)) else "refused", str(error)
    try:
        ordered_columns = find_ordered_columns(sql.rpartition("; ")[2], expected.column_names)
    except ValueError:
        ordered_columns = []
    # A Parquet result gives repeated column names a suffix.
    if len(set(expected.column_names)) < expected.num_columns == actual.num_columns:
        actual = actual.rename_columns(expected.column_names)
    try:
        assert_tables_equal(actual, expected, ordered_columns)
    except AssertionError as difference:
        return "different", str(difference)
    return "equal", ""


def check_analyst_queries(cloud: Cloud, directory: Path) -> bool:
    """Prints each query that is not equal, and the counts of each file. Returns true if none failed or differed."""
    table_directories = generate_ticks(directory / "ticks", *TICK_ARGUMENTS)
    cloud = upload_tables(cloud, table_directories)[0]
    is_passing = True
    for path in sorted(Path(__file__).with_name("analyst_queries").glob("*.sql")):
        counts: Counter[str] = Counter()
        for name, sql in QUERY_PATTERN.findall(path.read_text()):
            # A query may define macros or change settings, so each has a connection of its own.
            status, message = check_query(cloud, Reference(table_directories, {"threads": 2}), sql)
            counts[status] += 1
            if status != "equal":
                print(f"{path.stem}/{name}: {status}: {message.strip()}", flush=True)
        print(f"{path.stem}: {dict(counts)}", flush=True)
        is_passing &= counts["failed"] == counts["different"] == 0
    return is_passing

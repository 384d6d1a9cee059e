"""A table whose footers are so large that `table add` stores its manifests in a second query."""

from pathlib import Path
from random import Random

import numpy as np
from pyarrow import parquet

from checks.promises.record import Query, Scenario
from checks.promises.tables import generate_rows

TABLE_NAME = "fragmented"
FILE_COUNT = 300
LARGE_FILE_INTERVAL = 25
LARGE_FILE_ROW_COUNT = 2_000
SQL_TEMPLATE = f"SELECT symbol, count(*) AS n, sum(id) AS ids FROM {TABLE_NAME} WHERE id >= {{min_id}} GROUP BY 1"


def get_table_directory(directory: Path) -> Path:
    return directory / "tables" / TABLE_NAME


def write_table_files(directory: Path, seed: int) -> None:
    random, table_directory = np.random.default_rng(seed), get_table_directory(directory)
    table_directory.mkdir(parents=True)
    for index in range(FILE_COUNT):
        row_count = 2 if index % LARGE_FILE_INTERVAL else LARGE_FILE_ROW_COUNT
        rows = generate_rows(random, index * LARGE_FILE_ROW_COUNT, row_count)
        parquet.write_table(rows, table_directory / f"{index:03}.parquet", row_group_size=2)


def insert_queries(random: Random, queries: list[Query], query_count: int, timeout_seconds: float) -> None:
    """Each query has an empty catalog, to which its analyst first adds the table."""
    for index in range(len(queries), len(queries) + query_count):
        sql = SQL_TEMPLATE.format(min_id=random.randrange(FILE_COUNT * LARGE_FILE_ROW_COUNT // 2))
        query = Query(index, Scenario.ATTACHED, sql, 4, None, timeout_seconds, catalog_name=f"{TABLE_NAME}-{index}")
        queries.insert(random.randrange(len(queries)), query)

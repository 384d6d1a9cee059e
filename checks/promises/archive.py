"""A second catalog that never changes, whose tasks are long enough for a backup to be split into pieces.

`archive_quotes` has eight days in arrival order, and `archive_trades` the last of them. Most symbols are quoted only
until some earlier day, so an ASOF join must search the older files.
"""

from pathlib import Path
from random import Random

import numpy as np
import pyarrow as pa
from pyarrow import parquet

from checks.promises.record import Query, Scenario
from checks.promises.tables import START_NANOSECONDS

CATALOG_NAME = "archive"
TABLE_NAMES = ("archive_quotes", "archive_trades")
DAY_COUNT = 8
DAY_NANOSECONDS = 86_400 * 10**9
SYMBOL_COUNT = 400
QUOTES_PER_TRADE = 100

SQL_TEMPLATES = (
    # The ASOF look-back, in both directions.
    """SELECT t.symbol, count(*) AS n, count(q.id) AS matches, sum(q.id * t.size) AS ids FROM archive_trades t
       ASOF LEFT JOIN archive_quotes q ON t.symbol = q.symbol AND t.ts >= q.ts WHERE t.size > {size} GROUP BY 1""",
    """SELECT t.id AS trade_id, q.id AS quote_id FROM (FROM archive_quotes WHERE id % 997 = {size} AND id < 99999) t
       ASOF LEFT JOIN archive_quotes q ON t.symbol = q.symbol AND t.ts < q.ts""",
    # ASOF cells, whose pieces divide the larger input: the right one, which also has older rows, and the left one.
    """SELECT t.symbol, count(*) AS n, sum(q.id + q.price + q.size + t.id) AS ids
       FROM (FROM archive_quotes WHERE ts >= '2026-01-06' AND size < 50) t
       ASOF LEFT JOIN archive_quotes q ON t.symbol = q.symbol AND t.ts > q.ts GROUP BY 1""",
    """SELECT q.symbol, count(*) AS n, sum(q.id + t.id + q.price + q.size) AS ids FROM archive_quotes q
       ASOF JOIN archive_trades t ON q.symbol = t.symbol AND q.ts <= t.ts GROUP BY 1""",
    # Runtime join filters.
    """SELECT q.symbol, count(*) AS n, sum(q.id + t.id + q.size) AS ids, max(q.ts) AS latest FROM archive_quotes q
       JOIN archive_trades t ON q.price = t.price WHERE t.size < {size} GROUP BY 1""",
    """SELECT count(*) AS n, sum(id + size) AS ids, max(ts) AS latest, min(symbol) AS first_symbol FROM archive_quotes
       WHERE price IN (SELECT price FROM archive_trades WHERE size < {size})""",
    # Scans that a join's small input prunes.
    """WITH e AS (FROM archive_trades WHERE size < {size} AND symbol = 'S000' ORDER BY price, id LIMIT 1)
       SELECT e.id, count(*) AS n, sum(q.id + q.size) AS ids FROM e JOIN archive_quotes q
       ON q.symbol = e.symbol AND q.ts BETWEEN e.ts - INTERVAL 1 MINUTE AND e.ts GROUP BY 1""",
    """WITH e AS (FROM archive_trades WHERE size < {size} ORDER BY price DESC NULLS LAST, id LIMIT 5)
       SELECT e.id, q.id AS quote_id FROM e ASOF LEFT JOIN
       (SELECT symbol, ts, max(id) AS id FROM archive_quotes WHERE size < 100 GROUP BY ALL) q USING (symbol, ts)""",
    """WITH e AS (FROM archive_trades WHERE size < {size} ORDER BY price DESC NULLS LAST, id LIMIT 5)
       SELECT e.id, q.ts, q.price FROM e JOIN archive_quotes q ON q.id = e.price""",
    # Only the first day's rows have long strings, so their task lags and gives rows to helpers.
    """SELECT symbol, count(*) AS n, sum(id) AS ids, sum(levenshtein(repeat(id::VARCHAR, k), repeat(size::VARCHAR, k)))
       AS distance FROM (SELECT *, 6 * (ts < '2026-01-06')::INTEGER AS k FROM archive_quotes WHERE size > 300)
       GROUP BY 1""",
    # Top-k thresholds, with ties in the first key.
    "FROM archive_quotes ORDER BY size DESC, price, id LIMIT {size}",
    "FROM archive_quotes WHERE size < {size} ORDER BY price NULLS FIRST, ts DESC LIMIT 3000",
    # Pieces with large outputs.
    """SELECT count(*) AS k, sum(n * price) AS prices, sum(ids) AS ids FROM (
       SELECT price, count(*) AS n, sum(id + size) AS ids FROM archive_quotes WHERE size > {size} GROUP BY 1)""",
    "FROM archive_quotes WHERE size = {size}",
)
# Few values, so that most reference answers are reused.
SIZES = (20, 300)
SCENARIO_WEIGHTS = {Scenario.ATTACHED: 8, Scenario.DETACHED: 1, Scenario.KILLED_CLIENT: 1}


def get_table_directories(directory: Path) -> dict[str, Path]:
    return {name: directory / "tables" / name for name in TABLE_NAMES}


def generate_day(random: np.random.Generator, day_index: int, row_count: int, symbol_count: int) -> pa.Table:
    """`id` and `ts` are unique, so that sorts and ASOF joins have no ties."""
    row_indices = np.arange(row_count)
    weights = 1 / np.arange(1, symbol_count + 1)
    # Every day's symbols span the whole alphabet, so only a dictionary shows that one is missing.
    symbols = pa.array([f"S{symbol * 147 % SYMBOL_COUNT:03}" for symbol in range(symbol_count)])
    nanoseconds = START_NANOSECONDS + day_index * DAY_NANOSECONDS + row_indices * (20 * 10**9 // row_count) * 1_000
    return pa.table(
        {
            "id": day_index * row_count + row_indices,
            "ts": pa.array(nanoseconds, pa.timestamp("ns", "UTC")),
            "symbol": symbols.take(random.choice(symbol_count, row_count, p=weights / weights.sum())),
            "price": pa.array(random.integers(1, 10**6, row_count), mask=random.random(row_count) < 1e-4),
            "size": random.integers(1, 1_000, row_count),
        }
    )


def write_table_files(directory: Path, seed: int, quote_count: int) -> None:
    random, row_count = np.random.default_rng(seed), quote_count // DAY_COUNT
    quote_directory, trade_directory = get_table_directories(directory).values()
    # Each day quotes fewer symbols than the one before, and some traded symbols are never quoted.
    files = {
        quote_directory / f"{day}.parquet": (day, row_count, SYMBOL_COUNT * (DAY_COUNT - day) // (DAY_COUNT + 1))
        for day in range(DAY_COUNT)
    }
    files[trade_directory / "0.parquet"] = (DAY_COUNT - 1, quote_count // QUOTES_PER_TRADE, SYMBOL_COUNT)
    for path, arguments in files.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        parquet.write_table(
            generate_day(random, *arguments),
            path,
            row_group_size=row_count // 8,
            use_dictionary=["symbol", "size"],
            column_encoding={"id": "DELTA_BINARY_PACKED", "ts": "DELTA_BINARY_PACKED"},
        )


def insert_queries(random: Random, queries: list[Query], query_count: int, timeout_seconds: float) -> None:
    """Inserts queries at random positions. A task is split only if it is estimated at 0.5 s, so they are narrow."""
    for _ in range(query_count):
        [scenario] = random.choices(list(SCENARIO_WEIGHTS), list(SCENARIO_WEIGHTS.values()))
        sql = random.choice(SQL_TEMPLATES).format(size=random.choice(SIZES))
        worker_count = random.choice([1, 2, 2, 2, 3, 3, 12])
        query = Query(len(queries), scenario, sql, worker_count, None, timeout_seconds, catalog_name=CATALOG_NAME)
        queries.insert(random.randrange(len(queries)), query)

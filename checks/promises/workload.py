"""Draws the queries of a run. Each answer has a count or a sum of unique IDs, so a lost or doubled row changes it."""

from random import Random

from checks.promises.record import Query, Scenario
from checks.promises.tables import INITIAL_ROW_COUNTS

DEFAULT_TIMEOUT_SECONDS = 60

SQL_TEMPLATES = (
    "SELECT count(*) AS n, sum(id) AS ids, sum(price * size) AS amount FROM {table}",
    "SELECT symbol, count(*) AS n, sum(id) AS ids, avg(price) AS mean FROM {table} WHERE size > {size} GROUP BY symbol",
    "SELECT id % {modulus} AS k, count(*) AS n, sum(id) AS ids, max(ts) AS latest FROM {table} GROUP BY k ORDER BY k",
    "SELECT symbol, count(DISTINCT size) AS sizes, count(*) AS n, median(price) AS middle FROM {table} GROUP BY symbol",
    "SELECT id, ts, price FROM {table} WHERE symbol = '{symbol}' ORDER BY ts",
    "SELECT id, symbol, price FROM {table} WHERE size > {size} ORDER BY price DESC NULLS LAST, id",
    "SELECT id, size FROM {table} WHERE size < {size}",
    "SELECT id, price FROM {table} ORDER BY price, id LIMIT {modulus} OFFSET {size}",
    """SELECT t.symbol, count(*) AS n, sum(t.id + q.id) AS ids FROM trades t
       JOIN quotes q ON t.size = q.size AND t.symbol = q.symbol WHERE q.size > {size} GROUP BY t.symbol""",
    """SELECT count(*) AS n, count(t.id) AS trade_count, sum(q.id) AS ids FROM trades t
       FULL JOIN quotes q ON t.price = q.price""",
    "SELECT id FROM trades t WHERE NOT EXISTS (FROM quotes q WHERE q.id = t.id AND q.size < {size}) ORDER BY id",
    """SELECT t.id AS trade_id, q.id AS quote_id FROM trades t
       ASOF LEFT JOIN quotes q ON t.symbol = q.symbol AND t.ts >= q.ts WHERE t.size > {size} ORDER BY trade_id""",
    """SELECT t.symbol, count(*) AS n, sum(q.id * t.size) AS ids FROM trades t
       ASOF JOIN quotes q ON t.symbol = q.symbol AND t.ts < q.ts GROUP BY t.symbol""",
    """SELECT id, lag(id) OVER w AS previous_id, sum(size) OVER w AS volume FROM {table}
       WINDOW w AS (PARTITION BY symbol ORDER BY ts) QUALIFY size > {size}""",
    """SELECT symbol, sum(position * id) AS checksum
       FROM (SELECT symbol, id, row_number() OVER (ORDER BY ts) AS position FROM {table}) GROUP BY symbol""",
    """SELECT size, count(*) AS n, sum(id) AS ids FROM (FROM trades UNION ALL FROM quotes)
       WHERE price > (SELECT max(price) // {modulus} FROM trades) GROUP BY size ORDER BY size DESC""",
)
# Two stages of this window read the same exchange, and so share its relays.
SHARED_EXCHANGE_SQL = """SELECT id, sum(size) OVER (ORDER BY ts) AS volume, row_number() OVER (ORDER BY ts) AS position
    FROM (SELECT id, max(ts) AS ts, sum(size) AS size FROM quotes GROUP BY id)"""
# The consumers of a stage with more than 32 tasks read commit lists.
WIDE_WORKER_COUNTS = range(33, 65)
ALL_COLUMNS_SQL = (
    "SELECT symbol, count(*) AS n, sum(id + price + size) AS total, max(ts) AS latest FROM trades GROUP BY 1"
)
# Only the row with the given ID overflows, so only one task fails.
OVERFLOW_SQL = """SELECT symbol, sum(9223372036854775807 - 1000 + size + (id = {id})::BIGINT * 1000) AS total
    FROM trades GROUP BY symbol"""
# Milliseconds for each row: minutes of CPU time in total.
LONG_RUNNING_SQL = """SELECT symbol, sum(levenshtein(repeat(ts::VARCHAR, 100), repeat(id::VARCHAR, 600))) AS distance
    FROM quotes GROUP BY symbol"""

SCENARIO_WEIGHTS = {
    Scenario.ATTACHED: 60,
    Scenario.DETACHED: 8,
    Scenario.ABANDONED: 4,
    Scenario.KILLED_CLIENT: 12,
    Scenario.INTERRUPTED: 4,
    Scenario.CANCELLED: 4,
    Scenario.SHORT_TIMEOUT: 2,
    Scenario.OVERFLOW: 2,
    Scenario.DAMAGED_FILE: 2,
    Scenario.FILE_DAMAGED_AFTER_LAUNCH: 2,
}


def draw_sql(random: Random) -> str:
    return random.choice(SQL_TEMPLATES).format(
        table=random.choice(list(INITIAL_ROW_COUNTS)),
        size=random.randrange(1, 900),
        modulus=random.randrange(2, 5_000),
        symbol=f"S{int(random.expovariate(0.2)):02}",
    )


def draw_queries(random: Random, query_count: int, max_worker_count: int, timeout_seconds: float) -> list[Query]:
    """Every scenario occurs at least once. Widths are log-uniform up to 30, and 1% are `max_worker_count`."""
    scenarios = list(Scenario)
    scenarios += random.choices(list(SCENARIO_WEIGHTS), list(SCENARIO_WEIGHTS.values()), k=query_count - len(scenarios))
    random.shuffle(scenarios)
    queries = []
    for index, scenario in enumerate(scenarios):
        worker_count = max_worker_count if random.random() < 0.01 else int(31 ** random.random())
        level_count = random.choice([None, 1, 2, 3])
        query = Query(
            index, scenario, draw_sql(random), min(worker_count, max_worker_count), level_count, timeout_seconds
        )
        match scenario:
            case Scenario.SHORT_TIMEOUT:
                query.timeout_seconds = random.choice([1, 2, 3, 4])
            case Scenario.OVERFLOW:
                query.sql = OVERFLOW_SQL.format(id=random.randrange(INITIAL_ROW_COUNTS["trades"]))
                query.expected_error = "overflow"
            case Scenario.DAMAGED_FILE | Scenario.FILE_DAMAGED_AFTER_LAUNCH:
                query.sql, query.catalog_name = ALL_COLUMNS_SQL, f"damaged-{index}"
        queries.append(query)
    return queries


def insert_wide_queries(random: Random, queries: list[Query], query_count: int, timeout_seconds: float) -> None:
    for index in range(len(queries), len(queries) + query_count):
        [scenario] = random.choices([Scenario.ATTACHED, Scenario.KILLED_CLIENT], [4, 1])
        [sql] = random.choices([draw_sql(random), SHARED_EXCHANGE_SQL], [2, 1])
        query = Query(index, scenario, sql, random.choice(WIDE_WORKER_COUNTS), random.choice([1, 2]), timeout_seconds)
        queries.insert(random.randrange(len(queries)), query)

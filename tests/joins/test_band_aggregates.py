"""Aggregates over band joins equal DuckDB's, which lists the pairs."""

import pyarrow as pa
import pytest

AGGREGATES = """count(*) AS pair_count, max(q.ask) - min(q.bid) AS width, avg(q.ask - q.bid) AS spread,
    sum(q.bid * q.bid_size) / sum(q.bid_size) AS vwap, arg_max(q.ask, (q.ts, q.ask)) AS last_ask,
    first(q.venue ORDER BY q.ts, q.venue) AS first_venue, var_pop(q.bid_size) AS size_variance"""
TRADES = "(FROM trades WHERE trade_id % 20 = 0)"
FORMS = {
    "inner": "SELECT t.trade_id, t.symbol, t.ts, {0} FROM {1} t JOIN quotes q ON {2} GROUP BY ALL",
    "left": "SELECT t.trade_id, {0} FROM {1} t LEFT JOIN quotes q ON {2} GROUP BY ALL",
    "lateral": "SELECT t.trade_id, w.* FROM {1} t, LATERAL (SELECT {0} FROM quotes q WHERE {2}) w WHERE t.size > 50",
    "subquery": "SELECT t.price, (SELECT max(q.ask) FROM quotes q WHERE {2}) AS high FROM {1} t",
}


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("width", ["1 SECOND", "5 MINUTE", "30 HOUR"])
def test_aggregates_around_trades_equal_reference(ticks, form, width):
    condition = f"q.symbol = t.symbol AND q.ts BETWEEN t.ts - INTERVAL {width} AND t.ts + INTERVAL 1 SECOND"
    ticks.check_query(FORMS[form].format(AGGREGATES, TRADES, condition), worker_count=12)


@pytest.mark.parametrize("worker_count", [1, 8])
def test_float_sum_is_unaffected_by_values_outside_its_band(load_tables, worker_count):
    outliers = {100: 1e300, 2000: float("inf"), 4000: float("nan"), 6000: -1e18}
    values = [outliers.get(index, index * 1e-9) for index in range(10_000)]
    dataset = load_tables(file_count=8, points=pa.table({"ts": range(10_000), "x": values}))
    sql = """SELECT a.ts, sum(b.x) AS total, max(b.x) AS high
        FROM points a JOIN points b ON b.ts BETWEEN a.ts - 1500 AND a.ts WHERE a.ts % 7 = 0 GROUP BY ALL"""
    dataset.check_query(sql, worker_count=worker_count)


@pytest.mark.parametrize(
    "condition",
    [
        "b.ts BETWEEN a.ts - INTERVAL 1 HOUR AND a.ts",
        "a.ts BETWEEN b.ts - INTERVAL 1 HOUR AND b.ts + INTERVAL 2 HOUR",
        "a.ts > b.ts + INTERVAL 1 HOUR AND a.ts <= b.ts + INTERVAL 3 HOUR",
        "a.ts >= b.ts - INTERVAL 3 HOUR AND a.ts < b.ts - INTERVAL 1 HOUR",
    ],
)
def test_infinite_times_are_not_shifted(load_tables, condition):
    times = """(SELECT i, CASE i WHEN 0 THEN TIMESTAMP '-infinity' WHEN 1 THEN TIMESTAMP 'infinity'
        ELSE TIMESTAMP '2026-01-05' + to_hours(i) END AS ts FROM numbers)"""
    sql = f"SELECT a.i, sum(b.i + 1) AS total FROM {times} a LEFT JOIN {times} b ON {condition} GROUP BY ALL"
    load_tables(numbers=pa.table({"i": range(9)})).check_query(sql)


def test_a_trillion_pairs_are_counted(cloud):
    sql = "SELECT count(*) AS n FROM range(1500000) a(i) JOIN range(1500000) b(j) ON j BETWEEN i - 2000000 AND i"
    assert cloud.run_query(sql).table.to_pylist() == [{"n": 1_500_000 * 1_500_001 // 2}]

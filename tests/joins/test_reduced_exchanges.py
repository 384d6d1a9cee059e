"""Joins and distinct counts that keep the quotes out of the exchange, with the types of real ticks."""

import re
from dataclasses import replace

import pytest

from harness.comparison import assert_tables_equal

# With the smaller latency of other tests, these joins would prune a scan instead.
COST_MODEL = '{"stage_latency_seconds": 0.002}'
BAR_COLUMNS = "max(price) AS high, min(price) AS low, sum(size) AS volume, max(trade_id) AS last_id"


def join_bars(bucket, join_type="JOIN", shift=""):
    bars = f"SELECT symbol, {bucket.format('ts')} AS bar, {BAR_COLUMNS} FROM trades GROUP BY ALL"
    return f"""SELECT venue, count(*) AS n, count(high) AS matched, sum(high - bid) AS gap,
        sum(low) AS low, sum(volume) AS volume, max(last_id) AS last_id FROM quotes q
        {join_type} ({bars}) b ON q.symbol = b.symbol AND {bucket.format("q.ts")} {shift} = b.bar GROUP BY ALL"""


QUERIES = {
    "minute_bars": join_bars("date_trunc('minute', {})"),
    "previous_bars": join_bars("time_bucket(INTERVAL 5 MINUTE, {})", "LEFT JOIN", "- INTERVAL 5 MINUTE"),
    "integer_bars": join_bars("epoch_ns({}) // 600_000_000_000", "LEFT JOIN", "+ 1"),
    "unclustered_key": """SELECT t.venue, count(*) AS n, sum(q.bid_size) AS size FROM trades t
        LEFT JOIN quotes q ON q.symbol || epoch_ns(q.ts) = t.symbol || epoch_ns(t.ts) GROUP BY ALL""",
    "except": "SELECT count(*) AS n FROM (SELECT symbol, ts FROM trades EXCEPT SELECT symbol, ts FROM quotes)",
    "two_clocks": """SELECT symbol, count(DISTINCT ts) AS a, count(DISTINCT venue_ts) AS b, count(DISTINCT bid) AS c,
        count(DISTINCT date_trunc('second', ts)) AS d, median(bid_size) AS e, avg(ask_size) AS f, max(venue) AS g
        FROM quotes GROUP BY ALL""",
    "tuples": """SELECT date, count(DISTINCT (symbol, ts)) AS a, count(DISTINCT (symbol, bid)) AS b,
        count(DISTINCT (symbol, venue_ts)) FILTER (venue = 'XNAS') AS c, median(ask_size) AS d
        FROM quotes GROUP BY ALL""",
}


@pytest.mark.parametrize("layout", ["sorted", "arrival"])
@pytest.mark.parametrize("name", QUERIES)
def test_query_matches_the_reference(ticks_by_layout, layout, name):
    dataset = ticks_by_layout[layout]
    expected = dataset.reference.run_query(QUERIES[name])
    for worker_count, forces_division in [(4, True), (16, False)]:
        cloud = dataset.cloud.with_policy(forces_division=forces_division)
        cloud = replace(cloud, variables={**cloud.variables, "COLDQ_COST_MODEL": COST_MODEL})

        result = cloud.run_query(QUERIES[name], worker_count=worker_count)

        assert_tables_equal(result.table, expected)
        plan = cloud.run_command("query", f"EXPLAIN {QUERIES[name]}", "--workers", worker_count).stdout
        assert re.search("ApplyBloomFilter|table=quotes.*cell_count", plan), plan

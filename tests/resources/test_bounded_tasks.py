"""Stages whose tasks would be too large get more tasks than `--workers`, and run in waves."""

from dataclasses import replace

import pytest

WORKER_COUNT = 3
QUERIES = {
    "aggregate": "SELECT symbol, count(*) AS n, max(ts) AS last_ts, sum(ask - bid) AS spread FROM quotes GROUP BY ALL",
    "distinct_count": "SELECT count(DISTINCT concat(symbol, '.', epoch_ns(venue_ts))) AS n FROM quotes",
    "asof_join": """SELECT t.symbol, sum(t.price - q.bid) AS total FROM trades t
        ASOF JOIN quotes /* keep last per symbol, ts */ q ON t.symbol = q.symbol AND t.ts >= q.ts GROUP BY ALL""",
    "equi_join": """SELECT t.venue, count(*) AS n, sum(q.bid_size) AS total FROM trades t
        JOIN quotes q ON epoch_ns(t.ts) % 100003 = epoch_ns(q.ts) % 100003 GROUP BY ALL""",
    "window": """SELECT symbol, sum(total) AS total
        FROM (SELECT symbol, sum(bid_size) OVER (PARTITION BY symbol ORDER BY ts) AS total FROM quotes) GROUP BY ALL""",
    "sort": "SELECT venue_ts FROM quotes ORDER BY venue_ts",
}


@pytest.mark.parametrize("name", QUERIES)
def test_query_has_more_tasks_than_workers_and_equals_reference(ticks, name):
    dataset = replace(ticks, cloud=ticks.cloud.with_task_size_factor(3e-4))
    statistics = dataset.check_query(QUERIES[name], worker_count=WORKER_COUNT).statistics
    assert statistics["worker_count"] == WORKER_COUNT
    assert max(stage["task_count"] for stage in statistics["stages"]) > WORKER_COUNT, statistics["stages"]

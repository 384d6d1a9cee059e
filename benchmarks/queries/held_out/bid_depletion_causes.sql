-- Whether a venue's bid fell or shrank after a trade at its price, or by cancellation alone, over two days.
WITH updates AS (
    SELECT
        symbol,
        venue,
        ts,
        bid,
        bid_size,
        lag(ts) OVER w AS previous_ts,
        lag(bid) OVER w AS previous_bid,
        lag(bid_size) OVER w AS previous_size
    FROM quotes WHERE date BETWEEN '$previous_day' AND '$last_day' AND bid > 0
    WINDOW w AS (PARTITION BY symbol, venue, date ORDER BY ts, bid, bid_size)
),
depletions AS (
    SELECT
        symbol,
        venue,
        ts,
        previous_ts,
        previous_bid,
        CASE WHEN bid < previous_bid THEN previous_size ELSE previous_size - bid_size END AS removed_size
    FROM updates WHERE bid < previous_bid OR (bid = previous_bid AND bid_size < previous_size)
),
executions AS (
    SELECT DISTINCT symbol, venue, price, ts FROM trades WHERE date BETWEEN '$previous_day' AND '$last_day'
),
classified AS (
    SELECT d.symbol, d.removed_size, coalesce(e.ts >= d.previous_ts, false) AS is_executed
    FROM depletions d
    ASOF LEFT JOIN executions e ON d.symbol = e.symbol AND d.venue = e.venue AND d.previous_bid = e.price AND d.ts > e.ts
)
SELECT
    symbol,
    count(*) AS depletion_count,
    count(*) FILTER (is_executed) AS executed_count,
    sum(removed_size) FILTER (NOT is_executed) / sum(removed_size) AS cancelled_share
FROM classified GROUP BY symbol ORDER BY symbol;

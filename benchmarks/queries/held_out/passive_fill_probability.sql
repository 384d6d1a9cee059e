-- Whether a trade reaches a bid within ten seconds, for each venue's first bid of every five minutes.
WITH orders AS (
    SELECT symbol, venue, min(ts) AS ts, first(bid ORDER BY ts, bid) AS limit_price
    FROM quotes WHERE date = '$day'
    GROUP BY symbol, venue, time_bucket(INTERVAL 5 MINUTE, ts)
)
SELECT
    symbol,
    count(*) AS order_count,
    count_if(EXISTS (
        FROM trades t
        WHERE t.date = '$day' AND t.symbol = o.symbol AND t.price <= o.limit_price
            AND t.ts > o.ts AND t.ts <= o.ts + INTERVAL 10 SECOND
    )) AS filled_count
FROM orders o GROUP BY symbol ORDER BY symbol;

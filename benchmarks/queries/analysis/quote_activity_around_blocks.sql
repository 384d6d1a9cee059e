-- An event study: quotes in the five seconds before and after each trade of at least 2,000 shares.
WITH events AS (
    SELECT
        t.symbol,
        t.trade_id,
        count(*) FILTER (q.ts < t.ts) AS before_count,
        count(*) FILTER (q.ts > t.ts) AS after_count,
        max(q.ask) - min(q.bid) AS price_range
    FROM trades t
    JOIN quotes q ON t.symbol = q.symbol AND q.ts BETWEEN t.ts - INTERVAL 5 SECOND AND t.ts + INTERVAL 5 SECOND
    WHERE t.date = '$day' AND q.date = '$day' AND t.size >= 2000
    GROUP BY t.symbol, t.trade_id
)
SELECT symbol, count(*) AS event_count, avg(before_count) AS before, avg(after_count) AS after, avg(price_range) AS price_range
FROM events GROUP BY symbol ORDER BY symbol;

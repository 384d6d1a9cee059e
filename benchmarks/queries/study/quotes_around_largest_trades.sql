-- Quoting in the second before and after the 300 largest trades: a band join with a tiny side.
WITH largest AS (
    SELECT trade_id, symbol, ts FROM trades WHERE date = '$day' ORDER BY price * size DESC, trade_id LIMIT 300
)
SELECT
    l.trade_id,
    count(*) FILTER (q.ts < l.ts) AS earlier_count,
    count(*) FILTER (q.ts >= l.ts) AS later_count,
    max(q.ask - q.bid) AS widest_spread
FROM largest l
JOIN quotes q ON q.symbol = l.symbol AND q.ts BETWEEN l.ts - INTERVAL 1 SECOND AND l.ts + INTERVAL 1 SECOND
WHERE q.date = '$day'
GROUP BY ALL
ORDER BY ALL;

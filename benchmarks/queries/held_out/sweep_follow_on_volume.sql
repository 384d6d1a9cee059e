-- The volume on other venues within 50 ms after each intermarket sweep, over all days.
SELECT s.symbol, count(DISTINCT (s.date, s.trade_id)) AS sweep_count, coalesce(sum(t.size), 0) AS follow_on_volume
FROM trades s
LEFT JOIN trades t
    ON s.symbol = t.symbol AND s.venue <> t.venue AND t.ts > s.ts AND t.ts <= s.ts + INTERVAL 50 MILLISECOND
WHERE s.condition = 'F'
GROUP BY s.symbol ORDER BY s.symbol;

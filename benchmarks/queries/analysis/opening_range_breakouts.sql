-- The first trade of each day above the high of the first 30 minutes, and the close that followed.
WITH opening AS (
    SELECT symbol, date, max(price) AS opening_high
    FROM trades WHERE (ts AT TIME ZONE 'America/New_York')::TIME < TIME '10:00' GROUP BY ALL
),
closes AS (SELECT symbol, date, last(price ORDER BY ts, trade_id) AS close FROM trades GROUP BY ALL)
SELECT symbol, date, min(t.ts) AS breakout_time, any_value(c.close / o.opening_high) AS close_ratio
FROM trades t JOIN opening o USING (symbol, date) JOIN closes c USING (symbol, date)
WHERE t.price > o.opening_high
GROUP BY symbol, date ORDER BY symbol, date;

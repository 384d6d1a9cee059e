-- Each day's volume above the previous day's high and below its low, and the first trade outside that range.
WITH daily AS (SELECT symbol, date, max(price) AS high, min(price) AS low FROM trades GROUP BY ALL),
levels AS (
    SELECT symbol, date, lag(high) OVER w AS previous_high, lag(low) OVER w AS previous_low
    FROM daily
    WINDOW w AS (PARTITION BY symbol ORDER BY date)
)
SELECT
    symbol,
    date,
    sum(size) AS volume,
    sum(CASE WHEN price > previous_high THEN size ELSE 0 END) AS volume_above,
    sum(CASE WHEN price < previous_low THEN size ELSE 0 END) AS volume_below,
    min(ts) FILTER (price NOT BETWEEN previous_low AND previous_high) AS first_outside_time
FROM trades JOIN levels USING (symbol, date)
WHERE previous_high IS NOT NULL
GROUP BY ALL ORDER BY symbol, date;

-- The minutes by which a quarter, half and three quarters of each day's volume had traded, for scheduling orders.
WITH minutes AS (SELECT symbol, date, date_trunc('minute', ts) AS minute, sum(size) AS volume FROM trades GROUP BY ALL),
progress AS (
    SELECT
        symbol,
        date,
        minute,
        sum(volume) OVER (PARTITION BY symbol, date ORDER BY minute) / sum(volume) OVER (PARTITION BY symbol, date) AS completed_share
    FROM minutes
)
SELECT
    symbol,
    date,
    min(minute) FILTER (completed_share >= 0.25) AS first_quartile_time,
    min(minute) FILTER (completed_share >= 0.5) AS median_time,
    min(minute) FILTER (completed_share >= 0.75) AS third_quartile_time
FROM progress GROUP BY ALL ORDER BY symbol, date;

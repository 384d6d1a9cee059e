-- The odd lots' share of each day's trades and value, and the latter against the symbol's previous day.
WITH daily AS (
    SELECT
        symbol,
        date,
        count_if(size < 100) / count(*) AS trade_share,
        sum(price * size) FILTER (size < 100) / sum(price * size) AS value_share
    FROM trades GROUP BY ALL
)
SELECT *, value_share / lag(value_share) OVER (PARTITION BY symbol ORDER BY date) AS value_share_ratio
FROM daily ORDER BY symbol, date;

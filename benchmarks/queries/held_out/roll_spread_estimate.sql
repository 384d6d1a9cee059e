-- Roll's estimator: the first autocovariance of price changes in hundredths of a cent, for each day.
WITH changes AS (
    SELECT
        symbol,
        date,
        round((price - lag(price) OVER w) * 10000)::BIGINT AS change,
        round((lag(price) OVER w - lag(price, 2) OVER w) * 10000)::BIGINT AS previous_change
    FROM trades
    WINDOW w AS (PARTITION BY symbol, date ORDER BY ts, trade_id)
)
SELECT symbol, date, count(*) AS pair_count, 2 * sqrt(greatest(-sum(change * previous_change) / count(*), 0)) / 10000 AS spread
FROM changes WHERE previous_change IS NOT NULL
GROUP BY ALL ORDER BY symbol, date;

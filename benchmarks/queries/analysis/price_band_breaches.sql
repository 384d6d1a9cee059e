-- Trades more than 20 basis points from the mean price of the preceding five minutes, as in limit-up limit-down.
WITH priced AS (
    SELECT
        symbol,
        date,
        round(price * 10000)::BIGINT AS price_units,
        avg(round(price * 10000)::BIGINT) OVER (
            PARTITION BY symbol, date ORDER BY ts RANGE BETWEEN INTERVAL 5 MINUTE PRECEDING AND CURRENT ROW
        ) AS reference_units
    FROM trades WHERE date BETWEEN '$previous_day' AND '$last_day'
)
SELECT symbol, date, count_if(abs(price_units / reference_units - 1) > 0.0020001) AS breach_count, max(price_units / reference_units) AS peak
FROM priced GROUP BY ALL ORDER BY symbol, date;

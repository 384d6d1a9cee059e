-- A volatility signature: realized variance at four sampling intervals.
WITH samples AS (
    SELECT
        symbol,
        date,
        seconds,
        epoch_ns(ts) // (seconds * 1000000000::BIGINT) AS sample_index,
        last(price ORDER BY ts, trade_id) AS price
    FROM trades, (VALUES (1), (10), (60), (300)) intervals(seconds)
    WHERE date >= '$previous_day'
    GROUP BY ALL
),
returns AS (
    SELECT *, ln(price / lag(price) OVER (PARTITION BY symbol, date, seconds ORDER BY sample_index)) AS log_return
    FROM samples
)
SELECT seconds, date, count(log_return) AS return_count, sum(log_return ^ 2) AS realized_variance
FROM returns
GROUP BY ALL
ORDER BY ALL;

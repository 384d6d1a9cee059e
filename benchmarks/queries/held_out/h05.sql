-- Each symbol's busiest trailing minute of every day: a time-based sliding window.
SELECT symbol, date, max(trailing_volume) AS peak_volume, max(trailing_count) AS peak_count
FROM (
    SELECT symbol, date, sum(size) OVER w AS trailing_volume, count(*) OVER w AS trailing_count
    FROM trades
    WINDOW w AS (PARTITION BY symbol ORDER BY epoch_ns(ts) RANGE BETWEEN 60000000000 PRECEDING AND CURRENT ROW)
)
GROUP BY ALL
ORDER BY ALL;

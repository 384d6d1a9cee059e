-- VPIN over two days: the imbalance of volume, signed by the tick rule, in buckets of 10,000 shares.
WITH ticks AS (
    SELECT
        symbol,
        ts,
        trade_id,
        size,
        nullif(sign(price - lag(price) OVER w), 0) AS tick,
        (sum(size) OVER w - size) // 10000 AS bucket
    FROM trades WHERE date BETWEEN '$previous_day' AND '$last_day'
    WINDOW w AS (PARTITION BY symbol ORDER BY ts, trade_id)
),
signed AS (
    SELECT symbol, bucket, size, last_value(tick IGNORE NULLS) OVER (PARTITION BY symbol ORDER BY ts, trade_id) AS side
    FROM ticks
),
buckets AS (SELECT symbol, bucket, abs(sum(side * size)) / sum(size) AS imbalance FROM signed WHERE side IS NOT NULL GROUP BY ALL)
SELECT symbol, count(*) AS bucket_count, avg(imbalance) AS vpin, max(imbalance) AS peak_imbalance
FROM buckets GROUP BY symbol ORDER BY symbol;

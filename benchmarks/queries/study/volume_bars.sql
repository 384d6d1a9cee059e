-- Bars of a fiftieth of the day's volume each, for the 100 most active symbols: a running sum.
WITH running AS (
    SELECT
        symbol,
        ts,
        price,
        size,
        sum(size) OVER (PARTITION BY symbol ORDER BY ts, trade_id) AS volume_so_far,
        sum(size) OVER (PARTITION BY symbol) AS day_volume
    FROM trades SEMI JOIN (FROM symbols WHERE liquidity_rank <= 100) USING (symbol)
    WHERE date = '$day'
)
SELECT
    symbol,
    (volume_so_far - 1) * 50 // day_volume AS bar_index,
    min(ts) AS bar_start,
    max(price) - min(price) AS price_range,
    sum(price * size) / sum(size) AS vwap
FROM running
GROUP BY ALL
ORDER BY symbol, bar_index;

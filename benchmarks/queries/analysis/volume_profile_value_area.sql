-- Each symbol's most traded price, and the range of the busiest prices that hold 70% of its volume.
WITH levels AS (SELECT symbol, round(price * 10000)::BIGINT // 100 AS cents, sum(size) AS volume FROM trades GROUP BY ALL),
ranked AS (
    SELECT
        *,
        sum(volume) OVER (PARTITION BY symbol ORDER BY volume DESC, cents) - volume AS volume_before,
        sum(volume) OVER (PARTITION BY symbol) AS total_volume
    FROM levels
)
SELECT symbol, arg_min(cents, volume_before) AS point_of_control, min(cents) AS area_low, max(cents) AS area_high
FROM ranked WHERE 10 * volume_before < 7 * total_volume GROUP BY symbol ORDER BY symbol;

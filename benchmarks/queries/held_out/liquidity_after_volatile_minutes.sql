-- Spread, depth and volume in the minute after each symbol's least and most volatile quarter of minutes, over all days.
WITH quote_bars AS (
    SELECT
        symbol,
        date_trunc('minute', ts) AS minute,
        count(*) AS quote_count,
        sum((ask - bid) / (ask + bid)) * 20000 AS total_spread_bps,
        sum(bid * bid_size + ask * ask_size) AS total_depth,
        round((max(bid + ask) - min(bid + ask)) * 10000)::BIGINT AS mid_range
    FROM quotes WHERE bid > 0 AND ask > bid
    GROUP BY ALL
),
trade_bars AS (SELECT symbol, date_trunc('minute', ts) AS minute, sum(size) AS volume FROM trades GROUP BY ALL),
ranked AS (
    SELECT
        symbol,
        minute + INTERVAL 1 MINUTE AS minute,
        ntile(4) OVER (PARTITION BY symbol ORDER BY mid_range, quote_bars.minute) AS quartile
    FROM quote_bars WHERE quote_count >= 2
)
SELECT
    symbol,
    quartile,
    count(*) AS minute_count,
    sum(total_spread_bps) / sum(quote_count) AS average_spread_bps,
    sum(total_depth) / sum(quote_count) AS average_depth,
    avg(coalesce(volume, 0)) AS average_volume
FROM ranked JOIN quote_bars USING (symbol, minute) LEFT JOIN trade_bars USING (symbol, minute)
WHERE quartile IN (1, 4)
GROUP BY symbol, quartile ORDER BY symbol, quartile;

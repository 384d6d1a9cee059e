-- The three least liquid stocks of each sector by Amihud's ratio, with their displayed depth.
WITH hours AS (
    SELECT symbol, date_trunc('hour', ts) AS hour, (max(price) / min(price) - 1) / sum(price * size) * 1e6 AS ratio
    FROM trades
    GROUP BY ALL
),
least_liquid AS (
    SELECT sector, symbol, avg(ratio) AS illiquidity
    FROM hours JOIN symbols USING (symbol)
    WHERE NOT is_etf
    GROUP BY sector, symbol
    QUALIFY row_number() OVER (PARTITION BY sector ORDER BY illiquidity DESC, symbol) <= 3
)
SELECT l.*, (SELECT avg(bid_size + ask_size) FROM quotes q WHERE q.symbol = l.symbol) AS average_depth
FROM least_liquid l
ORDER BY sector, symbol;

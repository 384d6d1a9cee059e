-- The largest moves from a close to the next open, with that day's volume against the symbol's mean.
WITH days AS (
    SELECT
        symbol,
        date,
        first(price ORDER BY ts, trade_id) AS open,
        last(price ORDER BY ts, trade_id) AS close,
        sum(size) AS volume
    FROM trades
    GROUP BY ALL
),
gaps AS (
    SELECT
        symbol,
        date,
        open / lag(close) OVER (PARTITION BY symbol ORDER BY date) - 1 AS gap,
        volume / avg(volume) OVER (PARTITION BY symbol) AS relative_volume
    FROM days
)
SELECT symbol, name, date, gap, relative_volume
FROM gaps JOIN symbols USING (symbol)
WHERE gap IS NOT NULL
ORDER BY round(abs(gap), 9) DESC, symbol, date
LIMIT 100;

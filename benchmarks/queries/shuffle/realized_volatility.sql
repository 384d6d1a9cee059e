-- Volatility of every symbol from the returns of one-minute bars.
WITH bars AS (
    SELECT symbol, time_bucket(INTERVAL 1 MINUTE, ts) AS minute, last(bid + ask ORDER BY ts, bid, ask) AS close
    FROM quotes
    WHERE date = DATE '$day'
    GROUP BY symbol, minute
),
returns AS (
    SELECT symbol, ln(close / lag(close) OVER (PARTITION BY symbol ORDER BY minute)) AS log_return
    FROM bars
)
SELECT symbol, count(log_return) AS return_count, sqrt(sum(log_return * log_return)) AS volatility
FROM returns
GROUP BY symbol
ORDER BY symbol;

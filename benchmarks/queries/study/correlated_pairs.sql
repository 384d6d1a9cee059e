-- The most correlated pairs among the 200 most active symbols: a self-join on time alone.
WITH bars AS (
    SELECT symbol, date_trunc('minute', ts) AS minute, sum(price * size) / sum(size) AS vwap
    FROM trades
    WHERE date BETWEEN '$first_day' AND '$last_day'
        AND symbol IN (SELECT symbol FROM symbols WHERE liquidity_rank <= 200)
    GROUP BY ALL
),
returns AS (
    SELECT symbol, minute, ln(vwap / lag(vwap) OVER (PARTITION BY symbol ORDER BY minute)) AS log_return FROM bars
)
SELECT a.symbol, b.symbol AS other_symbol, corr(a.log_return, b.log_return) AS correlation
FROM returns a JOIN returns b ON a.minute = b.minute AND a.symbol < b.symbol
GROUP BY ALL
HAVING count(*) >= 100
ORDER BY correlation DESC
LIMIT 25;

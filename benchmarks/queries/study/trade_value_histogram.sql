-- Trades by the logarithm of their value: computed keys and a tiny result.
SELECT floor(ln(price * size)) AS log_value, size < 100 AS is_odd_lot, count(*) AS trade_count, sum(size) AS volume
FROM trades
WHERE date BETWEEN DATE '$first_day' AND DATE '$last_day'
GROUP BY ALL
ORDER BY ALL;

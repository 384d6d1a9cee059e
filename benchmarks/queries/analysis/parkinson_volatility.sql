-- Parkinson's range volatility from ten-minute highs and lows of the mid price, over all days.
WITH ranges AS (
    SELECT symbol, date, time_bucket(INTERVAL 10 MINUTE, ts) AS bar, max(bid + ask) AS high, min(bid + ask) AS low
    FROM quotes WHERE condition = 'R' GROUP BY ALL
)
SELECT symbol, count(*) AS bar_count, sqrt(avg(ln(high / low) ^ 2) / (4 * ln(2))) AS volatility
FROM ranges GROUP BY symbol ORDER BY symbol;

-- Symbols whose spread on the last day differs most from that of the earlier days.
WITH daily AS (
    SELECT symbol, date, avg((ask - bid) / (ask + bid)) * 2e4 AS spread_bps, count(*) AS quote_count
    FROM quotes
    WHERE date BETWEEN '$first_day' AND '$last_day'
    GROUP BY ALL
)
SELECT today.symbol, today.spread_bps, today.spread_bps / (
    SELECT avg(spread_bps) FROM daily WHERE symbol = today.symbol AND date < today.date
) AS ratio
FROM daily today
WHERE today.date = '$last_day' AND today.quote_count >= 100
ORDER BY ratio DESC, symbol
LIMIT 50;

-- Spreads and turnover by decile of traded value: aggregates of both tables, joined and ranked.
WITH quoted AS (
    SELECT symbol, avg((ask - bid) / bid) * 1e4 AS spread_bps
    FROM quotes
    WHERE ts >= TIMESTAMPTZ '$previous_day 00:00:00-05:00' AND hour(ts) BETWEEN 15 AND 19
    GROUP BY symbol
),
traded AS (
    SELECT symbol, sum(price * size) AS traded_value, sum(size) AS volume
    FROM trades
    WHERE ts >= TIMESTAMPTZ '$previous_day 00:00:00-05:00'
    GROUP BY symbol
),
profiles AS (
    SELECT symbol, traded_value, spread_bps, volume / shares_outstanding AS turnover
    FROM traded JOIN symbols USING (symbol) LEFT JOIN quoted USING (symbol)
)
SELECT decile, count(*) AS symbol_count, median(spread_bps) AS median_spread_bps, avg(turnover) AS average_turnover
FROM (SELECT *, ntile(10) OVER (ORDER BY traded_value DESC, symbol) AS decile FROM profiles)
GROUP BY decile
ORDER BY decile;

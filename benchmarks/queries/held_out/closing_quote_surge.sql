-- The last day's quotes in the closing ten minutes, against the mean of the earlier days.
WITH daily AS (
    SELECT symbol, date, count(*) AS quote_count, avg(ask - bid) AS spread
    FROM quotes
    WHERE hour(ts AT TIME ZONE 'America/New_York') = 15 AND minute(ts) >= 50
    GROUP BY ALL
)
SELECT
    symbol,
    max(quote_count) FILTER (date = '$last_day') / avg(quote_count) FILTER (date < '$last_day') AS count_ratio,
    max(spread) FILTER (date = '$last_day') / nullif(avg(spread) FILTER (date < '$last_day'), 0) AS spread_ratio
FROM daily GROUP BY symbol HAVING count(*) >= 2 ORDER BY symbol;

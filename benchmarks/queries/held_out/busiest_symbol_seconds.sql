-- The 100 seconds in which one symbol had the most quotes, with that second's trades.
WITH quoted AS (SELECT symbol, date_trunc('second', ts) AS second, count(*) AS quote_count FROM quotes GROUP BY ALL),
traded AS (SELECT symbol, date_trunc('second', ts) AS second, count(*) AS trade_count FROM trades GROUP BY ALL)
SELECT symbol, second, quote_count, coalesce(trade_count, 0) AS trade_count
FROM quoted LEFT JOIN traded USING (symbol, second)
ORDER BY quote_count DESC, symbol, second
LIMIT 100;

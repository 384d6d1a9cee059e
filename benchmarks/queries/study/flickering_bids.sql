-- The seconds in which a symbol had the most different bids.
SELECT symbol, time_bucket(INTERVAL 1 SECOND, ts) AS second, count(DISTINCT bid) AS bid_count
FROM quotes
WHERE date = '$day'
GROUP BY ALL
ORDER BY bid_count DESC, symbol, second
LIMIT 20;

-- The 100 busiest milliseconds of any symbol on any venue: a group-by with nearly as many groups as rows.
SELECT count(*) AS quote_count, symbol, venue, epoch_ns(venue_ts) // 1000000 AS unix_ms
FROM quotes
WHERE date = DATE '$day'
GROUP BY symbol, venue, unix_ms
ORDER BY quote_count DESC, symbol, venue, unix_ms
LIMIT 100;

-- Hourly spreads of an eighth of the symbols, given as a list.
SELECT symbol, hour(ts) AS utc_hour, count(*) AS quote_count, avg(ask - bid) AS average_spread
FROM quotes
WHERE date = '$day' AND symbol IN [$watchlist]
GROUP BY ALL
ORDER BY ALL;

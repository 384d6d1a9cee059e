-- Quotes that the feed delivered out of their venue's order: a window whose key and order are not the files'.
SELECT venue, count(*) AS quote_count, count(*) FILTER (WHERE ts < previous_ts) AS reordered_count
FROM (
    SELECT venue, ts, lag(ts) OVER (PARTITION BY symbol || '.' || venue ORDER BY venue_ts, ts) AS previous_ts
    FROM quotes
    WHERE date = DATE '$day'
)
GROUP BY venue
ORDER BY venue;

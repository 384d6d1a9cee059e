-- Which venue most often posts a symbol's highest bid of a minute first.
SELECT venue, count(*) AS minute_count
FROM (
    SELECT DISTINCT ON (symbol, date_trunc('minute', ts)) venue
    FROM quotes
    WHERE ts::DATE = '$day'
    ORDER BY symbol, date_trunc('minute', ts), bid DESC, ts, venue
)
GROUP BY venue
ORDER BY venue;

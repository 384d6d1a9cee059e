-- The milliseconds in which at least two venues updated a symbol's quote.
WITH milliseconds AS (
    SELECT symbol, date_trunc('millisecond', ts) AS millisecond, count(DISTINCT venue) AS venue_count, count(*) AS quote_count
    FROM quotes WHERE date = '$day' GROUP BY ALL
)
SELECT symbol, count(*) AS active_count, count_if(venue_count >= 2) AS multi_venue_count, max(quote_count) AS peak_quote_count
FROM milliseconds GROUP BY symbol ORDER BY symbol;

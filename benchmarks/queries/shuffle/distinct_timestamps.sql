-- Checks for repeated venue timestamps: an exact distinct count with nearly as many values as rows.
SELECT symbol, count(*) AS quote_count, count(DISTINCT venue_ts) AS timestamp_count
FROM quotes
WHERE date = DATE '$day'
GROUP BY symbol
ORDER BY symbol;

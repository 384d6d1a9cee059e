-- Data checks over all columns.
SELECT
    date,
    venue,
    count(*) AS quote_count,
    count(*) FILTER (WHERE bid >= ask) AS crossed_count,
    count(*) FILTER (WHERE ask - bid > 0.01 * bid) AS wide_count,
    count(*) FILTER (WHERE bid_size = 100 AND ask_size = 100) AS minimum_size_count,
    count(*) FILTER (WHERE condition <> 'R') AS irregular_count,
    count(*) FILTER (WHERE venue_ts + INTERVAL 1 MILLISECOND < ts) AS late_count,
    count(*) FILTER (WHERE length(CAST(symbol AS VARCHAR)) = 5) AS five_letter_count
FROM quotes
WHERE date BETWEEN DATE '$first_day' AND DATE '$last_day'
GROUP BY date, venue
ORDER BY date, venue;

-- The average spread of every symbol, over all quotes of a year. It needs more than the default time and cost.
-- sample by: symbol
SELECT symbol, count(*) AS quote_count, avg(ask - bid) AS average_spread
FROM quotes
WHERE date BETWEEN DATE '$year_start' AND DATE '$last_day' AND condition = 'R'
GROUP BY symbol
ORDER BY symbol;

-- A look-up: a symbol's daily volume, range and spread over all days.
WITH traded AS (
    SELECT symbol, date, sum(size) AS volume, min(price) AS low, max(price) AS high
    FROM trades WHERE symbol = '$symbol' GROUP BY ALL
),
quoted AS (SELECT symbol, date, median((ask - bid)::DOUBLE) AS median_spread FROM quotes WHERE symbol = '$symbol' GROUP BY ALL)
SELECT * FROM traded FULL JOIN quoted USING (symbol, date) ORDER BY symbol, date;

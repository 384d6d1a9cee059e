-- Each symbol's beta against the mean of all five-minute returns.
WITH bars AS (
    SELECT symbol, date, time_bucket(INTERVAL 5 MINUTE, ts) AS bar, last(price ORDER BY ts, trade_id) AS close
    FROM trades
    WHERE date BETWEEN '$first_day' AND '$last_day'
    GROUP BY ALL
),
returns AS (
    SELECT symbol, bar, close / lag(close) OVER (PARTITION BY symbol, date ORDER BY bar) - 1 AS bar_return FROM bars
),
market AS (SELECT bar, avg(bar_return) AS market_return FROM returns GROUP BY bar)
SELECT symbol, count(bar_return) AS bar_count, regr_slope(bar_return, market_return) AS beta
FROM returns JOIN market USING (bar)
GROUP BY symbol
HAVING bar_count >= 50
ORDER BY symbol;

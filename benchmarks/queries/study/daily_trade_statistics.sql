-- Quantiles, distinct counts and moments in one aggregate, for every symbol and day.
SELECT
    symbol,
    date,
    median(size) AS median_size,
    quantile_disc(price * size, 0.95) AS p95_value,
    count(DISTINCT price) AS price_count,
    count(DISTINCT venue) FILTER (size >= 1000) AS large_trade_venue_count,
    stddev(size) AS size_deviation,
    arg_max(price, trade_id) AS last_reported_price
FROM trades
WHERE date BETWEEN '$first_day' AND '$last_day'
GROUP BY ALL
ORDER BY symbol, date;

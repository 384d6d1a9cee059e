-- Exact quantiles of the feed latency of every symbol.
SELECT
    symbol,
    quantile_disc(epoch_ns(ts) - epoch_ns(venue_ts), 0.5) AS median_latency_ns,
    quantile_disc(epoch_ns(ts) - epoch_ns(venue_ts), 0.99) AS p99_latency_ns
FROM quotes
WHERE date = DATE '$day'
GROUP BY symbol
ORDER BY symbol;

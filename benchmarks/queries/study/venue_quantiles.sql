-- Three exact quantiles of different expressions, in eight very large groups.
SELECT
    venue,
    quantile_disc(ask - bid, 0.5) AS median_spread,
    quantile_cont(bid_size + ask_size, 0.9) AS p90_depth,
    quantile_disc((epoch_ns(ts) - epoch_ns(venue_ts)) // 1000, 0.99) AS p99_latency_us
FROM quotes
WHERE date = '$day'
GROUP BY venue
ORDER BY venue;

-- A quality card of each ETF on each venue: quantiles, distinct counts and a covariance at once.
SELECT
    q.symbol,
    q.venue,
    quantile_disc(q.ask - q.bid, 0.75) AS p75_spread,
    median(q.bid_size) AS median_bid_size,
    count(DISTINCT q.ask) AS ask_count,
    count(DISTINCT date_trunc('minute', q.ts)) AS quoted_minute_count,
    covar_pop(q.bid_size, q.bid_size + q.ask_size) / 1e4 AS size_covariance
FROM quotes q JOIN symbols s ON s.symbol = q.symbol
WHERE s.is_etf AND q.date = '$day'
GROUP BY ALL
ORDER BY 1, 2;

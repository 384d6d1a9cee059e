-- Quantiles of the displayed depth in dollars, over two days.
SELECT
    symbol,
    quantile_cont((bid * bid_size + ask * ask_size)::DOUBLE, 0.1) AS depth_p10,
    quantile_cont((bid * bid_size + ask * ask_size)::DOUBLE, 0.5) AS depth_p50,
    quantile_cont((bid * bid_size + ask * ask_size)::DOUBLE, 0.9) AS depth_p90
FROM quotes WHERE date BETWEEN '$previous_day' AND '$last_day' AND condition = 'R'
GROUP BY symbol ORDER BY symbol;

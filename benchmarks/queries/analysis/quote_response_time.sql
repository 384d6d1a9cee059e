-- The delay from a trade to the next quote of its venue: a forward ASOF join with quantiles.
SELECT
    t.symbol,
    count(*) AS trade_count,
    median(epoch_ns(q.ts) - epoch_ns(t.ts)) AS median_delay_ns,
    quantile_disc(epoch_ns(q.ts) - epoch_ns(t.ts), 0.95) AS p95_delay_ns
FROM (FROM trades WHERE date = '$day') t
ASOF JOIN (FROM quotes WHERE date = '$day') q ON t.symbol = q.symbol AND t.venue = q.venue AND t.ts < q.ts
GROUP BY t.symbol ORDER BY t.symbol;

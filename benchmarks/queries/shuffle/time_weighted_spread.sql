-- Each symbol's spread, weighted by how long each quote lasted: a window over all quotes.
SELECT symbol, sum(spread * duration_ns) / nullif(sum(duration_ns), 0) AS time_weighted_spread
FROM (
    SELECT
        symbol,
        ask - bid AS spread,
        epoch_ns(lead(ts) OVER (PARTITION BY symbol ORDER BY ts, bid, ask)) - epoch_ns(ts) AS duration_ns
    FROM quotes
    WHERE date = DATE '$day'
)
GROUP BY symbol
ORDER BY symbol;

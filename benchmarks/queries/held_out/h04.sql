-- The spread on a one-minute grid, filled forward, for energy stocks.
WITH grid AS (
    SELECT symbol, minute
    FROM symbols, generate_series(
        TIMESTAMPTZ '$day 09:31:00-05:00', TIMESTAMPTZ '$day 16:00:00-05:00', INTERVAL 1 MINUTE
    ) minutes(minute)
    WHERE sector = 'Energy'
),
samples AS (
    SELECT g.minute, (q.ask - q.bid) / q.bid * 1e4 AS spread_bps
    FROM grid g
    ASOF JOIN (FROM quotes /* keep last per date, symbol, ts */ WHERE date = '$day') q
        ON g.symbol = q.symbol AND g.minute >= q.ts
)
SELECT minute, count(*) AS symbol_count, median(spread_bps) AS median_bps, max(spread_bps) AS widest_bps
FROM samples
GROUP BY minute
ORDER BY minute;

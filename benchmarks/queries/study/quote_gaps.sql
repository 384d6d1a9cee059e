-- Feed outages: the longest silence of each symbol, and how often it exceeded a second.
WITH gaps AS (
    SELECT symbol, epoch_ns(lead(ts) OVER (PARTITION BY symbol ORDER BY ts)) - epoch_ns(ts) AS gap_ns
    FROM quotes
    WHERE date = '$day'
)
SELECT symbol, max(gap_ns) AS longest_gap_ns, count(*) FILTER (gap_ns > 1e9) AS long_gap_count
FROM gaps
GROUP BY symbol
ORDER BY symbol;

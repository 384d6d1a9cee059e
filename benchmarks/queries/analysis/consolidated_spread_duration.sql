-- The time for which the best quotes of four venues were open, locked or crossed.
WITH best AS (
    SELECT
        symbol,
        greatest(
            last_value(CASE WHEN venue = 'XNAS' THEN bid END IGNORE NULLS) OVER w,
            last_value(CASE WHEN venue = 'XNYS' THEN bid END IGNORE NULLS) OVER w,
            last_value(CASE WHEN venue = 'ARCX' THEN bid END IGNORE NULLS) OVER w,
            last_value(CASE WHEN venue = 'BATS' THEN bid END IGNORE NULLS) OVER w
        ) AS best_bid,
        least(
            last_value(CASE WHEN venue = 'XNAS' THEN ask END IGNORE NULLS) OVER w,
            last_value(CASE WHEN venue = 'XNYS' THEN ask END IGNORE NULLS) OVER w,
            last_value(CASE WHEN venue = 'ARCX' THEN ask END IGNORE NULLS) OVER w,
            last_value(CASE WHEN venue = 'BATS' THEN ask END IGNORE NULLS) OVER w
        ) AS best_ask,
        lead(epoch_ns(ts)) OVER w - epoch_ns(ts) AS duration_ns
    FROM quotes
    WHERE date = '$day' AND venue IN ('XNAS', 'XNYS', 'ARCX', 'BATS')
    WINDOW w AS (PARTITION BY symbol ORDER BY ts, venue, bid, ask)
)
SELECT
    symbol,
    sum(duration_ns) FILTER (best_bid < best_ask) / 1e9 AS open_seconds,
    sum(duration_ns) FILTER (best_bid = best_ask) / 1e9 AS locked_seconds,
    sum(duration_ns) FILTER (best_bid > best_ask) / 1e9 AS crossed_seconds
FROM best GROUP BY symbol ORDER BY symbol;

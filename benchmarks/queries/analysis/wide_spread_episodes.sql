-- Episodes in which the listing venue's spread exceeds the symbol's daily mean by half, and their durations.
WITH flagged AS (
    SELECT
        symbol,
        ts,
        bid,
        ask,
        round((ask - bid) * 10000) > 1.5 * avg(round((ask - bid) * 10000)::BIGINT) OVER (PARTITION BY symbol) AS is_wide
    FROM quotes q JOIN symbols s USING (symbol)
    WHERE date = '$day' AND q.venue = s.listing_venue
),
changes AS (
    FROM flagged QUALIFY is_wide IS DISTINCT FROM lag(is_wide) OVER (PARTITION BY symbol ORDER BY ts, bid, ask)
),
episodes AS (
    SELECT symbol, is_wide, epoch_ns(lead(ts) OVER (PARTITION BY symbol ORDER BY ts, bid, ask)) - epoch_ns(ts) AS duration_ns
    FROM changes
)
SELECT symbol, count(*) AS episode_count, max(duration_ns) AS longest_ns, sum(duration_ns) AS total_ns
FROM episodes WHERE is_wide GROUP BY symbol ORDER BY symbol;

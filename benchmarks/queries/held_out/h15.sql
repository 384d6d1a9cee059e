-- How long a venue's bid stays unchanged in the first half hour of each day.
WITH changes AS (
    SELECT date, symbol, venue, ts, bid
    FROM quotes
    WHERE hour(ts) = 14
    QUALIFY bid IS DISTINCT FROM lag(bid) OVER (PARTITION BY date, symbol, venue ORDER BY ts, bid)
),
lifetimes AS (
    SELECT venue, epoch_ns(lead(ts) OVER (PARTITION BY date, symbol, venue ORDER BY ts)) - epoch_ns(ts) AS lifetime_ns
    FROM changes
)
SELECT venue, length(lifetime_ns::VARCHAR) AS digit_count, count(*) AS bid_count
FROM lifetimes
WHERE lifetime_ns > 0
GROUP BY ALL
ORDER BY ALL;

-- An event study: the absolute move of the mid price 1, 10 and 60 seconds after each hour's first quote with condition H.
WITH events AS (
    SELECT symbol, min(ts) AS ts FROM quotes WHERE date = '$day' AND condition = 'H' GROUP BY symbol, date_trunc('hour', ts)
),
mids AS (
    SELECT symbol, ts, (bid + ask) / 2 AS mid FROM quotes /* keep last per date, symbol, ts where condition = 'R' */
    WHERE date = '$day' AND condition = 'R'
)
SELECT e.symbol, h.seconds, count(*) AS event_count, avg(abs(later.mid - earlier.mid) / earlier.mid) AS mean_move
FROM events e
CROSS JOIN (VALUES (1), (10), (60)) h(seconds)
ASOF JOIN mids earlier ON e.symbol = earlier.symbol AND e.ts > earlier.ts
ASOF JOIN mids later ON e.symbol = later.symbol AND e.ts + to_seconds(h.seconds) >= later.ts
GROUP BY ALL ORDER BY symbol, seconds;

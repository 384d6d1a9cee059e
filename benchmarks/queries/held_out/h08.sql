-- An event study: the spread in each of the 30 seconds after a symbol's largest trade of the day.
WITH events AS (
    SELECT symbol, first(ts ORDER BY size DESC, trade_id) AS event_ts FROM trades WHERE date = '$day' GROUP BY symbol
)
SELECT
    (epoch_ns(q.ts) - epoch_ns(e.event_ts)) // 1000000000 AS seconds_after,
    count(*) AS quote_count,
    count(DISTINCT q.symbol) AS symbol_count,
    sum(q.ask - q.bid) AS total_spread
FROM events e JOIN quotes q ON q.symbol = e.symbol AND q.ts >= e.event_ts AND q.ts < e.event_ts + INTERVAL 30 SECOND
GROUP BY ALL
ORDER BY ALL;

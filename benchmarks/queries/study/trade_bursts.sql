-- Runs of trades less than 10 ms apart, by their length and their number of venues: gaps and islands.
WITH marked AS (
    SELECT *, coalesce(epoch_ns(ts) - epoch_ns(lag(ts) OVER by_time) >= 10000000, true) AS is_start
    FROM trades
    WHERE date = '$day'
    WINDOW by_time AS (PARTITION BY symbol ORDER BY ts, trade_id)
),
numbered AS (SELECT *, sum(is_start::INT) OVER (PARTITION BY symbol ORDER BY ts, trade_id) AS burst_index FROM marked),
bursts AS (
    SELECT symbol, burst_index, count(*) AS trade_count, count(DISTINCT venue) AS venue_count, sum(size) AS volume
    FROM numbered
    GROUP BY ALL
)
SELECT least(trade_count, 20) AS length, venue_count, count(*) AS burst_count, sum(volume) AS volume
FROM bursts
GROUP BY ALL
ORDER BY ALL;

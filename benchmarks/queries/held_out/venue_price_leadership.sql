-- Which venue's bid rises follow which: the venue of each rise, by that of the symbol's previous rise within a second.
WITH rises AS (
    SELECT symbol, ts, venue FROM quotes WHERE date = '$day'
    QUALIFY bid > lag(bid) OVER (PARTITION BY symbol, venue ORDER BY ts, bid)
),
pairs AS (
    SELECT lag(venue) OVER w AS leader, venue AS follower, epoch_ns(ts) - epoch_ns(lag(ts) OVER w) AS delay_ns
    FROM rises
    WINDOW w AS (PARTITION BY symbol ORDER BY ts, venue)
)
SELECT leader, follower, count(*) AS pair_count, sum(delay_ns) AS total_delay_ns
FROM pairs WHERE delay_ns < 1000000000 AND leader <> follower
GROUP BY ALL ORDER BY leader, follower;

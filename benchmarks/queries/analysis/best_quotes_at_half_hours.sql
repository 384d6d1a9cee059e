-- The best bid and offer of every symbol at each half hour: a grid of symbols, venues and times.
WITH grid AS (
    SELECT symbol, venue, sample_time
    FROM symbols,
        unnest(['XNAS', 'XNYS', 'ARCX', 'BATS', 'EDGX', 'IEXG', 'MEMX', 'XBOS']) venues(venue),
        generate_series(TIMESTAMPTZ '$day 10:00:00-05', TIMESTAMPTZ '$day 16:00:00-05', INTERVAL 30 MINUTE) times(sample_time)
)
SELECT g.symbol, g.sample_time, max(q.bid) AS best_bid, min(q.ask) AS best_ask, count(*) AS venue_count
FROM grid g
ASOF JOIN (FROM quotes /* keep last per date, symbol, venue, ts */ WHERE date = '$day') q
    ON g.symbol = q.symbol AND g.venue = q.venue AND g.sample_time >= q.ts
GROUP BY ALL ORDER BY symbol, sample_time;

-- Resiliency: a venue's displayed size and spread before each of a symbol's ten largest trades, and five seconds later.
WITH events AS (
    SELECT symbol, venue, ts FROM trades WHERE date = '$day'
    QUALIFY row_number() OVER (PARTITION BY symbol ORDER BY size DESC, ts, trade_id) <= 10
),
books AS (
    SELECT symbol, venue, ts, bid_size + ask_size AS depth, ask - bid AS spread
    FROM quotes /* keep last per date, symbol, venue, ts */ WHERE date = '$day'
)
SELECT
    e.symbol,
    count(*) AS event_count,
    sum(later.depth) / sum(earlier.depth) AS depth_ratio,
    count_if(later.depth >= earlier.depth AND round(later.spread - earlier.spread, 4) <= 0) AS recovered_count
FROM events e
ASOF JOIN books earlier ON e.symbol = earlier.symbol AND e.venue = earlier.venue AND e.ts > earlier.ts
ASOF JOIN books later ON e.symbol = later.symbol AND e.venue = later.venue AND e.ts + INTERVAL 5 SECOND >= later.ts
GROUP BY e.symbol ORDER BY e.symbol;

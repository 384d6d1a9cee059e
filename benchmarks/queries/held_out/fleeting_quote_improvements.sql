-- Improvements of a venue's bid or ask that its next quote withdraws within 100 ms.
WITH updates AS (
    SELECT
        symbol,
        bid > lag(bid) OVER w AS is_bid_improved,
        ask < lag(ask) OVER w AS is_ask_improved,
        lead(bid) OVER w < bid AS is_bid_withdrawn,
        lead(ask) OVER w > ask AS is_ask_withdrawn,
        epoch_ns(lead(ts) OVER w) - epoch_ns(ts) AS lifetime_ns
    FROM quotes WHERE date = '$day' AND condition = 'R'
    WINDOW w AS (PARTITION BY symbol, venue ORDER BY ts, bid, ask)
)
SELECT
    symbol,
    count(*) AS improvement_count,
    count(*) FILTER (is_bid_improved AND is_bid_withdrawn AND lifetime_ns < 100000000) AS fleeting_bid_count,
    count(*) FILTER (is_ask_improved AND is_ask_withdrawn AND lifetime_ns < 100000000) AS fleeting_ask_count,
    avg(lifetime_ns) / 1e6 AS mean_lifetime_ms
FROM updates WHERE is_bid_improved OR is_ask_improved
GROUP BY symbol ORDER BY symbol;

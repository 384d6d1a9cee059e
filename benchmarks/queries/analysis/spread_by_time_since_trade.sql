-- The spread of quotes by the time since the symbol's last trade: an ASOF join whose left side is the larger.
SELECT
    q.symbol,
    CASE
        WHEN t.ts IS NULL THEN 'no trade'
        WHEN epoch_ns(q.ts) - epoch_ns(t.ts) < 1000000 THEN 'under 1 ms'
        WHEN epoch_ns(q.ts) - epoch_ns(t.ts) < 1000000000 THEN 'under 1 s'
        ELSE 'later'
    END AS delay_class,
    count(*) AS quote_count,
    avg(q.ask - q.bid) AS average_spread
FROM (FROM quotes WHERE date = '$day') q
ASOF LEFT JOIN (FROM trades WHERE date = '$day') t ON q.symbol = t.symbol AND q.ts >= t.ts
GROUP BY ALL ORDER BY symbol, delay_class;

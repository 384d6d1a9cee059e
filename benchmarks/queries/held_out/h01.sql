-- Effective spread and price impact by sector and listing venue.
WITH book AS (
    SELECT symbol, ts, bid + ask AS double_mid FROM quotes /* keep last per date, symbol, ts */ WHERE date = '$day'
),
matched AS (
    SELECT t.symbol, t.size, 2 * t.price AS double_price, b.double_mid, later.double_mid AS later_double_mid
    FROM trades t
    ASOF JOIN book b ON b.symbol = t.symbol AND b.ts < t.ts
    ASOF JOIN book later ON later.symbol = t.symbol AND later.ts <= t.ts + INTERVAL 15 SECOND
    WHERE t.date = '$day' AND t.condition IS DISTINCT FROM 'Z'
)
SELECT
    s.sector,
    s.listing_venue,
    count(DISTINCT symbol) AS symbol_count,
    sum(size * abs(double_price - double_mid)) AS effective_cost,
    sum(size * abs(later_double_mid - double_mid)) AS price_impact
FROM matched JOIN symbols s USING (symbol)
GROUP BY ALL
ORDER BY ALL;

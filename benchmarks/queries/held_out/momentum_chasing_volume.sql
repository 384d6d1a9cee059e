-- Whether buyers and sellers trade with or against the move of the mid price in the preceding ten seconds.
WITH books AS (SELECT symbol, ts, bid, ask FROM quotes /* keep last per date, symbol, ts */ WHERE date = '$day'),
signed AS (
    SELECT
        t.symbol,
        t.size,
        CASE WHEN t.price >= latest.ask THEN 1 WHEN t.price <= latest.bid THEN -1 END AS side,
        sign(round(latest.bid + latest.ask - earlier.bid - earlier.ask, 4)) AS trend
    FROM trades t
    ASOF JOIN books latest ON t.symbol = latest.symbol AND t.ts > latest.ts
    ASOF JOIN books earlier ON t.symbol = earlier.symbol AND t.ts - INTERVAL 10 SECOND >= earlier.ts
    WHERE t.date = '$day'
)
SELECT
    symbol,
    side,
    sum(size) AS volume,
    sum(size) FILTER (side = trend) AS momentum_volume,
    sum(size) FILTER (side = -trend) AS contrarian_volume
FROM signed WHERE side IS NOT NULL GROUP BY ALL ORDER BY symbol, side;

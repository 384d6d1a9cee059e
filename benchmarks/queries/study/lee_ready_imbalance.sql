-- Order imbalance, with trades signed by the quote rule and, at the midpoint, by the tick rule.
WITH ticks AS (
    SELECT symbol, ts, price, size, price - lag(price) OVER (PARTITION BY symbol ORDER BY ts, trade_id) AS change
    FROM trades
    WHERE date = '$day'
),
signed AS (
    SELECT t.symbol, t.size, coalesce(nullif(sign(round(2 * t.price - q.bid - q.ask, 4)), 0), sign(t.change), 0) AS side
    FROM ticks t
    ASOF LEFT JOIN (FROM quotes /* keep last per date, symbol, ts */ WHERE date = '$day') q
        ON t.symbol = q.symbol AND t.ts > q.ts
)
SELECT symbol, sum(side * size) / sum(size) AS imbalance, count(*) FILTER (side = 0) AS unsigned_count
FROM signed
GROUP BY symbol
ORDER BY symbol;

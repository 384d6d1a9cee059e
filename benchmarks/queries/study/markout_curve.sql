-- Markouts of round lots at three horizons, over two days.
WITH mids AS (
    SELECT symbol, ts, (bid + ask) / 2 AS mid FROM quotes /* keep last per date, symbol, ts */
    WHERE date BETWEEN '$previous_day' AND '$last_day'
),
fills AS (FROM trades WHERE date BETWEEN '$previous_day' AND '$last_day' AND size >= 100)
SELECT
    f.date,
    CASE WHEN f.size >= 2000 THEN 'block' WHEN f.size > 100 THEN 'several lots' ELSE 'one lot' END AS size_class,
    count(*) AS trade_count,
    sum(f.size * abs(a.mid - f.price)) AS move_100ms,
    sum(f.size * abs(b.mid - f.price)) AS move_5s,
    sum(f.size * abs(c.mid - f.price)) AS move_5min
FROM fills f
ASOF JOIN mids a ON f.symbol = a.symbol AND f.ts + INTERVAL 100 MILLISECOND >= a.ts
ASOF JOIN mids b ON f.symbol = b.symbol AND f.ts + INTERVAL 5 SECOND >= b.ts
ASOF JOIN mids c ON f.symbol = c.symbol AND f.ts + INTERVAL 5 MINUTE >= c.ts
GROUP BY ALL
ORDER BY ALL;

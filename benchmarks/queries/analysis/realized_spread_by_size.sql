-- The effective spread and the share of adverse moves after 30 seconds, for odd and round lots.
WITH mids AS (SELECT symbol, ts, (bid + ask) / 2 AS mid FROM quotes /* keep last per date, symbol, ts */ WHERE date = '$day')
SELECT
    t.symbol,
    t.size < 100 AS is_odd_lot,
    count(*) AS trade_count,
    avg(2 * abs(t.price - m0.mid) / m0.mid) * 10000 AS effective_spread_bps,
    count_if(sign(round(t.price - m0.mid, 5)) * round(m1.mid - m0.mid, 5) > 0) AS adverse_count
FROM trades t
ASOF JOIN mids m0 ON t.symbol = m0.symbol AND t.ts > m0.ts
ASOF JOIN mids m1 ON t.symbol = m1.symbol AND t.ts + INTERVAL 30 SECOND >= m1.ts
WHERE t.date = '$day'
GROUP BY ALL ORDER BY symbol, is_odd_lot;

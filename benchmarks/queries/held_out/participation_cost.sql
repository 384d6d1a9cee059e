-- Hypothetical orders of three durations: the market's volume and VWAP in each, against the arrival mid price.
WITH orders AS (
    SELECT symbol, minutes, TIMESTAMPTZ '$day 10:00:00-05' + to_minutes(liquidity_rank % 240) AS start_time
    FROM symbols, (VALUES (5), (30), (120)) durations(minutes)
),
arrivals AS (
    SELECT o.*, (q.bid + q.ask) / 2 AS arrival_mid
    FROM orders o ASOF JOIN (FROM quotes /* keep last per date, symbol, ts */ WHERE date = '$day') q
        ON o.symbol = q.symbol AND o.start_time >= q.ts
)
SELECT a.symbol, a.minutes, sum(t.size) AS volume, sum(t.price * t.size) / sum(t.size) / a.arrival_mid AS vwap_ratio
FROM arrivals a
JOIN trades t ON a.symbol = t.symbol AND t.ts >= a.start_time AND t.ts < a.start_time + to_minutes(a.minutes)
WHERE t.date = '$day'
GROUP BY a.symbol, a.minutes, a.arrival_mid ORDER BY a.symbol, a.minutes;

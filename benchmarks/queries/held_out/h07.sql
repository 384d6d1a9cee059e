-- Possible wash trades: equal price and size on two venues within ten minutes.
SELECT a.symbol, count(*) AS pair_count, count(DISTINCT a.trade_id) AS trade_count, sum(a.size) AS volume
FROM trades a
JOIN trades b ON a.symbol = b.symbol AND a.date = b.date AND a.price = b.price AND a.size = b.size
WHERE a.date >= '$previous_day' AND a.size NOT IN (100, 200) AND a.trade_id <> b.trade_id
    AND b.ts BETWEEN a.ts AND a.ts + INTERVAL 10 MINUTE AND a.venue = 'XNYS' AND b.venue = 'XNAS'
GROUP BY ALL
ORDER BY ALL;

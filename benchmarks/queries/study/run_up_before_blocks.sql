-- How far the price moved in the 30 seconds before each very large trade: an ASOF look-back from few rows.
SELECT t.symbol, count(*) AS block_count, avg(abs(t.price / ((q.bid + q.ask) / 2) - 1)) * 1e4 AS run_up_bps
FROM (FROM trades WHERE date = '$day' AND size >= 50000) t
ASOF JOIN (FROM quotes /* keep last per date, symbol, ts */ WHERE date = '$day') q
    ON t.symbol = q.symbol AND t.ts - INTERVAL 30 SECOND >= q.ts
GROUP BY ALL
ORDER BY ALL;

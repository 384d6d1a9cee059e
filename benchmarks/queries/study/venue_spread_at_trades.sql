-- The quoted spread when each venue trades: the plainest ASOF join of a day.
SELECT t.venue, count(*) AS trade_count, avg(q.ask - q.bid) AS average_spread
FROM (FROM trades WHERE date = '$day') t
ASOF JOIN (FROM quotes /* keep last per date, symbol, ts */ WHERE date = '$day') q USING (symbol, ts)
GROUP BY ALL
ORDER BY ALL;

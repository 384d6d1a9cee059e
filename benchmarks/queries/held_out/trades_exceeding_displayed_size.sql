-- Hidden liquidity: trades at their venue's bid or ask that exceed the displayed size, over two days.
SELECT
    t.symbol,
    t.date,
    count(*) AS trade_count,
    count_if((t.price = q.bid AND t.size > q.bid_size) OR (t.price = q.ask AND t.size > q.ask_size)) AS exceeding_count,
    sum(t.size) FILTER (t.price > q.bid AND t.price < q.ask) AS inside_volume
FROM trades t
ASOF JOIN (FROM quotes /* keep last per date, symbol, venue, ts */ WHERE date BETWEEN '$previous_day' AND '$last_day') q
    ON t.date = q.date AND t.symbol = q.symbol AND t.venue = q.venue AND t.ts > q.ts
WHERE t.date BETWEEN '$previous_day' AND '$last_day'
GROUP BY ALL ORDER BY symbol, date;

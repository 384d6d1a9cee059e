-- Trades outside the best quotes of the three largest venues, from one ASOF join for each venue.
SELECT
    t.symbol,
    count(*) AS trade_count,
    count_if(t.price > least(n.ask, y.ask, a.ask)) AS above_ask_count,
    count_if(t.price < greatest(n.bid, y.bid, a.bid)) AS below_bid_count
FROM (FROM trades WHERE date = '$day' AND condition IS DISTINCT FROM 'F') t
ASOF LEFT JOIN (FROM quotes /* keep last per date, venue, symbol, ts */ WHERE date = '$day' AND venue = 'XNAS') n
    ON t.symbol = n.symbol AND t.ts > n.ts
ASOF LEFT JOIN (FROM quotes /* keep last per date, venue, symbol, ts */ WHERE date = '$day' AND venue = 'XNYS') y
    ON t.symbol = y.symbol AND t.ts > y.ts
ASOF LEFT JOIN (FROM quotes /* keep last per date, venue, symbol, ts */ WHERE date = '$day' AND venue = 'ARCX') a
    ON t.symbol = a.symbol AND t.ts > a.ts
GROUP BY t.symbol ORDER BY t.symbol;

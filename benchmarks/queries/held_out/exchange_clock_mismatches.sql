-- How often a trade's prevailing quote differs between the feed's clock and the venues' clocks.
SELECT t.symbol, count(*) AS trade_count, count_if(f.bid <> v.bid OR f.ask <> v.ask) AS mismatch_count
FROM (FROM trades WHERE date = '$day') t
ASOF JOIN (FROM quotes /* keep last per date, symbol, ts */ WHERE date = '$day') f ON t.symbol = f.symbol AND t.ts > f.ts
ASOF JOIN (FROM quotes /* keep last per date, symbol, venue_ts */ WHERE date = '$day') v
    ON t.symbol = v.symbol AND t.venue_ts > v.venue_ts
GROUP BY t.symbol ORDER BY t.symbol;

-- Whole rows of the round lots that set each symbol's high.
SELECT symbol, trade_id, ts, venue_ts, venue, price, size, condition
FROM trades
WHERE date = '$day' AND size >= 100
QUALIFY price = max(price) OVER (PARTITION BY symbol)
ORDER BY symbol, trade_id;

-- A look-up: a symbol's first 50 trades of a day, with the running VWAP.
SELECT symbol, ts, trade_id, venue, price, size, sum(price * size) OVER w / sum(size) OVER w AS running_vwap
FROM trades
WHERE date = '$day' AND symbol = '$symbol'
WINDOW w AS (ORDER BY ts, trade_id)
ORDER BY ts, trade_id
LIMIT 50;

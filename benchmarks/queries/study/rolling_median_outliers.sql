-- A tick filter: an active symbol's trades that are furthest from the median of the previous 2,000.
SELECT trade_id, ts, price, abs(price::DOUBLE - median(price::DOUBLE) OVER recent) AS deviation
FROM trades
WHERE date = '$day' AND symbol = '$active_symbol'
WINDOW recent AS (ORDER BY ts, trade_id ROWS 2000 PRECEDING)
ORDER BY round(deviation, 6) DESC, trade_id
LIMIT 50;

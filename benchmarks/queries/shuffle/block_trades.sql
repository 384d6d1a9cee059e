-- All block trades by value: a global sort with a large result.
SELECT price * size AS notional, trade_id, ts, symbol, price, size
FROM trades
WHERE date BETWEEN DATE '$first_day' AND DATE '$last_day' AND size >= 10000
ORDER BY notional DESC, trade_id;

-- A look-up: the last 20 quotes before an active symbol's largest trade of a day.
WITH largest AS (
    FROM trades WHERE date = '$day' AND symbol = '$active_symbol' ORDER BY size DESC, ts, trade_id LIMIT 1
)
SELECT q.symbol, q.ts, q.venue, q.bid, q.ask, t.price, t.size
FROM quotes q JOIN largest t ON q.symbol = t.symbol AND q.date = t.date AND q.ts < t.ts
ORDER BY q.ts DESC, q.venue, q.bid, q.ask
LIMIT 20;

-- Trades at a price that their venue never bid that day: an anti-join against all quotes.
SELECT t.venue, count(*) AS trade_count, sum(t.size) AS volume
FROM trades t
WHERE t.date = '$day' AND NOT EXISTS (
    SELECT 1 FROM quotes q WHERE q.date = '$day' AND q.symbol = t.symbol AND q.venue = t.venue AND q.bid = t.price
)
GROUP BY ALL
ORDER BY ALL;

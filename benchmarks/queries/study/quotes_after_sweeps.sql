-- Quote updates up to a millisecond after each large intermarket sweep, in the same second: a join of two large inputs.
SELECT t.venue, q.venue AS quoting_venue, count(*) AS update_count, sum(q.bid_size + q.ask_size) AS displayed_shares
FROM trades t
JOIN quotes q
    ON q.symbol = t.symbol
    AND date_trunc('second', q.ts) = date_trunc('second', t.ts)
    AND q.ts > t.ts AND q.ts <= t.ts + INTERVAL 1 MILLISECOND
WHERE t.date = '$day' AND q.date = '$day' AND t.condition = 'F' AND t.size >= 1000
GROUP BY ALL
ORDER BY ALL;

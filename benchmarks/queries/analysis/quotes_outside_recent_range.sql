-- Each venue's bids above the high, and asks below the low, of the symbol's latest completed one-minute bar of trades.
WITH bars AS (
    SELECT symbol, date_trunc('minute', ts) + INTERVAL 1 MINUTE AS end_time, max(price) AS high, min(price) AS low
    FROM trades WHERE date = '$day' GROUP BY ALL
)
SELECT
    q.symbol,
    q.venue,
    count(*) AS quote_count,
    count_if(q.bid > b.high) AS above_count,
    count_if(q.ask < b.low) AS below_count,
    max(q.bid / b.high) AS highest_ratio
FROM quotes q ASOF JOIN bars b ON q.symbol = b.symbol AND q.ts >= b.end_time
WHERE q.date = '$day'
GROUP BY ALL ORDER BY symbol, venue;

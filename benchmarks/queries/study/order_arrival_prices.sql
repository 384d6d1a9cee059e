-- Three orders against deduplicated quotes. Only the join names their symbol.
WITH orders AS (
    SELECT symbol, order_id, ts
    FROM symbols, (
        VALUES
            (1, TIMESTAMPTZ '$day 10:15:00-05:00'),
            (2, TIMESTAMPTZ '$day 12:40:30-05:00'),
            (3, TIMESTAMPTZ '$day 15:55:00-05:00')
    ) times(order_id, ts)
    WHERE liquidity_rank = 40
),
best_quotes AS (SELECT symbol, ts, max(bid) AS bid, min(ask) AS ask FROM quotes WHERE date = '$day' GROUP BY ALL)
SELECT o.order_id, o.symbol, q.bid, q.ask
FROM orders o ASOF JOIN best_quotes q ON o.symbol = q.symbol AND o.ts >= q.ts
ORDER BY o.order_id;

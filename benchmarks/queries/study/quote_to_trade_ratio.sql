-- The symbol-minutes with the most quotes per trade: a join of two aggregates.
WITH quote_minutes AS (
    SELECT symbol, date_trunc('minute', ts) AS minute, count(*) AS quote_count
    FROM quotes WHERE date = '$day' GROUP BY ALL
),
trade_minutes AS (
    SELECT symbol, date_trunc('minute', ts) AS minute, count(*) AS trade_count
    FROM trades WHERE date = '$day' GROUP BY ALL
)
SELECT symbol, minute, quote_count, trade_count, quote_count / trade_count AS ratio
FROM quote_minutes JOIN trade_minutes USING (symbol, minute)
WHERE trade_count >= 2
ORDER BY ratio DESC, symbol, minute
LIMIT 100;

-- The deepest drawdowns of the bid from its running high, over two days.
SELECT symbol, max(1 - bid / peak) AS drawdown
FROM (
    SELECT symbol, bid, max(bid) OVER (PARTITION BY symbol ORDER BY ts) AS peak
    FROM quotes
    WHERE date IN ('$previous_day', '$last_day') AND venue IN ('XNYS', 'ARCX')
)
GROUP BY symbol
ORDER BY round(drawdown, 9) DESC, symbol
LIMIT 40;

-- The last quote of every symbol.
SELECT symbol, ts, venue, bid, ask
FROM quotes
WHERE date = '$day'
QUALIFY row_number() OVER (PARTITION BY symbol ORDER BY ts DESC, venue, bid, ask) = 1
ORDER BY symbol;

-- A look-up: each venue's prevailing quote of an active symbol at noon, and its age.
SELECT symbol, venue, bid, ask, date_diff('microsecond', ts, TIMESTAMPTZ '$day 12:00:00-05') AS age_us
FROM quotes
WHERE date = '$day' AND symbol = '$active_symbol' AND ts <= TIMESTAMPTZ '$day 12:00:00-05'
QUALIFY row_number() OVER (PARTITION BY symbol, venue ORDER BY ts DESC, bid DESC, ask) = 1
ORDER BY symbol, venue;

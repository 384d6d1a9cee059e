-- An active symbol's last quotes before 11:00, without a lower bound on the time.
SELECT ts, venue, bid, ask
FROM quotes
WHERE symbol = '$active_symbol' AND ts < TIMESTAMPTZ '$last_day 11:00:00-05:00'
ORDER BY ts DESC, venue, bid, ask
LIMIT 5;

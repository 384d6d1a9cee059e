-- How often one venue's last bid of a second exceeds another's last ask, by sector.
WITH venue_seconds AS (
    SELECT
        symbol,
        venue,
        date_trunc('second', ts) AS second,
        last(bid ORDER BY ts, bid) AS bid,
        last(ask ORDER BY ts, ask) AS ask
    FROM quotes
    WHERE date = '$day' AND condition = 'R' AND ts >= TIMESTAMPTZ '$day 15:00:00-05:00'
    GROUP BY ALL
),
best AS (SELECT symbol, second, max(bid) AS bid, min(ask) AS ask FROM venue_seconds GROUP BY ALL)
SELECT s.sector, count(*) AS second_count, count_if(bid = ask) AS locked_count, count_if(bid > ask) AS crossed_count
FROM best JOIN symbols s USING (symbol)
GROUP BY ALL
ORDER BY ALL;

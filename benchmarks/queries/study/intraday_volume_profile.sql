-- Each quarter of an hour's share of the volume in New York time, for stocks and for ETFs.
SELECT
    s.is_etf,
    strftime(time_bucket(INTERVAL 15 MINUTE, t.ts) AT TIME ZONE 'America/New_York', '%H:%M') AS local_time,
    sum(t.size) AS volume,
    sum(t.size) / sum(sum(t.size)) OVER (PARTITION BY s.is_etf) AS share
FROM trades t JOIN symbols s USING (symbol)
WHERE t.ts >= TIMESTAMPTZ '$first_day 00:00:00-05:00'
GROUP BY s.is_etf, local_time
ORDER BY ALL;

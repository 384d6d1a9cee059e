-- Reconciliation: five-minute periods in which a listing had only quotes or only trades.
WITH quoted AS (SELECT DISTINCT date, symbol, venue, time_bucket(INTERVAL 5 MINUTE, ts) AS period FROM quotes),
traded AS (SELECT DISTINCT date, symbol, venue, time_bucket(INTERVAL 5 MINUTE, ts) AS period FROM trades)
SELECT
    date,
    venue,
    count(*) FILTER (t.symbol IS NULL) AS only_quoted_count,
    count(*) FILTER (q.symbol IS NULL) AS only_traded_count
FROM quoted q FULL JOIN traded t USING (date, symbol, venue, period)
GROUP BY ALL
ORDER BY ALL;

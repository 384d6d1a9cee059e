-- Advancing and declining stocks in every quarter of an hour, by sector.
WITH bars AS (
    SELECT symbol, time_bucket(INTERVAL 15 MINUTE, ts) AS bar,
        first(bid + ask ORDER BY ts, bid, ask) AS open, last(bid + ask ORDER BY ts, bid, ask) AS close
    FROM quotes WHERE date = '$day' GROUP BY ALL
)
SELECT sector, bar, count_if(close > open) AS advancing_count, count_if(close < open) AS declining_count
FROM bars JOIN symbols USING (symbol)
WHERE NOT is_etf
GROUP BY ALL ORDER BY sector, bar;

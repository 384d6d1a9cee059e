-- The bid's share of the displayed size, and how often one side is three times the other, by hour in New York over all days.
SELECT
    symbol,
    hour(ts AT TIME ZONE 'America/New_York') AS local_hour,
    count(*) AS quote_count,
    avg(bid_size / (bid_size + ask_size)) AS bid_share,
    count_if(bid_size >= 3 * ask_size) AS bid_heavy_count,
    count_if(ask_size >= 3 * bid_size) AS ask_heavy_count
FROM quotes WHERE bid_size > 0 AND ask_size > 0
GROUP BY ALL ORDER BY symbol, local_hour;

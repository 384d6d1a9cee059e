-- Quotes whose displayed size is below a quarter of the mean of the symbol's previous 200 quotes.
WITH depths AS (
    SELECT
        symbol,
        ts,
        bid_size + ask_size AS depth,
        sum(bid_size + ask_size) OVER w AS trailing_depth,
        count(*) OVER w AS trailing_count
    FROM quotes WHERE date = '$day'
    WINDOW w AS (PARTITION BY symbol ORDER BY ts, bid_size, ask_size ROWS BETWEEN 200 PRECEDING AND 1 PRECEDING)
)
SELECT symbol, count(*) AS drought_count, min(ts) AS first_time, min(depth * trailing_count / trailing_depth) AS lowest_ratio
FROM depths WHERE trailing_count >= 20 AND 4 * depth * trailing_count < trailing_depth
GROUP BY symbol ORDER BY symbol;

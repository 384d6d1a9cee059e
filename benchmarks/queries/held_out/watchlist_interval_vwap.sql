-- The VWAP of a watchlist from 10:00 to 11:30 in New York, against that of the whole day.
SELECT
    symbol,
    sum(price * size) FILTER (is_in_interval) / sum(size) FILTER (is_in_interval) AS interval_vwap,
    sum(price * size) / sum(size) AS day_vwap,
    sum(size) FILTER (is_in_interval) / sum(size) AS volume_share
FROM (
    SELECT *, (ts AT TIME ZONE 'America/New_York')::TIME BETWEEN TIME '10:00' AND TIME '11:30' AS is_in_interval
    FROM trades
    WHERE date = '$day' AND symbol IN ($watchlist) AND coalesce(condition, '') NOT IN ('W', 'Z')
)
GROUP BY symbol
ORDER BY symbol;

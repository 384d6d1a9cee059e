-- How many price levels and seconds of each day had a quote.
SELECT
    symbol,
    date,
    count(DISTINCT bid) AS bid_level_count,
    count(DISTINCT ask) AS ask_level_count,
    count(DISTINCT date_trunc('second', ts)) AS active_second_count
FROM quotes GROUP BY ALL ORDER BY symbol, date;

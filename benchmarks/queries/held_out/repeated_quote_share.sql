-- Data quality: the share of quotes that repeat the prices and sizes of their venue's previous quote, or only its prices.
WITH compared AS (
    SELECT
        symbol,
        venue,
        (bid, ask) = (lag(bid) OVER w, lag(ask) OVER w) AS has_same_prices,
        bid_size = lag(bid_size) OVER w AND ask_size = lag(ask_size) OVER w AS has_same_sizes
    FROM quotes WHERE date = '$last_day'
    WINDOW w AS (PARTITION BY symbol, venue ORDER BY venue_ts, bid, ask, bid_size, ask_size)
)
SELECT symbol, venue, count(*) AS quote_count, count(*) FILTER (has_same_prices) AS size_update_count,
    count(*) FILTER (has_same_prices AND has_same_sizes) AS repeated_count
FROM compared GROUP BY ALL ORDER BY symbol, venue;

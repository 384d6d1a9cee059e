-- A daily report with subtotals, distinct counts and a share of sub-penny prices.
SELECT
    t.date,
    s.listing_venue,
    t.venue,
    count(*) AS trade_count,
    count(DISTINCT t.symbol) AS symbol_count,
    count(DISTINCT (t.symbol, t.price)) AS price_level_count,
    count_if(round(t.price * 10000)::BIGINT % 100 <> 0) AS sub_penny_count
FROM trades t JOIN symbols s USING (symbol)
GROUP BY t.date, ROLLUP (s.listing_venue, t.venue)
ORDER BY ALL;

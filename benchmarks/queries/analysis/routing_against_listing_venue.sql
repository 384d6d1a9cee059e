-- Best execution: trades at an away venue's bid or ask while the listing venue showed a better price for their size.
WITH books AS (FROM quotes /* keep last per date, symbol, venue, ts */ WHERE date = '$day'),
routed AS (
    SELECT t.*, s.listing_venue FROM trades t JOIN symbols s USING (symbol) WHERE t.date = '$day' AND t.venue <> s.listing_venue
),
compared AS (
    SELECT
        t.symbol,
        t.size,
        CASE
            WHEN t.price = away.ask AND listing.ask_size >= t.size THEN t.price - listing.ask
            WHEN t.price = away.bid AND listing.bid_size >= t.size THEN listing.bid - t.price
        END AS excess_cost
    FROM routed t
    ASOF JOIN books away ON t.symbol = away.symbol AND t.venue = away.venue AND t.ts > away.ts
    ASOF JOIN books listing ON t.symbol = listing.symbol AND t.listing_venue = listing.venue AND t.ts > listing.ts
)
SELECT
    symbol,
    count(excess_cost) AS comparable_count,
    count(*) FILTER (excess_cost > 0) AS worse_count,
    sum(excess_cost * size) FILTER (excess_cost > 0) AS excess_dollars
FROM compared GROUP BY symbol ORDER BY symbol;

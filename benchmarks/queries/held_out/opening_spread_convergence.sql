-- When the listing venue's spread first stays at or below its daily median for five consecutive quotes.
WITH spreads AS (
    SELECT symbol, ts, round((ask - bid) * 10000)::BIGINT AS spread_units
    FROM quotes q JOIN symbols s USING (symbol)
    WHERE date = '$day' AND q.venue = s.listing_venue AND ask > bid
),
medians AS (SELECT symbol, median(spread_units) AS median_units FROM spreads GROUP BY symbol),
recent AS (
    SELECT symbol, ts, row_number() OVER w AS quote_number, max(spread_units) OVER (w ROWS 4 PRECEDING) AS widest_units
    FROM spreads
    WINDOW w AS (PARTITION BY symbol ORDER BY ts, spread_units)
)
SELECT symbol, median_units / 10000 AS median_spread, min(ts) AS convergence_time, min(quote_number) AS quote_count
FROM recent JOIN medians USING (symbol)
WHERE quote_number >= 5 AND widest_units <= median_units
GROUP BY symbol, median_units ORDER BY symbol;

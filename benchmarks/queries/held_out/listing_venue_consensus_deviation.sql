-- The distance of the listing venue's mean mid price from the other venues', in five-second periods of two days.
WITH venue_periods AS (
    SELECT
        symbol,
        venue,
        epoch_ns(ts) // 5000000000 AS period,
        sum(round((bid + ask) * 10000)::BIGINT) / (2 * count(*)) AS mid
    FROM quotes WHERE date BETWEEN '$previous_day' AND '$last_day' AND bid > 0 AND ask > bid
    GROUP BY ALL
),
periods AS (
    SELECT
        v.symbol,
        v.period,
        max(v.mid) FILTER (v.venue = s.listing_venue) AS listing_mid,
        median(v.mid) FILTER (v.venue <> s.listing_venue) AS consensus_mid,
        min(v.mid) FILTER (v.venue <> s.listing_venue) AS lowest_mid,
        max(v.mid) FILTER (v.venue <> s.listing_venue) AS highest_mid
    FROM venue_periods v JOIN symbols s USING (symbol)
    GROUP BY v.symbol, v.period HAVING count(*) >= 3
)
SELECT
    symbol,
    count(*) AS period_count,
    count(*) FILTER (listing_mid < lowest_mid OR listing_mid > highest_mid) AS outside_count,
    avg(abs(listing_mid - consensus_mid) / consensus_mid) * 10000 AS mean_deviation_bps,
    max((highest_mid - lowest_mid) / consensus_mid) * 10000 AS widest_dispersion_bps
FROM periods WHERE listing_mid IS NOT NULL GROUP BY symbol ORDER BY symbol;

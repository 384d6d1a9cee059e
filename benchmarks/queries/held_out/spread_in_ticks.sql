-- The share of quotes whose spread is one tick, two ticks or more, by part of the session.
SELECT
    symbol,
    CASE
        WHEN ts < TIMESTAMPTZ '$day 10:00:00-05' THEN 'open'
        WHEN ts >= TIMESTAMPTZ '$day 15:30:00-05' THEN 'close'
        ELSE 'midday'
    END AS period,
    avg((round((ask - bid) * 100) <= 1)::INTEGER) AS one_tick_share,
    avg((round((ask - bid) * 100) = 2)::INTEGER) AS two_tick_share,
    avg((ask - bid) / ((ask + bid) / 2)) * 10000 AS spread_bps
FROM quotes WHERE date = '$day' AND ask > bid
GROUP BY ALL ORDER BY symbol, period;

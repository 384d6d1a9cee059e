-- When quotes arrive later than their symbol's own 99.9th percentile.
WITH delays AS (
    SELECT symbol, venue, ts, (epoch_ns(ts) - epoch_ns(venue_ts)) // 1000 AS delay_us FROM quotes WHERE date = '$day'
),
limits AS (SELECT symbol, quantile_disc(delay_us, 0.999) AS limit_us FROM delays GROUP BY symbol)
SELECT venue, time_bucket(INTERVAL 30 MINUTE, ts) AS period, count(*) AS late_count, sum(delay_us) AS total_delay_us
FROM delays JOIN limits USING (symbol)
WHERE delay_us > limit_us
GROUP BY ALL
ORDER BY ALL;

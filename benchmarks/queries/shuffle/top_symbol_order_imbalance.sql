-- Imbalance of the last 100 quotes of the most active symbol: a sliding window on a single hot key.
SELECT date, count(*) AS quote_count, min(imbalance) AS min_imbalance, max(imbalance) AS max_imbalance
FROM (
    SELECT
        date,
        sum(bid_size - ask_size) OVER (
            PARTITION BY symbol ORDER BY ts, bid_size, ask_size ROWS BETWEEN 99 PRECEDING AND CURRENT ROW
        ) AS imbalance
    FROM quotes
    WHERE symbol = '$top_symbol' AND date BETWEEN DATE '$first_day' AND DATE '$last_day'
)
GROUP BY date
ORDER BY date;

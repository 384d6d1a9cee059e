-- The price of buying at the prevailing ask every three minutes from 10:00 to 15:00, against that period's VWAP.
WITH slices AS (
    SELECT symbol, TIMESTAMPTZ '$day 10:00:00-05' + to_minutes(3 * slice_index) AS slice_time
    FROM symbols, range(100) indexes(slice_index)
),
fills AS (
    SELECT s.symbol, count(*) AS slice_count, avg(q.ask) AS fill_price, min(q.ask_size) AS smallest_ask_size
    FROM slices s
    ASOF JOIN (FROM quotes /* keep last per date, symbol, ts */ WHERE date = '$day') q
        ON s.symbol = q.symbol AND s.slice_time >= q.ts
    GROUP BY s.symbol
),
market AS (
    SELECT symbol, sum(price * size) / sum(size) AS vwap
    FROM trades
    WHERE date = '$day' AND ts >= TIMESTAMPTZ '$day 10:00:00-05' AND ts < TIMESTAMPTZ '$day 15:00:00-05'
    GROUP BY symbol
)
SELECT symbol, slice_count, smallest_ask_size, fill_price / vwap AS price_ratio
FROM fills LEFT JOIN market USING (symbol) ORDER BY symbol;

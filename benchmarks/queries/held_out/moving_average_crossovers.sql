-- Crossings of the 5-bar and 20-bar moving averages of one-minute closes, over all days.
WITH bars AS (
    SELECT symbol, date_trunc('minute', ts) AS minute, round(arg_max(price, (ts, trade_id)) * 10000)::BIGINT AS close
    FROM trades GROUP BY ALL
),
signals AS (
    SELECT symbol, minute, 4 * sum(close) OVER (w ROWS 4 PRECEDING) > sum(close) OVER (w ROWS 19 PRECEDING) AS is_long
    FROM bars
    WINDOW w AS (PARTITION BY symbol ORDER BY minute)
    QUALIFY row_number() OVER w >= 20
),
crossings AS (FROM signals QUALIFY is_long <> lag(is_long) OVER (PARTITION BY symbol ORDER BY minute))
SELECT symbol, count(*) AS crossing_count, max(minute) AS last_crossing FROM crossings GROUP BY symbol ORDER BY symbol;

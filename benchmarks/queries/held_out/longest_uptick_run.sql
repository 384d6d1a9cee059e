-- Runs of consecutive price changes in one direction: gaps and islands.
WITH ticks AS (
    SELECT symbol, ts, trade_id, sign(price - lag(price) OVER (PARTITION BY symbol ORDER BY ts, trade_id)) AS direction
    FROM trades WHERE date = '$day'
),
numbered AS (
    SELECT
        symbol,
        direction,
        row_number() OVER (PARTITION BY symbol ORDER BY ts, trade_id)
            - row_number() OVER (PARTITION BY symbol, direction ORDER BY ts, trade_id) AS run_id
    FROM ticks WHERE direction <> 0
),
runs AS (SELECT symbol, direction, run_id, count(*) AS length FROM numbered GROUP BY ALL)
SELECT symbol, max(length) FILTER (direction > 0) AS longest_up, max(length) FILTER (direction < 0) AS longest_down, avg(length) AS mean
FROM runs GROUP BY symbol ORDER BY symbol;

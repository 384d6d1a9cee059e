-- Price impact: each symbol's ten-second change of the mid price, regressed on the order flow imbalance on Nasdaq.
WITH events AS (
    SELECT
        symbol,
        ts,
        (bid + ask - lag(bid + ask) OVER w) / 2 AS mid_change,
        if(bid >= lag(bid) OVER w, bid_size, 0) - if(bid <= lag(bid) OVER w, lag(bid_size) OVER w, 0)
            - if(ask <= lag(ask) OVER w, ask_size, 0) + if(ask >= lag(ask) OVER w, lag(ask_size) OVER w, 0) AS flow
    FROM quotes
    WHERE date = '$day' AND venue = 'XNAS'
    WINDOW w AS (PARTITION BY symbol ORDER BY ts, bid, ask, bid_size, ask_size)
),
periods AS (
    SELECT symbol, time_bucket(INTERVAL 10 SECOND, ts) AS period, sum(mid_change) AS mid_change, sum(flow) AS flow
    FROM events
    GROUP BY ALL
)
SELECT symbol, count(*) AS period_count, regr_slope(mid_change, flow) AS impact
FROM periods
GROUP BY symbol
HAVING period_count >= 30
ORDER BY symbol;

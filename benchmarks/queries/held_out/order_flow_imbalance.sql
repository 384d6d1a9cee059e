-- Cont, Kukanov and Stoikov's order flow imbalance of each venue's quotes, summed by minute.
WITH events AS (
    SELECT
        symbol,
        ts,
        (bid >= lag(bid) OVER w)::INTEGER * bid_size - (bid <= lag(bid) OVER w)::INTEGER * lag(bid_size) OVER w
            - (ask <= lag(ask) OVER w)::INTEGER * ask_size + (ask >= lag(ask) OVER w)::INTEGER * lag(ask_size) OVER w AS flow
    FROM quotes WHERE date = '$day'
    WINDOW w AS (PARTITION BY symbol, venue ORDER BY ts, bid, ask, bid_size, ask_size)
),
minutes AS (SELECT symbol, date_trunc('minute', ts) AS minute, sum(flow) AS imbalance FROM events GROUP BY ALL)
SELECT symbol, sum(imbalance) AS total_imbalance, max(abs(imbalance)) AS peak_imbalance, stddev(imbalance) AS deviation
FROM minutes GROUP BY symbol ORDER BY symbol;

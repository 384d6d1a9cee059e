-- Whether the size imbalance of a Nasdaq quote predicts the direction of the mid price ten quotes later.
WITH samples AS (
    SELECT
        symbol,
        least(4, 5 * bid_size::BIGINT // (bid_size + ask_size)) AS imbalance_bucket,
        round(lead(bid + ask, 10) OVER (PARTITION BY symbol ORDER BY ts, bid, ask, bid_size, ask_size) - (bid + ask), 4) AS move
    FROM quotes WHERE date = '$day' AND venue = 'XNAS' AND bid_size + ask_size > 0
)
SELECT symbol, imbalance_bucket, count(*) AS sample_count, count_if(move > 0) / count(*) AS up_share
FROM samples WHERE move <> 0 GROUP BY ALL ORDER BY symbol, imbalance_bucket;

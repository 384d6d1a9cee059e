-- Block trades whose impact periods overlap, in any symbols: a join of intervals without an equality.
WITH blocks AS (
    SELECT trade_id, venue, epoch_ns(ts) AS start_ns, epoch_ns(ts) + size * 10000::BIGINT AS end_ns
    FROM trades
    WHERE date = '$day' AND size >= 30000
)
SELECT a.venue, b.venue AS other_venue, count(*) AS overlap_count
FROM blocks a JOIN blocks b ON a.start_ns < b.end_ns AND b.start_ns < a.end_ns
GROUP BY ALL
ORDER BY ALL;

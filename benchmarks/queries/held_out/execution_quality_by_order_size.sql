-- As in a Rule 605 report: the effective over the quoted spread, by size category.
WITH executions AS (
    SELECT
        t.symbol,
        t.size,
        round(abs(2 * t.price - q.bid - q.ask) * 10000) / round((q.ask - q.bid) * 10000) AS spread_ratio
    FROM trades t
    ASOF JOIN (FROM quotes /* keep last per date, symbol, ts */ WHERE date = '$day') q ON t.symbol = q.symbol AND t.ts > q.ts
    WHERE t.date = '$day' AND t.size >= 100 AND q.ask > q.bid
)
SELECT
    symbol,
    CASE WHEN size < 500 THEN '100-499' WHEN size < 2000 THEN '500-1999' ELSE '2000+' END AS size_category,
    sum(size) AS volume,
    sum(spread_ratio * size) / sum(size) AS weighted_ratio,
    median(spread_ratio) AS median_ratio,
    quantile_cont(spread_ratio, 0.9) AS p90_ratio
FROM executions GROUP BY ALL ORDER BY symbol, size_category;

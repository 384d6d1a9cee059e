-- The largest fall of the bid from its high of the preceding second: a search for mini flash crashes.
SELECT symbol, max(recent_high / bid) AS largest_ratio, count_if(recent_high > bid * 1.001) AS drop_count
FROM (
    SELECT
        symbol,
        bid,
        max(bid) OVER (PARTITION BY symbol ORDER BY ts RANGE BETWEEN INTERVAL 1 SECOND PRECEDING AND CURRENT ROW) AS recent_high
    FROM quotes WHERE date = '$day' AND condition = 'R'
)
GROUP BY symbol ORDER BY symbol;

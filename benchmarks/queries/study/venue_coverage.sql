-- Three exact distinct counts in one aggregate.
SELECT
    venue,
    count(DISTINCT symbol) AS symbol_count,
    count(DISTINCT bid) AS price_level_count,
    count(DISTINCT date_trunc('second', ts)) AS active_second_count
FROM quotes
WHERE date = '$day'
GROUP BY venue
ORDER BY venue;

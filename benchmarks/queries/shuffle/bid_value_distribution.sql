-- Every 10,000th quote by displayed value: a global sort of all quotes.
SELECT position, bid_value
FROM (
    SELECT row_number() OVER (ORDER BY bid * bid_size) AS position, bid * bid_size AS bid_value
    FROM quotes
    WHERE date = DATE '$day'
)
WHERE position % 10000 = 1
ORDER BY position;

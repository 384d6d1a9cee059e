-- Traded shares by sector and day, with a column for each of the largest venues.
SELECT *
FROM (SELECT s.sector, t.date, t.venue, t.size FROM trades t JOIN symbols s USING (symbol))
PIVOT (sum(size) FOR venue IN ('XNAS', 'XNYS', 'ARCX', 'EDGX', 'BATS'))
ORDER BY sector, date;

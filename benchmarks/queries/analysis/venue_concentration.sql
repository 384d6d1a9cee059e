-- The Herfindahl index of each symbol's volume over the venues, and its leading venue, for each day.
WITH shares AS (
    SELECT symbol, date, venue, sum(size) / sum(sum(size)) OVER (PARTITION BY symbol, date) AS share
    FROM trades GROUP BY symbol, date, venue
)
SELECT symbol, date, sum(share * share) AS herfindahl_index, first(venue ORDER BY share DESC, venue) AS leading_venue
FROM shares GROUP BY ALL ORDER BY symbol, date;

-- Checks for duplicated messages: an exact distinct count of a text ID that no file order helps with.
SELECT count(*) AS quote_count, count(DISTINCT concat(symbol, '.', venue, '.', epoch_ns(venue_ts))) AS message_count
FROM quotes
WHERE date = DATE '$day';

-- Whether IEX's bids follow Nasdaq's: an ASOF join of quotes with quotes.
SELECT
    sign(follower.bid - leader.bid)::INT AS direction,
    least((epoch_ns(follower.ts) - epoch_ns(leader.ts)) // 10000000, 50) AS age_10ms,
    count(*) AS quote_count
FROM (FROM quotes WHERE date = '$day' AND venue = 'IEXG') follower
ASOF JOIN (FROM quotes /* keep last per date, venue, symbol, ts */ WHERE date = '$day' AND venue = 'XNAS') leader
    ON follower.symbol = leader.symbol AND follower.ts > leader.ts
GROUP BY ALL
ORDER BY ALL;

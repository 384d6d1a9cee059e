-- Daily turnover of stocks by quintile of market capitalization.
WITH daily AS (
    SELECT
        symbol,
        date,
        sum(size) / any_value(shares_outstanding) AS turnover,
        last(price ORDER BY ts, trade_id)::DOUBLE * any_value(shares_outstanding) AS capitalization
    FROM trades JOIN symbols USING (symbol)
    WHERE NOT is_etf
    GROUP BY symbol, date
)
SELECT date, quintile, count(*) AS symbol_count, median(turnover) AS median_turnover
FROM (SELECT *, ntile(5) OVER (PARTITION BY date ORDER BY capitalization, symbol) AS quintile FROM daily)
GROUP BY ALL ORDER BY date, quintile;

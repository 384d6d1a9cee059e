BEGIN;
CREATE TABLE IF NOT EXISTS trades (date DATE, ts TIMESTAMP_NS, symbol VARCHAR, trade_id BIGINT, price DECIMAL(18, 4), size INTEGER);
CREATE MATERIALIZED VIEW IF NOT EXISTS bars PARTITION BY date AS
SELECT date, symbol, last(price ORDER BY ts, trade_id) AS close, sum(size) AS volume FROM trades GROUP BY ALL;

DELETE FROM trades WHERE date = $day;
INSERT INTO trades
SELECT $day::DATE, * FROM read_csv($trades, delim = '|', trailer = 'END|',
    columns = {'ts': 'TIMESTAMP_NS', 'symbol': 'VARCHAR', 'trade_id': 'BIGINT', 'price': 'DECIMAL(18, 4)', 'size': 'INTEGER'});
DELETE FROM trades USING read_csv($cancellations, columns = {'trade_id': 'BIGINT'}) c
WHERE trades.date = $day AND trades.trade_id = c.trade_id;
COMMIT;

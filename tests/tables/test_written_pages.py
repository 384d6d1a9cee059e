"""Other readers get the values of the pages that coldq encodes itself."""

import io

import duckdb
import pytest
from pyarrow import parquet

from tests.support.optimized_tables import Table

COLUMNS = """
    i AS id, i * 7919 % 1000003 * -9000000000000 AS wide, (i % 5)::INTEGER AS small, i::INTEGER AS distinct_integer,
    if(i % 3 = 0 OR i < 45000, NULL, i // 1000) AS sparse, NULL::BIGINT AS no_integer, NULL::VARCHAR AS no_text,
    TIMESTAMP '2026-01-05' + to_microseconds(i * i) AS ts, if(i % 2 = 0, NULL, TIMESTAMP '1900-01-01') AS old_ts,
    NULL::TIMESTAMP AS no_ts, DATE '2026-01-05' + (i // 100000)::INTEGER AS day,
    (i % 999 - 500)::DECIMAL(9, 2) AS cents,
    (i * 1000003)::DECIMAL(18, 4) AS price, ['', 'é', 'A', 'twelve bytes'][i % 5 + 1] AS symbol, i::VARCHAR AS code,
    if(i = 250000, 'more than twelve bytes', 'short') AS note, [i, NULL] AS list
"""


@pytest.mark.parametrize("row_count", [1, 20_001, 400_000])
def test_pyarrow_duckdb_and_coldq_read_a_written_file(cloud, tmp_path, row_count):
    table, query = Table(cloud), f"SELECT {COLUMNS} FROM range({row_count}) AS t(i)"
    table.run_sql(f"COPY ({query}) TO '{table.url}/a.parquet'")
    body = table.client.get_object(Bucket=cloud.bucket, Key=f"{table.prefix}/a.parquet")["Body"].read()
    (path := tmp_path / "a.parquet").write_bytes(body)
    connection = duckdb.connect(config={"threads": 2})
    connection.register("pyarrow_rows", parquet.read_table(io.BytesIO(body)))
    for source in [f"'{path}'", "pyarrow_rows"]:
        assert connection.sql(f"({query}) EXCEPT ALL FROM {source}").fetchall() == [], source
        assert connection.sql(f"SELECT count(*) FROM {source}").fetchall() == [(row_count,)], source
    assert table.run_sql(f"({query}) EXCEPT ALL FROM '{table.url}/a.parquet'") == []
    for condition in ["symbol = 'é'", "code = '39999'", "sparse IS NULL", "cents < -499", "wide = 0", "note < 'n'"]:
        expected = connection.sql(f"SELECT count(*) FROM ({query}) WHERE {condition}").fetchall()[0][0]
        assert table.run_sql(f"SELECT count(*) FROM '{table.url}/a.parquet' WHERE {condition}") == [str(expected)]

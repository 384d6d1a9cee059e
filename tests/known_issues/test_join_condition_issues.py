"""Known issues: a band aggregate's bounds in rows without a match, and an ASOF join's `<>` on few values."""

import pyarrow as pa
import pytest

from harness.process import CommandError
from tests.support.parquet_files import add_files

BAND_SQL = """SELECT count(*) FROM (SELECT i % 5 AS k, i AS price FROM range(3000) r(i)) trades
    JOIN t ON trades.k = t.k AND price BETWEEN low::BIGINT AND low::BIGINT + 10"""


@pytest.mark.xfail(strict=True, raises=CommandError, reason="a band aggregate evaluates the bounds of all rows")
def test_bound_of_a_band_aggregate_is_not_cast_in_a_row_whose_key_has_no_match(cloud, tmp_path):
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"k": [0, -1, 1], "low": ["0", "n/a", "100"]}})
    try:
        assert cloud.run_query(BAND_SQL, worker_count=1).table[0][0].as_py() == 5
    except CommandError as error:
        assert "'n/a'" in str(error)
        raise


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="statistics give no upper bound of the distinct count")
def test_other_float_of_two_values_is_found_without_a_search_of_its_changes(cloud, tmp_path):
    """The search sorts the right input for `lag`, whose column is `previous`. Trying both values is cheaper."""
    columns = {"ts": list(range(10_000)), "side": [float(index % 2) for index in range(10_000)]}
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": columns})
    sql = "EXPLAIN SELECT b.ts FROM t a ASOF JOIN t b ON a.ts >= b.ts AND a.side <> b.side"
    assert "previous" not in cloud.run_command("query", sql).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a band aggregate with string states buffers left rows")
def test_string_aggregate_of_few_rows_in_a_bucket_join_stays_a_hash_join(cloud, tmp_path):
    """The filter keeps one row, which statistics do not show."""
    indexes = range(200_000)
    times, venues = pa.array(indexes, pa.timestamp("ms")), [f"V{index % 7}" for index in indexes]
    sizes = [100_000 if index == 0 else index % 100 for index in indexes]
    cloud, _ = add_files(cloud, tmp_path, {"0.parquet": {"ts": times, "venue": venues, "size": sizes}})
    sql = """EXPLAIN SELECT a.size, max(b.venue) FROM t a
        JOIN t b ON date_trunc('minute', a.ts) = date_trunc('minute', b.ts) WHERE b.size > 50000 GROUP BY 1"""
    assert "BandAggregateExec" not in cloud.run_command("query", sql).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only filters on left columns move below the ranking")
def test_filter_on_a_right_key_prunes_an_asof_join_with_a_condition_on_both_inputs(cloud, tmp_path):
    columns = {"ts": range(20), "venue": ["A", "B"] * 10}
    cloud, _ = add_files(cloud, tmp_path, {f"day={day}/0.parquet": columns for day in range(4)})
    sql = """EXPLAIN SELECT sum(b.ts) FROM t a
        ASOF JOIN t b ON a.day = b.day AND a.ts >= b.ts AND a.venue <> b.venue WHERE b.day = 1"""
    assert "files=4/4" not in cloud.run_command("query", sql).stdout


@pytest.mark.xfail(strict=True, raises=CommandError, reason="a row that never matches is paired with its whole band")
def test_exists_on_a_wide_band_finishes_if_some_rows_never_match(cloud):
    """The rows with a NULL have about 10^11 pairs."""
    sql = """SELECT count(*) FROM (SELECT i AS ts, nullif(i % 7, 0) AS venue FROM range(2000000) r(i)) q
        WHERE EXISTS (FROM (SELECT -i AS opened, 2000000 + i AS closed, i % 7 AS venue FROM range(400000) r(i)) o
                      WHERE q.ts BETWEEN o.opened AND o.closed AND q.venue <> o.venue)"""
    assert cloud.run_query(sql, worker_count=1, timeout_seconds=5).table[0][0].as_py() == 1_714_285

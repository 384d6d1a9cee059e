"""Known issues: a band aggregate's bounds in rows without a match, and an ASOF join's `<>` on few computed values."""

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a computed float has no distinct count")
def test_other_computed_float_of_two_values_is_found_without_a_search_of_its_changes(cloud):
    """The search sorts the right input for `lag`, whose column is `previous`. Trying both values is cheaper."""
    rows = "(SELECT i AS ts, (i % 2)::DOUBLE AS side FROM range(10000) r(i))"
    sql = f"EXPLAIN SELECT b.ts FROM {rows} a ASOF JOIN {rows} b ON a.ts >= b.ts AND a.side <> b.side"
    assert "previous" not in cloud.run_command("query", sql).stdout

"""Equi-joins with further comparisons, on a key that is frequent in both inputs."""

import pytest

from harness.dataset import Dataset
from harness.reference import Reference

NUMBERS = "(SELECT i, i % 3 AS k FROM range(2000000) r(i))"
FLOATS = """(SELECT i, nullif(i % 5, 4) AS k,
    if(k = 3, NULL, [0e0, -0e0, NULL, 1, 'nan'::DOUBLE][1 + i % (2 + k * k)]) AS v
    FROM range(700) r(i))"""


def test_two_comparisons_that_most_rows_fail_do_not_test_all_pairs(cloud):
    sql = f"""SELECT count(*) FROM {NUMBERS} x
        WHERE EXISTS (FROM {NUMBERS} y WHERE y.k = x.k AND y.i > x.i + 1999990 AND y.i % 2 <> x.i % 2)"""
    assert cloud.run_query(sql, worker_count=1).table[0][0].as_py() == 5


@pytest.mark.parametrize("join_type", ["INNER", "FULL", "SEMI", "ANTI"])
@pytest.mark.parametrize("operator", ["<", "<=", ">", ">=", "<>"])
def test_comparisons_of_zeros_nans_and_nulls_give_the_reference_answer(cloud, join_type, operator):
    Dataset(cloud, Reference({}), {}).check_query(
        f"""SELECT x.i, count(*) AS n FROM {FLOATS} x {join_type} JOIN {FLOATS} y
        ON x.k = y.k AND x.v {operator} y.v AND x.i % 7 <> y.i % 11 GROUP BY ALL"""
    )

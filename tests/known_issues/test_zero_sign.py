"""Known issue: with `EXCLUDE`, a window's `min` of both zeros is the first, not the negative one."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`least` combines the parts of the frame")
def test_min_of_both_zeros_is_negative_with_exclude(cloud):
    window = "ORDER BY i ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW"
    rows = "(VALUES (1, '0.0'), (2, '5'), (3, '-0.0')) t(i, f)"
    sql = f"SELECT (min(f::DOUBLE) OVER ({window}))::VARCHAR FROM {rows} ORDER BY i"
    assert cloud.run_query(sql).table[0][1].as_py() == "-0.0"

# Materialized views over materialized views failed

Found by the model that tested writes. The tests are in `tests/views/test_nested_views.py`.

**WRI11.** Once the inner view was completely stored, reads and refreshes of the outer one failed, if the inner had `ORDER BY` or was the left input of an ASOF join with a further condition.
A complete view was ordered by position alone, so the outer view's checks no longer found the partition column among the keys.
Inside another materialized view, the keys now always start with that column. Other readers keep the order by position, which lets a `LIMIT` stop the scan. It costs the outer view one more sort key.

**WRI14.** A chain of 11 views exceeded the limit of 20,000 operators. Each view bound all its indirect inputs, and each of those did the same.
A view now binds only those that it reaches without passing another materialized view. It has no cost.

# An ASOF join ignores `WHERE` in its scans, and a string state buffers a large input

Found by the model that tested analysts' use, who also found the causes. Both are open, and their answers are correct. No fix was built.
The expected failures are in `tests/known_issues/test_join_condition_issues.py`.

- ANA1: with a further `ON` condition on both inputs, such as `t.venue <> q.venue`, a `WHERE` on the date prunes no scan: 142 MB were read instead of 2.7 MB. 75d8752 does the same.
  The `rank` window that keeps each left row's nearest match is partitioned only by the row's position, so no filter moves below it. Adding the join's keys to that partition would let such filters pass, but changes the sort of every such join.
- ANA10: `max` of a string of a bucket join's small input takes 5.2 CPU seconds, against 0.9 in 75d8752. States of a variable size are added in rounds, each of which needs the left rows, so the large input is buffered.
  The estimate that chose a hash join here was [deleted](estimates-chose-quadratic-joins.md), because it timed out where it was wrong (FXP3).

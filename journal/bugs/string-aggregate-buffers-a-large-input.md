# A string aggregate of a bucket join buffers its large input

**Found by** the model that tested analysts' use, ANA10. It is open, and its answer is correct. No fix was built.

**Symptom.** `max` of a string of a bucket join's small input takes 5.2 CPU seconds, against 0.9 in 75d8752.

**Cause.** States of a variable size are added in rounds, each of which needs the left rows, so the large input is buffered.
The estimate that chose a hash join here was [deleted](estimates-chose-quadratic-joins.md), because it timed out where it was wrong (FXP3).

**Test.** An expected failure in `tests/known_issues/test_join_condition_issues.py`.

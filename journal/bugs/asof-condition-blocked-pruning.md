# An ASOF join with a condition on both inputs read all days

**Found by** the model that tested analysts' use, ANA1. 75d8752 has it too.

**Symptom.** With `t.price <> q.bid` in `ON`, `WHERE t.date = ..` pruned neither input. One of 60 days read 142 MB, and 2.7 MB with the filter in a subquery.

**Cause.** Such a join ranks each left row's matches in a window that is partitioned by the row's position. DataFusion moves a filter below a window only if it reads partition keys alone.

**Fix.** The window's column has a reserved name, and the planner moves each condition on the join's left columns below it. Such a condition keeps or removes all matches of a left row.
The finder's query now reads 2.7 MB.

**Rejected.** The left columns as further partition keys would all be read and sorted. The join's keys alone would miss a date that is no key.

**Tests.** `test_filter_on_the_left_date_prunes_both_inputs` and `test_where_applies_after_the_match` in `tests/joins/test_asof_conditions.py`.

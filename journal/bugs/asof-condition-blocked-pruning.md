# An ASOF join with a condition on both inputs read all days

**Found by** the model that tested analysts' use, ANA1. 75d8752 has it too.

**Symptom.** With `t.price <> q.bid` in `ON`, `WHERE t.date = ..` pruned neither input. One of 60 days read 142 MB, and 2.7 MB with the filter in a subquery.

**Cause.** Such a join ranks each left row's matches in a window that is partitioned by the row's position. DataFusion moves a filter below a window only if it reads partition keys alone.

**Fix.** The window's column has a reserved name, and the planner moves each condition on the join's left columns below it. Such a condition keeps or removes all matches of a left row.
The finder's query now reads 2.7 MB.

The model that tested the fix found that a cast or a product then failed in a row without a match (FXV7), so conditions that can fail now stay above the window.

**Open (FXV6, by that model).** A filter on a right key prunes nothing. It would commute only in an inner join, and only for the user's keys, which the plan does not tell from those of the candidates.

**Rejected.** The left columns as further partition keys would all be read and sorted. The join's keys alone would miss a date that is no key.

**Tests.** `test_filter_on_the_left_date_prunes_both_inputs` and the two `test_where_*` in `tests/joins/test_asof_conditions.py`.

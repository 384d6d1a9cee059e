# A load hour beside a year hides a redelivery

**Found by** the models that tested the fixes of FXI4: FXM2, and then T9-1. Both are regressions that no release had.

**Symptom.** With `--day-column trade_date`, a redelivery under `hour=11` was added without a question, so deleted rows returned. The directories were
`year=2026/doy=6/hour=10/trade_date=..` (FXM2), or `2026/01/06/hour=10/trade_date=..` (T9-1).

**Cause.** An hour counted as the day column's own unless another directory was recognized as part of a date. The fix of FXM2 recognized more names, and missed the next.

**Fix.** The guess is deleted: after `--day-column`, no hour separates files.

**Cost.** FXI4 is open again: the next hour of a day with deleted or promoted rows needs a decision. The error names the two remedies, which both say which column has the event times.

**Rejected without a trial.** Trusting any timestamp whose ranges are disjoint, or that lies in its directory's day and hour: `loaded_at` of a redelivery on the same day satisfies both.

**Tests.** In `tests/tables/test_ambiguous_days.py`: `test_load_hour_beside_an_unrecognized_date_does_not_hide_a_redelivery`, `test_load_hour_below_the_day_directory_does_not_hide_a_redelivery` and
`test_refusal_of_the_next_hour_names_a_remedy`. FXI4's expected failure is `test_next_hour_of_the_day_directory_needs_no_decision`.

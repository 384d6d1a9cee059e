# A load hour beside a year hides a redelivery

**Found by** the model that tested the fix of FXI4, FXM2. It is a regression of that fix.

**Symptom.** With `--day-column trade_date` and directories like `year=2026/doy=6/hour=10/trade_date=..`, a redelivery under `hour=11` was added without a question, so deleted rows returned.

**Cause.** An hour counted as the day column's own unless another directory was known to hold a day, and `doy` is not.

**Fix.** Any other year or month suffices. **Cost:** in `year=/month=/date=/hour=`, the next hour of a day with deleted or promoted rows needs a decision again, so that case left `test_ambiguous_days.py`.

**Test.** `test_load_hour_below_the_day_directory_does_not_hide_a_redelivery`.

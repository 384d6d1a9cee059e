# Guesses about integer times and names removed questions

**Found by** the model that tested the operator's tools. Each fix only adds overlaps, so it can add a question and remove none.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| ADM6 | With `BIGINT` epoch times, a redelivery with other IDs or a corrected ticker counted twice | The first sort column had to overlap unless a candidate was a date or a timestamp | That column decides only for files for which no candidate is evidence |
| ADM1 | With nanoseconds since midnight, a corrected day lacked its file of hour 0 or 1 | 00:16:40 to 01:08:22 fit epoch milliseconds, and one such bound let the column separate files | It separates none if any remembered file, or the compared one, has bounds within a day of which a positive one is no epoch time |
| ADM4 | An integer `pickupdate` was no day, so a load time hid a redelivery | Names that ended in the letters `update` were excluded | Only a last *word* `update` is |
| | A restore after `table remove` and `table add` erased `--day-column` | The latest version's choice replaced the restored one even if there was none | It does only if there is one |

**Rejected without a trial.** Deleting the exclusion of `update`: `is_update` would relate all days, and each table with such a flag would need a decision on an ordinary night.
Requiring all four bounds to be epoch times: one placeholder 0 in a remembered file would have the same effect.

**Cost.** Epoch seconds or milliseconds with a positive placeholder in a remembered file need `--day-column` once.

**Limit.** If all remembered and compared times of day are 0 or within those 52 minutes, they still count as epoch times.
No rule on the bounds can fix that. 1,767,600,000,000 is both 00:29:27.6 in nanoseconds and 5 January 2026 in milliseconds, and a file 86,400,000 later is both of the same day and the next day, which must need no decision.
Only the user knows the unit, and a column such as `date=` with `--day-column` says so.

**Tests.** The last four in `tests/tables/test_encoded_days.py`, and the last in `tests/tables/test_day_columns.py`.

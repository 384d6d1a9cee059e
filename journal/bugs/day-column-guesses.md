# Guesses about the day column lost and doubled rows

**Found by** the model that tested the day column, FXG1 to FXG5 and FXG8 to FXG10. FXG2, FXG3 and FXG10 were regressions of 90353f38.

Each wrong row came from a rule that removed a candidate of the [day column](../day-column.md), so the fixes delete those rules or add candidates.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| FXG2 | In `tradedate=` or `yyyy=/mm=/dd=`, a corrected day lacked a contract, and a restore doubled a reissue | Only directories with known names related files, so a stored expiry or load date decided | Each directory key with digits relates files. If the directories spell a date, no stored column separates the files in one of them |
| FXG3 | A load date named `ds` hid equal event times | A stored column's name excluded all others | Only a directory's name does |
| FXG10 | `promote` refused consecutive files with a constant `load_date` | All other times had to differ | It suffices that all those differ that vary within a file |
| FXG9 | `optimize` with another order disabled `--day-column` | The choice was filtered by what the order remembers | The stored column's range is always remembered |
| FXG1 | With `INT96` times, or one `ts` of 0, a load date decided | A column without a range was skipped, and only the minimum showed an epoch time | An unknown range overlaps, and either bound shows an epoch time |
| FXG5 | So it did for files that 75d8752 retired | That release remembered fewer ranges | The same. A refresh adds a missing range if the scan list still has all the file's values |
| FXG4 | An expiry was the only candidate | An order that ended in a timestamp excluded other columns, and a stored integer or text `date` was none | That rule is deleted, and such a column counts |
| FXG8 | Needless decisions did not name `--day-column` | The hint was omitted without a candidate, and for `day=5/` without its year and month | It is given. `ts_event` alone is a candidate |

**Costs.**

- A table without a `date=` directory is asked for its day column more often: by `--accept` if it has a directory key with digits, and by a new day if it stores a `date` beside an expiry and neither is in the order.
- Without day directories, `INT96` times make each new file need a decision after a `DELETE`, until `--day-column` names another column. So do epoch times of files that 75d8752 deleted whole.
- A column without values is now remembered as a range of two NULLs, to tell it from an unknown one. 75d8752 reads that as an overlap.

**Tests.** `tests/tables/test_ambiguous_days.py`. `checks.deliveries` gained `tradedate=`, `yyyy=/mm=/dd=`, `ym=/day=` and a load date named `ds`.

**Open**, with expected failures in `tests/known_issues/test_table_upkeep_issues.py`. Both were found while fixing the above.

- Files in different partitions never overlap, so a load date in a directory or in the order hides a redelivery, [until `--day-column`](load-date-directory-hid-a-redelivery.md).
- If an expiry is the only date and no directory key has the day, a corrected day lacks its other contracts. The table looks like one whose only date is the day.

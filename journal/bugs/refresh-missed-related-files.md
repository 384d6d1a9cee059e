# A refresh missed related files, and a promotion saw false ones

**Found by** the model that tested the fixes of refresh and restore.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| FXC1 | In `date=20260105/` or `year=/month=/day=`, a new load time hid a redelivery, and a corrected day lacked its unchanged file | Only a column's type made it a time | A partition column that is named like a day counts as one, and so does a sort column of epoch numbers |
| FXC4 | A skipped copy in another partition stayed skipped when its original went: 10 rows for 19 | Only new files were compared by ETag | A removed file is compared with skipped ones by ETag, and by size and times |
| FXC5 | `table promote` refused one delivery that was split at a row count | A shared boundary symbol was an overlap | Files of which one ends where the other starts in a sort column are distinct |
| FXC6 | An outdated file with a bitmap returned beside its promoted correction: 19 rows for 10 | It counted as moved, however long it had been absent | A file that an earlier listing lacked is compared with the retired files |

**The names are a guess.** Types and values cannot tell a redelivery in `day=1/` from the next day in `exchange=1/`. Taking every integer directory or every numeric sort column
for a time would need a decision each night in tables by exchange or by the number of a symbol. A day under another name,
such as `batch=1/`, without epoch numbers in a sort column, is still missed: `tests/known_issues/test_table_upkeep_issues.py` shows it. A `TIME` column is no evidence, since it
overlaps on all days.

**Cost.** A table remembers the ranges of its `BIGINT` sort columns too. Files that were retired earlier lack those. A late file in an integer day directory needs a decision
if the day was promoted, as it does under a date.

**Test.** `tests/tables/test_corrections.py`. `checks.deliveries` has two layouts with integer directories, epoch times and a load time.

## What the next model tester found in these fixes

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| FXE2 | With `contract_month=` or `expiry=` beside the date, a corrected day lacked its unchanged file | A day had to match in every calendar column. We had assumed that a wrong match of a name only makes a refresh ask | Any one day column suffices |
| FXE3 | Accepting a returned file asked nothing about its deleted day | It was never among the accepted files | It is compared with the skipped files too |
| FXE4 | The restore that a warning prescribed promoted the part again, if the reissue had other times | The warning compared directories, and the restore ranges | A new file of the same day prevents the promotion |
| FXE6 | A copy that `DELETE` had retired stayed skipped when its original went | Only files named by `--retire` were compared | All skipped files are, by ETag |
| FXE5 | With epoch numbers and a load time, a corrected morning lacks its afternoon | Epoch numbers were not converted to days | Their magnitude gives the unit. Open for a table without any date or timestamp |
| FXE7 | Two deliveries are promoted if one corrects the last symbol | They look like the files of FXC5 | Open |
| FXE8 | A table sorted only by identifiers above 10^9 needs a decision each night | They count as epoch numbers | Open |
| FXE9 | `--retire DIRECTORY/` omits a returned file with deleted rows | Only a key precedes the match of absent files | Open |

FXE7 and FXE8 are the price of FXC5 and FXC1, whose fixes stay. `tests/known_issues/test_refresh_decision_issues.py` shows the open ones.
With an expiry column, `--accept` now also asks about the deleted files of other days that share an expiry.

The tester also found `checks/tables` looser: it lets a restore promote or keep any part with a deleted source, and lets a refresh refuse any returned file beside a retired one.
Only fixed examples decide those cases.

## Open: what a third model tester found

| ID | Symptom | Cause |
|---|---|---|
| FXF2 | With only `expiry=` directories, a corrected day lacks its other contracts | `for_days` omits the stored timestamps beside any date directory |
| FXF3 | So it does in `date=20260105/contract_month=` with epoch times | An integer day still requires equal month columns |
| FXF4 | An unchanged file that follows an accepted returned one is skipped | `forget_absent_files` omits the returned files |
| FXF5 | A deleted copy with another ETag stays skipped | Ranges are compared only for files that `--retire` named |
| FXF6 | A restore promotes a part again beside a listed reissue with other times | Only unlisted files are compared by day |
| FXF7 | Replacing an overnight day asks about the day before | New with FXE2's fix: the UTC date suffices |
| FXF10 | An absent file of another day loses its bitmap, and needs `--accept` | New with FXE2's fix: a shared expiry suffices |

Three rounds of fixes each left a neighboring case, because each guesses which column is the day. The design to try next is one day column for each table, stored and never guessed twice.

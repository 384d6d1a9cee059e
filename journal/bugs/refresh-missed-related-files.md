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
| FXE5 | With epoch numbers and a load time, a corrected morning lacks its afternoon | Epoch numbers were not converted to days | Their magnitude gives the unit. A table without any date or timestamp was fixed later, by the day column |
| FXE7 | Two deliveries are promoted if one corrects the last symbol | They look like the files of FXC5 | A file with only the boundary value must differ in another range too |
| FXE8 | A table sorted only by identifiers above 10^9 needs a decision each night | They count as epoch numbers | Only times up to 2099 do, and no column named `id`. For any other, the error names `--day-column` |
| FXE9 | `--retire DIRECTORY/` omits a returned file with deleted rows | Only a key precedes the match of absent files | A directory does too, unless the absent file is still a base file |

FXE7 and FXE8 are the price of FXC5 and FXC1, whose fixes stay.

The tester also found `checks/tables` looser: it lets a restore promote or keep any part with a deleted source, and lets a refresh refuse any returned file beside a retired one.
Only fixed examples decide those cases.

## What a third model tester found

Three rounds of fixes had each left a neighboring case, so these were fixed by [one day column for each table](../day-column.md).

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| FXF2 | With only `expiry=` directories, a corrected day lacked its other contracts | Any date directory excluded the stored timestamps | Only a name without another reading does |
| FXF3 | So it did in `date=20260105/contract_month=` with epoch times | An integer day required equal month columns | Only a day of at most three digits does, and not in `contract_month` |
| FXF4 | An unchanged file that followed an accepted returned one was skipped | `forget_absent_files` omitted the returned files | New and returned files take one path |
| FXF5 | A deleted copy with another ETag stayed skipped | Ranges were compared only for files that `--retire` named | Remembered ranges are compared too |
| FXF6 | A restore promoted a part again beside a listed reissue with other times | Only unlisted files were compared by day, and only in the source's directory | All files of the day are |
| FXF7 | Replacing an overnight day asked about the day before | The UTC date sufficed beside `date=` | `date` is the only day column |
| FXF10 | An absent file of another day lost its bitmap, and needed `--accept` | A shared expiry sufficed | The same |

Two more were found while fixing those:

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `checks.deliveries`, with reissues at other times | A file with deleted rows returned at the key of its promoted correction, and both counted | The new base file ended the key's retirement before returned files were compared with retired ones | They are compared with the files that were retired before the refresh, and with all sources of promoted rows |
| A test of `--day-column` | In `expiry=` directories, `--accept` asked about other days despite the stored column | The files that one `DELETE` changed in a directory shared one range | Only those of the same days do. Ranges that were merged earlier stay so |

**Tests.** `tests/tables/test_day_columns.py`, and the last five of `tests/tables/test_corrections.py`.

**Open.** A reissue under a new key whose times do not overlap the promoted or deleted ones is added without a decision. It looks like the afternoon's file of that day.

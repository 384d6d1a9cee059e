# One day column for each table

**Problem.** A refresh must know which files are of one day: accepting a correction needs a decision about that day's retired files, and a restore must not promote a part beside
a reissue. Three rounds of [fixes](bugs/refresh-missed-related-files.md) each added a case to a function that built its rules from whatever combination of directories and types it saw.
Each fix that related more files asked about wrong days, and each that related fewer lost rows. Rows and days also had separate rules, which disagreed.

## Design

`state/day_columns.rs` computes the candidates from the table alone, and both rules derive from them. A column is excluded for two reasons only: `--day-column` names another, or the table has
a directory such as `date=`. The first version also trusted a stored column's name and the end of the order, and [both lost rows](bugs/day-column-guesses.md). If several remain, an overlap in any counts, and the error names them and the option. If none does, all files may be of one day.
So an ambiguity costs a decision, and no row.

## Options that were not taken

| Option | Why not |
|---|---|
| Store the automatic choice too | The previous release refuses to commit to a catalog with an unknown field, so every refresh would lock it out. A choice that was made when `loaded_at` was the only time would also outlive the arrival of a better column |
| Fail on an ambiguity until the column is stored | Most tables have `ts` and a load time, and a script that answers the documented errors would meet a new one. Deciding about each file is still correct |
| Let only the stored order choose, as before | It cannot choose between two columns that are both in the order or in the directories, and changing it sorts the table again |
| Any timestamp in the order is the event's time | `underlying, expiry, strike` is a common order, and pandas stores an expiry as a timestamp |
| Compare new files by day instead of by range | It would catch a reissue with other times, but each intraday file after a `DELETE` would need a decision |
| Allow any column in `--day-column` | A table remembers no range of it for the files that it has retired already |

## Costs

- After `--day-column`, the previous release reads the catalog but refuses to change it. Without the option, the format is unchanged.
- `--accept` in a table without any candidate asks about all retired files whose rows were deleted, and a restore leaves its parts to the next refresh if any other file exists.
- A restore reads the footer of every unlisted file that no day directory excludes. It read only those in a missing source's directory.
- A table also remembers the ranges of `BIGINT` columns that are named like a time. Files that were retired earlier lack those.
- A `DELETE` in a table without day directories remembers one range for each day of a directory, not one for the directory.
- A directory named `date=` or `ds=` is trusted, so a load date under that name hides a redelivery.

## Results

`checks.deliveries` gained five layouts (`expiry=` alone and under `date=`, `contract_month=`, hourly `dt=`, `settlement_date=`), overnight days, stored expiries, epoch times without a load time,
orders that do not end in a time, and a reissue at other times with a promotion and a restore. It fails if a table with `date=` directories is asked for its day column, or about two days at once.

Its first runs found a [returned file that counted twice](bugs/refresh-missed-related-files.md). They also found a next day's file that was taken for a copy, because it had the size and the
row count of a retired one, and an expiry was the only remembered time. Remembering epoch times by their names ended that case. It remains where files store no remembered column that tells the days apart.

With an incremental release build of 90353f38 before its rebase, on a shared machine:

| Command | Result |
|---|---|
| `python -m checks.deliveries --sequences 520 --steps 8` | No failure in 3,911 successful refreshes and 121 restores. The operator stored a day column 102 times |
| `python -m checks.tables --sequences 40 --steps 40` | No failure |

A table that 75d8752 had sorted, promoted and deleted rows of was refreshed and corrected with `--day-column`. 75d8752 then read it, and refused a `DELETE`.

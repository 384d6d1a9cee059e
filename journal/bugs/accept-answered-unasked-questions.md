# `--accept` answered questions that the error had not asked

The model that tested the [previous fixes](one-refusal-hid-another.md) found these. FXW6 is open.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| FXW1 | A backup said only that two shards overlap each other. Accepting them doubled a promoted day, or returned a deleted one | The copy's check failed before the check of retired rows | One error has the refusals of both |
| FXW3 | A backup asked only whether an overwritten source was promoted. Accepting it doubled an inserted row | That refusal came before the footers were read | A refusal that `--accept` answers waits for the other checks, and joins their error |
| FXW4 | A listed file was renamed over a marked file, or over a source in a backup, and a refresh removed the promoted rows | The destination of a move did not count as overwritten | It does, unless its old contents have moved too |
| FXW2 | In a moved catalog, the restore of a dropped table made every table a copy again | The restore raised `last_copied_number`, which all tables share | The version stores the names of such restored tables |
| FXW5 | A restore took `--day-column` from a replacement that had been removed again | It took the last choice of any later table with that URL | Only the current table and the restored table's descendant count |
| FXW7 | A promoted file that the restored version lacked moved before the next refresh, and lost its mark | Only moves of base files were followed | A new file with the ETag and partition values of an absent marked one gets the mark |

**Tests.** The last six in `tests/tables/test_restored_backups.py`. The model in `checks/tables` requires the refusals of FXW4 and FXW7.

**Cost.** A refresh that refuses an overwritten file now reads the new footers first, so a schema conflict is reported before it.
The version record has a new field outside the dataset, which earlier releases drop when they commit, as they drop `last_copied_number`.

## Open: FXW6

A restore reads the record of each later version to find removals, and fails if its table changes meanwhile. With 2,000 later versions, an `INSERT` every 5 s failed it three times of three.
It now reads 128 records at a time instead of 16. On a busy machine with `standard`, the three restores of that case then took 2.4 to 2.9 s instead of 10 s, and one of a recent version 0.6 s. The interval still grows with the number of versions, which the expected failure in `test_table_upkeep_issues.py` shows.

| Rejected without a trial | Why |
|---|---|
| Loading the latest version after the scan | The restore would silently undo an `INSERT` that was confirmed seconds after its start. The manual promises a failure instead |
| Jumping from each listing of the table to the one before | Those reads are sequential, so a history of frequent refreshes would take longer |

## Open: found by the model that tested these fixes

No fix was tried for these. Each has an expected failure in `test_table_upkeep_issues.py`.

| ID | Symptom | Cause |
|---|---|---|
| FXY1 | In a backup, a restore returns rows of an overwritten source. After any commit by 75d8752, the next refresh drops them | Since OPR6, the restore leaves that part to the refresh's question. 75d8752 drops `copied_table_names`, so nothing asks. Before, the restore promoted the part, which doubled a day in OPR6 with no earlier client |
| FXY2 | The second restore of a removed table loses a `--day-column` that was stored after the first | The fix of FXW5 counts only the oldest later record as a descendant. Without that fix, a replacement's column is taken, which 079effeb never did |
| FXY3 | Beside an archived source, the question about an overwritten one omits its overlap with inserted rows | The refresh returns before it compares ranges |

That model also found that the upgrade tests had lost their originals, and now they run both as originals and as backups.

## The model of a paused promotion

Seed 26008 of `checks.tables` with 40 steps deletes a source while `promote --all` is paused. The command reads that source's footer, fails with its name and commits nothing, but the model required success.
It now allows the failure only after a pause, and only if the error names a source that was listed at the start and has been deleted since.

# A restore and a backup forgot later decisions

**Found by** the model that tested upgrades and restores: UPG1, UPG3 and UPG7. In each case an older state met files that the user had changed as a later state allowed.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| UPG1 | A restore ended a promotion silently. The user deleted its sources, and a stored `--missing-files drop` removed the day | Only sources that were missing at the restore were protected | The restore compares its base files with the latest version's promoted sources. It names them and ends the stored choice, so their deletion fails the refresh |
| UPG3 | The prescribed refresh of a backup dropped a part whose source was promoted and overwritten later | Only missing keys were checked | In a copy, `--missing-files fail` also refuses an overwritten source, and `table promote` takes its part |
| UPG7 | That refresh added a later correction beside the old rows | New files were compared only with remembered ones | In a copy, that option also compares them with the base files |

**Rejected without a trial.** Keeping the promotion across a restore: a restore is the documented way to undo a wrong one.

## The plain refresh of a copy

The first fix asked only with `--missing-files fail`, so a nightly job that ran first still lost or doubled the day. Asking the same without the option would fail an ordinary night after a mere move of the catalog:
all files overlap in a table without a day column, and most do beside an expiry.

So every first refresh asks about overwritten sources. Without the option, it asks about an overlapping file only on evidence: a directory or a candidate day column shows the same day, and no candidate separates the two.

**Cost.** One LIST and one GET in a refresh that has a new file. In a copy, late files of a day that it has, and overwritten sources, need one `--accept`.

**Open.** Without a day column, a correction has the statistics of the next day. With another load time, it has those of the next day with the same expiry. Only the option finds these.
No rule on these statistics can ask about the correction and pass the next day.

## A restore to a version before the sorting

Ending the stored choice protects only missing sources of parts. A refresh still followed the deletion of an unsorted file, and any overwrite.
Now the restore marks each file whose promotion it ends, in a new field of the table's state. A refresh fails if a marked file is missing or overwritten, unless the user drops or accepts it.
A mark ends when its file is promoted again or leaves the table, and a further restore keeps it.
`test_restore_keeps_a_part_whose_sources_exist` required that such an overwrite replace the rows unasked. It now requires the refusal, and the same rows after `--accept`.

| Rejected without a trial | Why |
|---|---|
| Adding the promoted files to the restored state as a part | A later `DELETE` may have removed them, and a restore must be able to undo a sorting |
| Keeping the promoted part's description, which needs no new field | Columns are inferred from it, so a corrected file would keep its old type |

**Cost.** A `table restore` reads both states. The previous release refuses to change a table that has marks, and its `gc` fails while a retained version has them. That follows from its check for unknown fields, and was not run.

## Found by the model that tested the first fix

| ID | Symptom | Cause | State |
|---|---|---|---|
| FXQ1 | `--missing-files drop` in a backup skipped both questions | Only `fail` asked | Every first refresh asks |
| FXQ2 | A promotion for a deleted day also promoted a corrected one, which then counted twice | It took all overwritten sources, which no error had named | It takes them only if no source is missing or archived |
| FXQ3 | After `table restore` in a backup, the refresh asked nothing | The restore counted as the table's first listing | It keeps the catalog marked as a copy. The mark is the catalog's, so each other table is asked once more |
| FXQ4 | The restore of a removed table ended a promotion silently | It read only the latest version | It reads the last one that has the table |
| FXQ5 | A backup adds a later file beside the inserted rows that it replaced | Only listed files are compared | [Fixed](one-refusal-hid-another.md) |
| FXQ6 | After `--day-column date`, the next hour is refused although the order has a `BIGINT` event time | Only dates and timestamps separate files | Open, not tried. `--day-column ts` avoids it |
| FXQ7 | A retired file in an archive tier failed each refresh | Its footer was read for a missing range | The range stays unknown. The test is in `tests/tables/test_ambiguous_days.py` |
| FXQ8 | A new catalog whose client is slow counts as a copy | The store's time is compared with the client's | Open, not tried. A tolerance would miss a quick restore |

**Tests.** `tests/tables/test_restored_backups.py`, and the model in `checks/tables`. The open cases have expected failures in `tests/known_issues/test_table_upkeep_issues.py`.

## Found by testing the marks

The model that tested 80ed9b61 found three more ways to lose a promoted day.

| ID | Symptom | Cause | State |
|---|---|---|---|
| FXT1 | In a backup, the prescribed `table promote` skipped the overwritten source that the refresh had named | Any unreadable source hid the overwritten ones, but an archived one fails no refresh | Fixed for archived sources: `test_promotion_in_a_backup_takes_an_overwritten_source_beside_an_archived_one`. [Fixed](one-refusal-hid-another.md) beside a withdrawn day too |
| FXT2 | A refresh names only a missing day, and its `--missing-files drop` also replaces a marked, overwritten one | The first failed check hides the others | [Fixed](one-refusal-hid-another.md) |
| FXT3 | A restore of a removed table brought back a stored `drop` that an earlier restore had ended | The choice was taken only from a table of the latest version | Fixed: `test_restore_of_a_removed_table_brings_back_no_withdrawn_choice_to_drop` |

That tester also noted that the operator of `checks/deliveries` answered the new refusal unconditionally. It now checks that a restore has ended a promotion.

# A restore and a backup forgot later decisions

**Found by** the model that tested upgrades and restores: UPG1, UPG3 and UPG7. In each case an older state met files that the user had changed as a later state allowed.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| UPG1 | A restore ended a promotion silently. The user deleted its sources, and a stored `--missing-files drop` removed the day | Only sources that were missing at the restore were protected | The restore compares its base files with the latest version's promoted sources. It names them and ends the stored choice, so their deletion fails the refresh |
| UPG3 | The prescribed refresh of a backup dropped a part whose source was promoted and overwritten later | Only missing keys were checked | In a copy, `--missing-files fail` also refuses an overwritten source, and `table promote` takes its part |
| UPG7 | That refresh added a later correction beside the old rows | New files were compared only with remembered ones | In a copy, that option also compares them with the base files |

**Rejected without a trial.** Keeping the promotion across a restore: a restore is the documented way to undo a wrong one.
Asking in each first refresh of a copy, without the option: a nightly job would then fail after a mere move of its catalog, and every refresh would need two more requests.

**Cost.** After a restore of a backup, late files of a day that it has need one `--accept`. A `table restore` reads both states.

**Open.** If the restored version has no part for the sources, a refresh follows their deletion like that of any unsorted file. Nothing in that state can mark them without a new field, which the previous release would refuse.
The expected failure is `test_restore_to_before_the_sorting_keeps_a_promoted_day`.

**Tests.** The last four in `tests/tables/test_restored_backups.py`. The model in `checks/tables` has the three rules.

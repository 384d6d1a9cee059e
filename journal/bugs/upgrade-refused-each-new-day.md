# After an upgrade, each new day was refused

**Found by** the model that tested upgrades and restores, UPG2. It was a regression that no release had.

- **Symptom.** A table had a `BIGINT` `ts`, a `settle_date` and no `date=` directory. The previous release had deleted one row of a promoted day. Each later day then needed a decision, even after `--day-column ts`.
- **Cause.** That release remembered no range of `ts`, and an unknown range overlaps every file. The range was recovered only from promoted files that had lost no row.
- **Fix.** A promoted file's bounds count while it still stores its deleted rows. Otherwise the refresh reads the footers of the remembered files that are still listed. It stores the range, so it reads them once.
- **Limit.** If no file stores the deleted rows any more, their times are unknown. The remaining rows' range could hide a redelivery of the deleted ones, so it is not used. The expected failure is in `tests/known_issues/test_table_upkeep_issues.py`.
- **Test.** `test_range_that_was_not_remembered_is_found_after_a_deletion`.

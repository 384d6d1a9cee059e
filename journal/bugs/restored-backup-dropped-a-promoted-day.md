# The refresh of a restored backup dropped a promoted day

- **Found by** the model that tested the operator's tools, ADM9.
- **Symptom.** A table stored `--missing-files drop`. After a backup, a day was promoted and its sources were deleted. The prescribed refresh of the restored backup removed that day and exited with 0, although the backup's part had its rows.
- **Cause.** The stored choice says that a missing file was withdrawn. That holds only while the catalog knows every promotion, and a backup does not.
- **Fix.** Each version stores the catalog's root. If a version is read at another root, it and its successors note its number, and a table obeys the stored choice only after a later listing. `table restore` counts as a listing, so it ends a suspended choice.
  The number is a field of the commit, not of the dataset, so the previous release can still write. The manual's command is now `table refresh --missing-files fail`.
- **Tests.** `test_first_refresh_of_a_backup_keeps_a_day_that_was_promoted_later` and the next in `tests/tables/test_missing_sources.py`.

**Limit.** Only the manual's option protects a backup that is copied back to its own URL, or whose last version an earlier release committed.
Such a copy can equal the original in every byte and ETag. Comparing a record's `Last-Modified` with its commit time was rejected without a trial: a tolerance that covers clients' clocks misses a quick restore.

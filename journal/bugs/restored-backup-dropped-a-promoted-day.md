# The refresh of a restored backup dropped a promoted day

- **Found by** the model that tested the operator's tools, ADM9.
- **Symptom.** A table stored `--missing-files drop`. After a backup, a day was promoted and its sources were deleted. The prescribed refresh of the restored backup removed that day and exited with 0, although the backup's part had its rows.
- **Cause.** The stored choice says that a missing file was withdrawn. That holds only while the catalog knows every promotion, and a backup does not.
- **Fix.** Each version stores the catalog's root. If a version is read at another root, it and its successors note its number, and a table obeys the stored choice only after a later listing. `table restore` counts as a listing, so it ends a suspended choice.
  The number is a field of the commit, not of the dataset, so the previous release can still write. The manual's command is now `table refresh --missing-files fail`.
- **Tests.** `test_first_refresh_of_a_backup_keeps_a_day_that_was_promoted_later` and the next in `tests/tables/test_missing_sources.py`.

## A backup at its own URL, or of the previous release

The first fix missed a backup that is copied back in place, and one whose last version names no root (FXI1, found by the model that tested that fix). Such a copy can equal the original in every byte and ETag.

**Fix.** Only `Last-Modified` differs. The record of version 1 is written once, and `gc` never deletes it. If the store dates it after the commit time in the version of the table's last listing, the catalog was copied since.
That needs no new field, so it holds for the records of all releases, and other commits in the copy do not hide it. The tolerance for a slow client is the age of the catalog at that listing. If that is exceeded, a refresh with a missing source fails until one succeeds.

| Rejected without a trial | Why |
|---|---|
| Looking for traces of the promotion | It writes only under `COLDQ_URL`, which the restore replaces. The user's directory looks as it does after a withdrawal |
| Obeying the choice only if another file replaces the missing one | A vendor's rolling window would need a decision each night |
| Comparing each record's `Last-Modified` with its own commit time | A record is always stored after that time, and a tolerance that covers clients' clocks misses a quick restore |
| Counting all versions of the previous release as copied | The first night after the upgrade would fail |

**Cost.** One LIST and one GET in the refresh of a table that stores the choice.

**Limit.** Only the manual's option protects a restore that keeps `Last-Modified` and the URL, or that happens within the second of the table's last listing, plus the lead of that client's clock.

**Tests.** `tests/tables/test_restored_backups.py`.

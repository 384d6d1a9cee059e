# Retiring a moved file removed its rows

**Found.** By the model that tested the operator's tools: OPS5 and OPR1.

**Symptom.** A file lost one row by `DELETE`, and was renamed or written again. The refresh called it a copy. `--retire` then removed its other nine rows, and `--accept`
returned the deleted one. In the first refresh of a format 2 catalog, `--retire DIRECTORY/` also removed unsorted files that the table had.

**Cause.** A bitmap belonged to a key, and `--retire` did not check whether the original was still listed. The first refresh had its indexed files checked by passing them
off as new.

**Fix.** A file with the ETag and the partition values of one that has disappeared replaces it, with its bitmap, also in a later refresh. Skipping a file that overlaps a
disappearing one needs `--missing-files drop` in that command, and a copy that was retired earlier needs a new decision. The first refresh passes its files off as overwritten,
which a directory does not retire.

**Cost.** The state keeps the bitmap of a file that has disappeared. Until that file returns or its day is replaced, 75d8752 can query the table, but cannot change it or collect garbage.
A refresh that removes or accepts files reads the footers of the listed files that `--retire` has named.

**Test.** `tests/tables/test_corrections.py`, and `listed_compaction_of_deleted_originals` in `tests/upgrade/test_old_table_upkeep.py`.

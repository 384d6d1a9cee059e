# `DELETE` changed the `rowid` of other rows

- Found by: the model that tested writes, WRI1. It also suspected the case of a sorted part.
- Symptom: a transaction saved the `rowid` of duplicates, deleted a day, and deleted by the saved values. That removed an unrelated row and kept the duplicate.
- Cause: a position was the sum of the row counts of the earlier files in the scan list. A file that lost all rows left that list, and a part that lost some was replaced by its unsorted sources.
- Fix: the table's record has the gaps that whole files leave, and a part stays, with bitmaps of its own. [Stable positions](../stable-positions.md) has the design.
- Cost: two numbers in the version record for each gap. Such a version has a field that 75d8752 does not know, so that release reads it but does not commit after it.
  Deleted rows of a part are in two bitmaps, the part's and a source's.
- Test: `tests/writes/test_rows_that_stay.py`. The model in `coldq-catalog` now checks the row order after each deletion.

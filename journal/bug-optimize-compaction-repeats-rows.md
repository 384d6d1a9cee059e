# A compaction after `table optimize` doubled rows

**Found.** By two independent model testers, of the operator's tools and of writes. Rows were counted twice for good if
the producer compacted into an indexed file, or if a refresh ran between its upload and its deletions.

**Cause.** A copy with a deleted original was compared only with the files that the same refresh added.

**Fix.** Changed files are compared too, and all listed files are compared when a deletion is first seen. That also
finds the tables that are doubled already. The cost is a refusal when an original is deleted while a late file of its
day is not optimized yet. A copy of only NULL partition values no longer conflicts with every new file.

If `table optimize` copies both the compacted file and its inputs, their later deletion looks like any other deletion of
originals. So the command first looks for files of the last day whose row count and bounds equal those of other files,
confirms with an `EXCEPT ALL` query that the rows are the same, and fails. That costs reading the files' statistics, and
the query only after a match. A compaction that also changes rows cannot be told from a late file, and is not found.

A later tester showed that a third file within the bounds, or a copy with further rows, hid the compaction. Now it is
also enough that files or originals with consecutive keys have the row count, and the query then tests containment.
Arbitrary subsets are not tried: among many files one nearly always has the row count, and tables without a unique
column would be refused. So inputs with another file between them can still be missed.

**Test.** `test_compaction_that_two_refreshes_see_is_refused_and_the_remedy_loses_no_row` in
`tests/test_optimized_tables.py`, and `tests/test_catalog_upgrade.py`.
The tests of unfinished compactions follow the first, and are in `tests/test_partial_compactions.py`.

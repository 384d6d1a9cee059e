# A compaction after `table optimize` doubled rows

**Found.** By two independent model testers, of the operator's tools and of writes. Rows were counted twice for good if
the producer compacted into an indexed file, or if a refresh ran between its upload and its deletions.

**Cause.** A copy with a deleted original was compared only with the files that the same refresh added.

**Fix.** Changed files are compared too, and all listed files are compared when a deletion is first seen. That also
finds the tables that are doubled already. The cost is a refusal when an original is deleted while a late file of its
day is not optimized yet. A copy of only NULL partition values no longer conflicts with every new file.

If `table optimize` copies both the compacted file and its inputs, their later deletion looks like any other deletion of
originals. Two attempts guessed groups of files from row counts and bounds before the copy. Two more model testers showed
that they missed ordinary compactions, and refused unrelated files with equal values.

Now `optimize` tests nothing. The refresh that first sees a deletion runs `(copy EXCEPT ALL remaining originals) INTERSECT
remaining originals`. Without a result, the copy has exactly the rows of the remaining originals and those that no file has.
With one, a compaction and equal rows of unrelated files are both possible, so the refresh fails until `--repeated-rows`
chooses. `drop` writes the copy again and keeps inserted rows and those of other deleted files. This needs no record, so it
also covers the copies of earlier releases, unless a refresh of format 3 has seen the deletion already.

Cost: a refresh after a partial deletion reads the footers of the remaining originals, and scans them twice and the copy once.
For a step of 6 million rows, the stand-ins reported $0.0038 for that query, and $0.0004 for the step.
It fails if they are archived or share a row with the deleted ones, until the option is given. Recording shared rows in
`optimize` was rejected, because every step would pay for a second shuffle. If all originals are deleted at once, the copy
keeps the rows that the table had at its last refresh: no file is left that could show a compaction. The same objects and commands
result from two unrelated files with equal rows, whose deletion after `optimize` must keep both, so no fix exists
(`tests/known_issues/test_optimize_issues.py`).

**Test.** `test_compaction_that_two_refreshes_see_is_refused_and_the_remedy_loses_no_row` in
`tests/test_optimized_tables.py`, `tests/test_catalog_upgrade.py`, and `tests/test_partial_compactions.py`.

# A copy kept both sides of a compaction after they were deleted together

**Found.** By an independent model tester of table upkeep. `table optimize` copied a file and its rewritten form, both were deleted before the next
refresh, and the table kept their rows twice. The same happened if an unrelated original remained.

**Cause.** A refresh found repeated rows only by comparing the copy with the remaining originals.

**Fix.** Each step records the originals that may have a row in common with another, in the optional `overlapping_keys` of its write record. If two of
them are deleted together, the refresh looks for equal rows of the copy that are neither inserted nor in a remaining original. A compaction and unrelated
files with equal rows both give those, so it fails until `--repeated-rows keep`, or until the outputs are restored for `drop`. Without that record, as in
the copies of earlier releases, every original counts.

Looking only at the copy was rejected for new copies: it would refuse every table whose files repeat their own rows. Making all equal rows distinct would lose those.

**Cost.** A second query in each step, unless some column has disjoint ranges in its files. It shuffles a hash of each row. For 12 million quotes in 8
files, the stand-ins reported $0.0025 for that query and $0.0033 for the sort, in one run of an unoptimized build. The generator's files in arrival
order have disjoint times, so they now skip it. A copy of an earlier release that has equal rows needs `--repeated-rows keep` once, when several of its originals are deleted together.

**Two generations.** An independent model tester of the operator's tools found that `drop` succeeded and left rows twice if a file and its first
compaction were deleted together, while the second remained. Those rows look like the equal rows of two inputs, so `drop` now fails if several overlapping
originals were deleted and a row would stay more often than the remaining ones have it. The same tester found that one later, unrelated file hid a compaction
with several outputs from `optimize`, which now tries every run among the 32 newest files.

**Open.** No fix is possible for a row that the compaction has changed. Input and output are then two files with different rows, and the documented
effect of deleting one is that the copy keeps its rows (`tests/known_issues/test_optimize_issues.py`).

**Test.** `tests/test_deleted_compactions.py`, and `test_deletion_of_both_sides_of_a_copied_compaction_is_refused` in `tests/test_format_2_history.py`.

# The advice of the bitmap limit failed

**Finder:** the model that tested limits, LIM4.

**Symptom.** Above 64 MiB of bitmaps, the error says to delete fewer rows at a time, and to run `table optimize` in between. Within one sorted part, the second `DELETE` failed with the same error.

**Cause.** A `DELETE` of some of a part's rows dropped the part. The table then scanned its source files again, so the bitmaps of both deletions counted.

**Fix.** None of its own. A `DELETE` now [keeps the part](../stable-positions.md), so only the part's bitmaps count. This showed when a test that was meant to be an expected failure passed.

**Test.** `tests/writes/test_deletion_bitmap_limit.py`, which is marked `slow` because it needs 600 million rows. Its statements fail on 75d8752. The finder's own script was inconclusive: with an unoptimized build on a loaded machine, its `table optimize` exceeded the script's 200 s.

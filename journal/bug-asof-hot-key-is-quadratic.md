# An ASOF join of one key beyond memory took quadratic time

**Found by** an independent model tester of the known limits.

**Symptom.** A self-join of 4 million rows of 100 bytes, nine in ten with one key, took 139 CPU seconds on a 256 MB worker. Without
a key, it ended at a timeout of 120 s.

**Cause.** Each chunk of left rows read all right rows. Dividing both inputs by the hash of the key could not divide one key.

**Fix.** `asof/sorted_runs.rs` replaces the hash partitions. The right rows go to disk in runs that are sorted by key and time, with
only the winner of each tie, and in blocks whose first keys stay in memory. The left rows are sorted and merged. A chunk reads
from each run the blocks between its least and greatest row, for each probe, and the block before. That is right for a chunk in any
order, so the matcher, the cells and the look-back are unchanged, and a full disk only costs time: the left input is sorted in
segments that fit, and a right input above three quarters of the disk is read in passes as before.

Not chosen: a merge of two sorted streams needs one cursor for each probe, and a second matcher. Time ranges from a sample stay
quadratic where many rows have one time, or where a horizon reaches from a sparse period into a dense one.

**Cost.** Nothing changes before the fourth pass. A join without keys now uses the disk if there is room.
Sorting costs more than hashing did where the keys are even. CPU seconds on one 256 MB worker of a loaded machine, with the events
of `tests/test_memory_limit.py`, the fix at opt-level 1, and alternating runs:

| Join | Before | After |
|---|---|---|
| Nine rows in ten have one key; one run, and a release build before | 138.5 | 15.7 |
| 1,000 even keys | 9.2, 10.8, 9.3 | 15.0, 14.4, 14.4 |
| 300,000 left rows, which fit in memory | 1.8, 3.0, 2.9 | 3.0, 2.0, 2.4 |

The worker of the first join peaked at 144 MB of anonymous memory.

**Test.** `tests/test_asof_hot_key.py`, `asof_join` in `tests/test_memory_limit.py`, which CI now runs, and
`sorted_runs_give_the_matches_of_a_join_in_memory_on_any_disk` in `asof/tests.rs`.

# Rows that tie in a rank ran in one task

**Found by** the model that tested limits, LIM14.

**Symptom.** For `percent_rank() OVER (ORDER BY bid_size)`, one of 48 tasks had 47% of its stage's CPU time.

**Cause.** A rank's seed was the row count of the earlier ranges, so no range could end among peers.

**Fix.** Rows that equal a boundary are spread, as in a sort, and every row gets a label that ascends with the sort keys. The rows of one label are in one task, or are all peers.
Tasks treat a label as a partition, and seeds are merged by label. `row_number`, `ntile` and running `ROWS` frames need no label: their ranges include the tie breakers.

The first version still declared that the tasks' keys ascend strictly, so a later `ORDER BY size, id` skipped its exchange and would have misordered the ties. The planner's checks of
declared orders caught that. A window now keeps peers together if a sort on its keys follows, and otherwise declares only what its ranges guarantee.

**Options.** Grouping by value and joining back is cheap only for few distinct values, which estimates cannot promise. Passing each part's first and last value needs a sort in the first pass,
which now only counts. Neither was built.

**Cost.** Four bytes for each exchanged row. For 2 million distinct floats on eight workers, the median CPU time of three alternating runs went from 0.46 to 0.43 s for `percent_rank`,
from 0.51 to 0.46 s for `ntile`, and from 0.58 to 0.67 s for `row_number` by symbol (release builds, a loaded machine).

**Open.** Peers stay in one task before such a sort, and if one order has both a rank and `row_number`, or has `lag`, a bounded frame or a running sum up to the last peer (`tests/known_issues/test_band_and_rank_issues.py`).

**Test.** `tests/windows/test_tied_ranks.py`.

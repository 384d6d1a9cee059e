# Band aggregates with few pairs were slower than listing them

**Found by** the model that tested the fix of [LIM13](aggregate-over-a-bucket-join-lists-every-pair.md) (FXM1), and the one that tested as an analyst (USR1, USR2). All three are regressions.
The planner's guesses in this note made other queries quadratic, and [were deleted](estimates-chose-quadratic-joins.md), except that an integer numbers the rows. The operator's changes remain.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| FXM1 | An equi-join of 12 million rows with two for each key timed out on 256 MB workers, instead of taking 3 s | Without statistics all rows counted as one bucket, and each chunk of left rows read all right rows | The operator has one slot for each key of the smaller input, and partitions both inputs to disk beyond memory. Without statistics, an integer is assumed to number the rows, and other columns to have no repeated bucket |
| USR1 | A sparse band with ten horizons took 8.4 CPU seconds instead of 0.9 | Each left row searched each segment | Only rows with a match do: 1.0 s against 0.8 s. If a high estimate has fewer matches than segments, the pairs are listed |
| USR2 | A join with intervals from `lead` took 2 to 4 times as long | An interval tree costs more than one pair for each row | Intervals between neighbors with the same keys list their pairs |

**FXM1.** Requiring proof of many pairs would bring LIM13 back, since statistics do not show skew. So the wrong choice was made cheap instead.
One slot for each key alone left the band 1.5 times as slow where keys do not repeat. The buffered rows now keep their key identifiers, and the stage is sized like a hash join's.
A self-join was still 1.5 times as slow, because its hash join scans and hashes once, so it needs ten times the estimated pairs. Strings in the states need the left input in memory,
so they keep the hash join if that input is the larger.

CPU seconds of the workers for 10 million quotes and 2 million trades of 5,000 equally frequent symbols, the worst case for the estimate. Each is the range of three runs
of release builds, which ran at the same time on a loaded machine.

| Join and group key | Plan now | 75d8752 | Now |
|---|---|---|---|
| 12 million generated rows, two for each key | hash join | 3.3 to 3.6 | 3.1 to 3.8 |
| 200,000 such rows | hash join | 0.05 to 0.06 | 0.05 |
| Symbol and second; none | band | 1.2 to 1.5 | 1.4 to 1.5 |
| The same; symbol | band | 1.4 to 1.5 | 1.5 to 1.7 |
| The same; a column of the quotes | hash join | 1.3 to 1.8 | 1.6 to 1.9 |
| The same, as a left join; trade | band | 2.0 to 2.3 | 1.8 to 1.9 |
| Symbol and minute; none | band | 1.4 to 1.7 | 1.6 to 2.7 |
| The same; a column of the quotes | band | 1.5 to 1.6 | 1.6 to 2.0 |
| Self-join on symbol and second; none | hash join | 2.3 to 2.6 | 2.2 to 2.6 |
| Five rows for each symbol; their tag | band | 1.2 | 0.5 to 0.6 |
| `id // 2`; none | hash join | 0.3 | 0.3 |

The rows with equal plans show the noise. In an earlier run the two joins on a minute took 1.4 to 1.7 s in both builds.

**Open.** With about one pair for each quote or fewer, the band takes up to a fifth more than the hash join. Stored intervals that do not overlap still get the interval tree,
because statistics do not tell them from those that do (`tests/known_issues/test_band_and_rank_issues.py`).
The matches of a band without keys are not estimated, since a projection hides its width.

**Tests.** `tests/joins/test_many_to_many_aggregates.py`, `tests/joins/test_band_forms.py` and `tests/resources/test_join_memory.py`.

# Estimates chose quadratic joins to save a constant factor

**Found by** the model that tested the fixes of [FXM1, USR1 and USR2](band-aggregates-were-slower-than-their-pairs.md), [FXJ2](asof-chains-overflow-and-exhaust-memory.md)
and [FXJ1](bands-list-pairs-or-exhaust-memory.md), as FXP1 to FXP9. All are regressions against 7a83b9b6, and none was released.

**Cause.** Each fix let an estimate choose a plan that is a few times faster if the estimate holds, and quadratic otherwise.
**Fix.** The guesses were deleted. Refining them was rejected: statistics show neither skew nor an upper bound of a distinct count, so each refinement has another counterexample.

The times are the workers' CPU seconds in the finder's reproductions, from single runs of release builds on a loaded machine. The finder measured "Before"; a timeout came after 20 s.

| ID | Query | Wrong guess | Before | Now |
|---|---|---|---|---|
| FXP1 | A band aggregate with a horizon, and one time in 1970 | Times are uniform between their extremes | 24 to 28 | 0.4 |
| FXP2 | An aggregate of intervals from `lead(ts) + INTERVAL 10 MINUTE` or `lag(price)` | A bound that reads a neighbor gives disjoint intervals | timeout | 0.3 to 0.4 |
| FXP3 | `max` of a string of a bucket join's smaller input | A hash join is cheaper than buffering the larger input | timeout | 0.1 |
| FXP4 | ASOF with `<>` on a union | One branch has the union's distinct count | timeout | 3.5 |
| FXP9 | The same on a drifting price | One row group has the table's distinct count | timeout | 2.7 |
| FXP6 | A self-join on a frequent symbol and a second | The symbol has 1% of a bucket's pairs | 3.2 | 0.7 |

Two choices of that kind were undone without a find. A bucket of times without statistics again counts as one bucket, and an equi-join whose calls compare the two times is again a general band.

**Bands of strings** keep their index, except where the hash join of 7a83b9b6 was safer:

- FXP8: `EXISTS` with a key took 6.5 s instead of 0.2 s, because the filter tests all candidates of a matched row. Joins with a key and without pairs are hash joins again.
- FXP7: a computed bound failed in a row that an earlier condition rejects. With a computed bound and a further conjunct, the join has no index again.
- FXP5: beside a unique key, the band took 4.4 to 4.8 s and a hash join 0.8 s. The index seemed the cause, but a profile showed `memcmp`, which compared 0 bytes
  at the dangling pointer of an empty prefix. Without that call, the band takes 1.6 to 1.7 s. Only the finder's reproduction shows this, since the answer and the plan are the same.

**Tests.** `tests/joins/test_band_forms.py`, `test_many_to_many_aggregates.py` and `test_asof_conditions.py`.

**Open or reopened.** Each has an expected failure that checks the plan, in `tests/known_issues/test_band_and_rank_issues.py` or `test_join_condition_issues.py`.

| ID | Case | Cost |
|---|---|---|
| FXJ2 | ASOF with `<>` on floats or decimals of few values | 5 to 10 times the CPU time |
| USR2 | An aggregate of disjoint intervals from `lead` | 2 to 4 times |
| USR1 | A band with fewer matches than horizons, if most rows have one. The operator still skips the horizons of the others, so the finder's case takes 1.2 s against 0.9 s | Not measured |
| FXM1 | A self-join with few rows in each bucket | 1.5 times |
| FXP5 | A band of strings beside a unique key. Statistics cannot prove uniqueness, and the hash join is quadratic without it | Twice the CPU time |
| FXP7, FXP8 | A narrow band of strings in the two forms above | Quadratic in a key's rows, as in 75d8752 |

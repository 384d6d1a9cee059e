# ASOF joins overflowed in a dropped row, exhausted memory, or tried every price

**Found by** the model that tested the speed changes (SPD1), and the one that tested SQL (SQL2). The third is part of K33.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| SPD1 | `x.time + 5` overflowed in a row that the filter between two joins drops | Fused joins, and chained ones since b2bb417c, compute all times before any filter | They are combined across a filter only if the time's bounds rule out an overflow |
| SQL2 | Three joins failed with `Resources exhausted` | Each right index could take two thirds of the pool, and none spills | A join above other operators deducts what the pool holds already |
| K33 | `t.price <> q.price` timed out at 12 s on 2 million rows with 500 prices | Each left row was joined once for each distinct price | The candidates come from a search in time order, among the rows at which the price changes |

**SPD1.** Never combining joins across a filter would end markouts with inner joins, whose match tests are filters. Bounds now pass through windows too. Without known bounds,
timestamps are still combined across match tests alone, so a finite time within the shift of its type's limit can fail there. Across any other filter, such joins now run separately.

**K33.** The existing search alone would be quadratic in a run of equal prices, and for a NULL left price. Of each run only the farthest row is kept, so one of the two nearest rows passes.
The query takes 1.8 s of CPU time. With few values the old plan is faster: 2.2 s against 3.1 s for three values, and 0.4 s against 1.0 s for 400 left rows (medians of three runs, release builds, a loaded machine).
So strings and integers of up to 32 bits keep it, and few-valued `BIGINT`s pay that cost.

**Open.** Other conditions on many right values, and one key beyond memory, remain quadratic (`tests/known_issues/test_resource_issues.py`).

**Test.** `tests/joins/test_asof_chain_guards.py`, `tests/resources/test_join_memory.py` and `tests/joins/test_asof_conditions.py`.

**Regressions of K33's fix,** found by the model that tested it. FXJ3: the changes were found by their bits, so a run of 0.0 and -0.0 took quadratic time. The search now reads a column with one zero (`test_run_of_both_zeros_is_one_price`).
FXJ2: on a column of two values, the search took 5 to 10 times the CPU time. Integers, which are usually codes, got their former plan again.
Stored integers are searched if the table's distinct count exceeds 256, which is an estimate and no measured optimum (`test_changes_of_a_stored_integer_are_searched_only_if_it_has_many_values`).
Trying each value of floats with a count of up to 32 [was undone](estimates-chose-quadratic-joins.md), so floats and decimals of few values keep the cost. A choice at run time would need a further scan of the right input, and was not built.

**FXJ5,** found by the same model: bounds did not pass through `UNION ALL`, so SPD1 remained above one. They now do (`test_shifted_timestamp_of_a_dropped_row_of_a_union_does_not_overflow`).
Two remedies for timestamps without bounds were designed and rejected. Running such joins separately would scan the quotes once for each horizon whenever the left input is a CSV file or a materialized table.
A shift that gives NULL on overflow, with a check above the filters, is no longer a shift for cells, join filters and band aggregates, which all replace it by its base.

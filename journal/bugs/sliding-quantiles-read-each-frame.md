# Sliding quantiles and frames with `EXCLUDE` took quadratic time

**Found by** the models that tested limits (LIM1) and SQL (SQL7, and a lead on `EXCLUDE`). Part of K31.

**Symptom.** A median over an hour of 4 million trades timed out at 60 s. So did 200,000 rows with a calendar offset or a float key, and `arg_max` or `avg` over a
long frame with `EXCLUDE CURRENT ROW`. A quantile or distinct count to `UNBOUNDED FOLLOWING` needed its whole partition in memory.

**Cause.** Only the vectorized kernel was logarithmic, and it ranks all rows of a chunk in advance. Every other path used the accumulator of `collect`, which
selects from a copy of the frame for each row. `excluding_aggregate` aggregated each frame anew.

**Fix.** One B-tree of values with their counts (`ordered_multiset.rs`) needs no rows in advance, so it serves the kernel, the accumulator and `excluding_aggregate`. It replaces
the kernel's Fenwick tree and sorted array. The accumulator selects its first result from a plain list, so an aggregate without a window builds no tree. `excluding_aggregate`
slides one accumulator on each side of the excluded rows, and merges their states. Quantiles and distinct aggregates may run over reversed rows.

**Options.** Computing the frames of each further key type would have added a case for each, and left the partitions beyond memory. Sorted blocks under a Fenwick tree need
that tree rebuilt at each split, which is quadratic again for millions of distinct values. Neither was built.

**Cost.** Worker CPU seconds for 2 million rows of four symbols, one run each on a loaded machine, in release builds of `ec86c2ed` and of this change:

| Median | Before | After |
|---|---|---|
| 20 rows: 500 prices; distinct floats | 0.64; 0.41 | 0.60; 0.58 |
| Five minutes: the same | 0.47; 0.56 | 0.68; 0.76 |
| Two hours of floats; running | 0.73; 0.84 | 0.60; 0.58 |
| A calendar day | not run | 5.2, where `avg` takes 5.5 |

The kernel put an interval of 25 hours before one day, as DuckDB's windows do. It now orders intervals by length, as the aggregate does.

**Open.** `mad`, `mode` and lists still read each frame. With `EXCLUDE`, distinct aggregates do too.

**Test.** `tests/windows/test_sliding_quantiles.py` and `tests/windows/test_excluded_rows.py`.

# `ewm_mean(.. IGNORE NULLS)` differed from pandas

Found by the model that tested SQL. The tests are in `tests/windows/test_running_windows.py`.

**SQL1.** With an `INTERVAL`, `IGNORE NULLS` had no effect: 198.46, where `ignore_na=True` gives 151.73. With a number of rows, an infinite value still decayed the weights.
The clause was only a filter for `IS NOT NULL`.

- By rows, the filter is now `isfinite`.
- By time, pandas counts the step from one row to the next only if the next has a value. No filter gives that, since a row without a value still starts a step.
  The state now also has the times of its first and last row, so tasks still merge. It has 64 bytes instead of 32.
- The old values by time are those without the clause.
- Test: `test_ewm_mean_ignores_nulls_as_pandas_does`.

**SQL3.** `f(g(x) IGNORE NULLS) FILTER (..) OVER` was refused, because the parser gave the clause to `g`. The rewrite that moves it before `OVER` now also passes a `FILTER`. It has no cost.
Test: `test_ignore_nulls_after_a_call_may_precede_a_filter`.

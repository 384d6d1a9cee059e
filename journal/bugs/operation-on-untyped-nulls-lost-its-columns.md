# An operation on untyped NULLs lost its columns

- Found by: the model that tested temporary tables, FXG6. It is a regression of [another fix](temporary-table-lost-its-types.md), before which such a column of a stored temporary table was an `INTEGER`.
- Symptom: with a column `c` of untyped NULLs, `lag(c, 1, 5)` was NULL and `coalesce(quantile_disc(c, 0.5), '007')` was 7. `PIVOT .. USING max(c)`, an ASOF inequality and a `RANGE` frame were refused.
- The same mistake, from a comparison of 385 queries with DuckDB and 75d8752: `SELECT c + 1, count(*) .. GROUP BY ALL` had a row for an empty input. `GROUPS`, `WITHIN GROUP`, `fill` and `ewm_mean` were refused.
  `quantile`, `approx_top_k` and `histogram` made `c` an `INTEGER`.
- Cause: the binder replaced an operation on `c` by a NULL literal, and dropped `c` as a sort key. But it finds aggregates, grouping keys and the sides of a join condition by the columns that an expression reads.
- Fix: `Typed::create_null_result` gives a NULL that still reads its operands. Casts, aggregates and offset functions use it, and a window sorts by `c` as an `INTEGER`.
  `lag` and `lead` take the type of their default, where DuckDB refuses the call. The remaining aggregates that select values stay untyped.
- What failed: a lambda then captured `c`, which a kernel refuses. Its body gets the literal again.
  The struct and map branches of `restore_untyped_nulls` were not redundant by themselves: they undid a cast to `INTEGER` beside an interval. Both that cast and the function are gone.
- Cost: `SELECT sum(i) + c` is now refused without `GROUP BY c`, as in DuckDB.
- Tests: `test_operation_on_a_column_of_untyped_nulls_matches_duckdb` and `test_untyped_nulls_take_the_type_of_an_offset_default`.

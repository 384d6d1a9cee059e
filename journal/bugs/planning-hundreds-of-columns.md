# Planning hundreds of columns took minutes

- Found by: the model that tested limits, LIM6.
- Symptom: `SUMMARIZE` of 200 columns, and a query with 200 correlated subqueries, did not finish planning in 60 s.
- Cause in `SUMMARIZE`: DataFusion tracks each ungrouped aggregate as a constant, and hashes every `CASE` above it once for each.
- Fix: the one row of aggregates is joined with a left join, above which it is no constant. 300 columns take about 3 CPU seconds.
- Cause in the subqueries: `trace_time_bounds` searched the whole chain for literal rows at each of its nodes, twice for each join.
- Partial fix: it does not search at an outer join or a materialized table, and traces an equality once. Skipping only the outer joins
  left half of the time in that search. 70 subqueries fell from 24 to 5 CPU seconds, in one run each on a shared machine.
- Still open: 200 subqueries take 40 CPU seconds. The binder, the logical optimizer and the tracing each have 15 to 20% of the profile of 70.
  The expected failure in `tests/known_issues/test_client_limit_issues.py` remains.
- Test: `test_summarize_of_hundreds_of_columns_is_planned` in `tests/resources/test_statement_limits.py`.

# Planning hundreds of columns took minutes

- Found by: the model that tested limits, LIM6.
- Symptom: `SUMMARIZE` of 200 columns, and a query with 200 correlated subqueries, did not finish planning in 60 s.
- Cause in `SUMMARIZE`: DataFusion tracks each ungrouped aggregate as a constant, and hashes every `CASE` above it once for each.
- Fix: the one row of aggregates is joined with a left join, above which it is no constant. 300 columns take about 3 CPU seconds.
- Cause in the subqueries: `trace_time_bounds` searched the whole chain for literal rows at each of its nodes, twice for each join.
- Partial fix: it does not search at an outer join or a materialized table, and traces an equality once. Skipping only the outer joins
  left half of the time in that search. 70 subqueries fell from 24 to 5 CPU seconds, in one run each on a shared machine.
- Second fix of `SUMMARIZE`: the projection of the quantiles still dropped constants below the join, and is now inlined above it. A list and an index replace each `CASE`,
  the percentage of NULLs is computed once, and the estimator probes an expression on its one column. 300 columns took 3.0 CPU seconds, 1.9 with the first two changes, and now 1.3.
- Third fix of `SUMMARIZE`, since load brought it near its test's limit: each column has one list of quartiles, and the row count and two casts are planned once. The slowest of eight alternating
  runs on a loaded machine fell from 1.6 to 1.2 CPU seconds. The remaining profile is flat.
- Second fix of the subqueries: each one materialized the outer rows again, with all earlier results. A domain now reads the shared table below the earlier left joins, which has
  the same values. `JoinColumns::detect` also builds no schema, which was 39% of a profile. 200 subqueries fell from 40 to 2.9 CPU seconds. All figures are single runs on a loaded machine.
- Still open: the plan has a size that is quadratic in the subqueries, and the remaining profile is flat. The expected failure in `tests/known_issues/test_client_limit_issues.py`
  compares the `EXPLAIN` text of 100 and 200 subqueries, 0.63 and 2.02 MB, because a limit of CPU time could pass on a faster machine. `--timeout` ends the planning.
- Tests: `tests/resources/test_statement_limits.py`. `SUMMARIZE` has its first limit of 2 CPU seconds again.

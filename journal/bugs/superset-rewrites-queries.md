# Superset rewrote queries in another dialect

- Found by: the model that tested clients, CON3, with Superset 6.1.2.
- Symptom: `NULLS FIRST` put NULLs last, a window lost its `EXCLUDE`, and `sum(size) / 1_000` was 1,000 times too large. Charts with a time grain failed.
- Cause: Superset parses each statement and generates it again, in sqlglot's generic dialect for an engine that it does not know.
- Fix: the package registers an engine specification, with DuckDB's dialect and time grains.
- Cost: statements are still rewritten, so they depend on sqlglot as they do for DuckDB. The project's test replaces Superset by stubs, because its dependencies
  conflict with the tests'. The tester's script was rerun with the real one.
- Test: `test_limited_query_has_the_rows_of_its_text` in `tests/client/test_superset.py`.

# A temporary table lost the types of untyped NULLs and of UUIDs beside text

- Found by: model testers of [another fix](write-discarded-the-settings-before-it.md), FXD1, FXD2 and FXF8.
- Symptom: after `CREATE TEMP TABLE batch AS SELECT NULL AS c`, `coalesce(c, '007')` was 7, and inserting `c` into a `DATE` column failed.
  A column `coalesce(account, 'none')` missed uppercase UUIDs, so a `DELETE` removed other rows. 75d8752 had these in separate calls; that fix brought them to one text.
- Cause: a temporary table is a saved result. The binder gave a result `INTEGER` for an untyped NULL, and so did the scan of a null column. A result's schema had no code for a UUID beside text.
- Reference: DuckDB 2.0.1 keeps the type `"NULL"` in a temporary table, also in lists and structs, and for a null column of Arrow or pandas. It gives `'007'` for each.
- Fix: a temporary table's result keeps the Arrow type `Null`, and the scan of a result or a local table restores such a column. Other results still export `INTEGER`.
  `SubstitutedType::UuidOrText` is stored in a result's schema, and variables use it too. Written files still have plain text.
- Wrong guess: that the scan also changed nested NULLs. Those test cases pass without the fix, so only a whole column, and the list of an aggregate, need to be restored.
- Cost: the schema's metadata has the new code `t`, which an earlier release reads as plain text. `DESCRIBE` shows `"NULL"` for such a column of a stored temporary table or a local table, as it did for an inlined one.
- Tests: `tests/client/test_temporary_tables.py`.
- The same mistake, older and also without a temporary table: `max(c)`, `first(c)`, `list(c)` and the other aggregates that select values were `INTEGER` for an untyped NULL, so `coalesce(max(c), '007')` was 7.
  A test of this fix found it. They now stay untyped, as in DuckDB.

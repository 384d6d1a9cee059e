# A write discarded the settings and temporary tables before it

- Found by: the model that tested clients again, CON5 and CON7.
- Symptom: in Python, after `SET TimeZone = ..; INSERT ..` in one text, later queries ran in UTC. After `CREATE TEMP TABLE bars ..; INSERT ..`, `DROP TABLE bars` dropped the shared table.
  Also, `list_tables` omitted an open transaction's temporary tables, so Ibis could not cache one after `BEGIN`.
- Cause: a definition before a query is planned with it and ends with its text, which spares a temporary table its own query. A write counted as a query, although the manual lists them apart.
  The listing read the session's definitions without the transaction's edits.
- Fix: in the session of one user, only a query that returns rows limits them to its text. Before a write they run as they would in separate calls.
  A view or macro with bound parameters cannot outlast its values, so such a text keeps nothing.
  `coldq serve` keeps the old scope, because all its connections share one session. The listing applies the caller's transaction.
- The first fix ran the definitions only by themselves, and let the write read their results. An independent model tester found that a stored result loses the type of an untyped NULL and of a UUID beside text, so an `INSERT` failed
  and a `DELETE` removed other rows (FXD1, FXD2), and that a kept view outlived the parameterized one that it read (FXD3). The write also read a later version than its temporary table.
- The second fix ran them for the session, and also inlined them in the write. Another model tester found that the two evaluations differ (FXE1): moving a random batch lost 24 of 100 rows.
  That needs only plain use, so it was undone. FXD3 stays fixed.
- The first fix stays, since `CREATE TEMP TABLE saved AS FROM t; DELETE FROM t` kept no copy without it. Its regressions are fixed: [the lost types](temporary-table-lost-its-types.md)
  (FXD1, FXD2, FXF8) and [the later version](write-after-a-temporary-table-lost-an-insertion.md) (FXF9).
- Cost: a temporary table before a write runs as its own query. Running such a text twice needs `CREATE OR REPLACE`, as in DuckDB.
- Tests: `test_write_reads_the_rows_that_a_temporary_table_of_its_text_keeps`, `test_settings_and_temporary_objects_outlast_a_write_in_their_text` and `test_listing_has_the_temporary_tables_of_the_open_transaction`.

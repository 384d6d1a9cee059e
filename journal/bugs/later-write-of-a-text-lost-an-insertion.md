# A later write of a text lost a concurrent insertion

- Found by: the models that tested temporary tables, FXH3, REC2 and the rest of FXG7; and REC1 and REC3.
- Symptom: `BEGIN; CREATE TEMP TABLE c AS FROM t; COMMIT; CREATE OR REPLACE TABLE t AS FROM c` removed a row that another client had inserted meanwhile. So did the same with any committed write in between,
  and `DROP TABLE t; CREATE TABLE t AS FROM c`.
- Cause: one snapshot had two jobs. It gave the definitions consistent inputs, for which it must end at each write, and it detected conflicts, for which it must not end. Two [earlier](write-after-a-temporary-table-lost-an-insertion.md) fixes only moved its end.
- Fix: a `ReadLog` records what each definition has read, and at which version, and lasts for the whole text. The text's own commits are applied to it, so it differs from the catalog only by other clients' changes.
  Each statement that removes rows checks its table against the log. `DELETE` also checks the inputs of the definitions that it uses, directly or through others. A transaction checks its snapshot, and adds those names to its reads.
- Rejected without a trial: checking only the writes that read the temporary table. `CREATE TEMP TABLE c AS FROM t; DELETE FROM t; INSERT INTO t FROM c` loses the row in a statement that does not.
  Checking every input at every later write would fail an unrelated `DELETE` whenever a temporary table had read a busy table.
- Cost: no request. `CREATE TEMP TABLE c AS FROM t; CREATE OR REPLACE TABLE u AS FROM c; DELETE FROM t ..` now fails beside an insertion into `t`, which it could delete without having copied it. A test expected that to succeed, and now expects the error.
- REC1: a write took only its own catalog from the snapshot, and `COPY` none, so they mixed two versions of another catalog. So did a query with inlined definitions after evaluated ones (REC3). All now plan on the whole snapshot.
- A wrong guess: that a committed record equals its decoded form. The log holds the decoded one, or the text's own writes look like conflicts.
- No bug: a definition of an earlier call is not checked, so `CREATE OR REPLACE TABLE t AS FROM staged` removes rows that were inserted since `staged` was computed. Outside a transaction each statement commits by itself,
  and this is the result of running the three in their commit order. DuckDB gives the same rows, and `test_calls_outside_a_transaction_are_serial_statements_as_in_duckdb` runs both.
  The manual promises a conflict only for a change during the statement, its text or its transaction. A check would also refuse every restore from such a copy for the rest of the session, which 75d8752 allowed.
- Tests: `test_write_after_a_definition_loses_no_concurrent_insertion` and those after it, in `tests/client/test_temporary_tables.py`.

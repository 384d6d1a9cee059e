# A write after a temporary table lost a concurrent insertion

- Found by: a model tester of [another fix](write-discarded-the-settings-before-it.md), FXF9. Its repair showed the same for `DELETE` and for variables.
- Symptom: in Python, `CREATE TEMP TABLE c AS FROM t; CREATE OR REPLACE TABLE t AS FROM c` replaced a row that was inserted between the two statements. `DELETE FROM t WHERE x NOT IN (FROM c)` deleted it.
- Cause: the temporary table ran as its own query, and the write then loaded a later version, against which it detects conflicts. 75d8752 planned both as one query.
- Rejected without a trial: an implicit transaction around the text. It refuses `COPY`, makes concurrent insertions conflict, and fails `CREATE TABLE` if any input is refreshed.
  An error would also roll back statements that the manual calls committed.
- Fix: the temporary tables and variables since a text's last write share one snapshot, which records what they read. `CREATE TABLE` and `INSERT` take it as their base.
  `DELETE` reads the latest version, and fails if an input of those definitions differs from the snapshot, at its start or its commit. This holds for every client, and for each write of a text.
- Cost: such a `DELETE` fails where 75d8752 ran it again, because a rerun would evaluate the temporary table twice. It still runs again if only its own inputs change.
- Tests: `test_write_after_a_definition_loses_no_concurrent_insertion` and the three after it, in `tests/client/test_temporary_tables.py`.

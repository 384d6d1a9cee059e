# A statement between a temporary table and its write dropped their snapshot

- Found by: the model that tested temporary tables, FXG7.
- Symptom: in `CREATE TEMP TABLE c AS FROM t; ..; CREATE OR REPLACE TABLE t AS FROM c`, a concurrent insertion was lost if `ATTACH`, `BEGIN`, or `DROP TABLE` of a temporary or absent table came in between. So it was with `COPY` and `CREATE TABLE IF NOT EXISTS`.
- Cause: [the earlier fix](write-after-a-temporary-table-lost-an-insertion.md) ended the snapshot at every statement that is not a definition.
- Fix: it ends only at a statement that reports a dataset version, since later ones must read that write. `CREATE TABLE IF NOT EXISTS` also ends it if it loses a race, since the snapshot lacks the table.
  `BEGIN` copies the snapshot and its reads, so `COMMIT` checks them, and `ROLLBACK` leaves the original.
- Cost: a transaction after a temporary table also fails if an input of that table has changed.
- Later: a write to a catalog still ended the snapshot, so a [log of reads](later-write-of-a-text-lost-an-insertion.md) now does the check.
- Tests: `test_write_after_a_definition_loses_no_concurrent_insertion` and `test_deletion_fails_if_the_input_of_its_temporary_table_changes`.

# A commit dropped a temporary table's snapshot, and null columns are integers

Both were found by the model that tested the fixes of temporary tables, and 75d8752 has both. [A log of reads](later-write-of-a-text-lost-an-insertion.md) fixed FXH3.

| ID | Symptom | Cause |
|---|---|---|
| FXH3 | `BEGIN; CREATE TEMP TABLE c AS FROM t; COMMIT; CREATE OR REPLACE TABLE t AS FROM c` removes a concurrent insertion | The read is recorded only in the transaction, and `end_transaction` does not hand it back if nothing was committed |
| FXH6 | `coalesce(c, '007')` gives 7 for a Parquet column of the null type, where DuckDB gives the text | Only scans of results and local tables restore the untyped column |

**Fix of FXH6.** The binder reads a column as an untyped NULL if the table's record lists it as untyped. A refresh has stored that list since 75d8752, to refuse insertions of values, so those catalogs need no change.
A URL or a local file gets the list from its footers. A materialized view's fingerprint has the list too, since a later `INTEGER` file changes the answer without changing the stored type.

The model that tested this fix found that a materialized view still had an `INTEGER`, and that `bit_count` and `make_timestamp_ms` refused an untyped NULL (FXN5). A view's readers now get the untyped column, and both functions give NULL.

**Rejected without a trial.** Storing the null type in the record would change the format, and every sorted part. Deriving it from the scan list would let `table optimize` change answers, since parts store an `INTEGER`.

**Cost.** A materialized view cannot be partitioned by such a column until it has a type. A catalog of an earlier format has no list until its next refresh.

**Not changed.** A result or a table from `CREATE TABLE AS` has an `INTEGER` for any untyped NULL, so that it accepts insertions.

**Tests.** `tests/tables/test_untyped_columns.py`.

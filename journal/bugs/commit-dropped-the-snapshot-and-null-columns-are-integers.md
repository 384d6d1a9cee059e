# A commit dropped a temporary table's snapshot, and null columns are integers

Both were found by the model that tested the fixes of temporary tables, and 75d8752 has both. **They are open, and no fix has been tried.** Their expected failures are in `tests/known_issues/test_snapshot_and_null_type_issues.py`.

| ID | Symptom | Cause |
|---|---|---|
| FXH3 | `BEGIN; CREATE TEMP TABLE c AS FROM t; COMMIT; CREATE OR REPLACE TABLE t AS FROM c` removes a concurrent insertion | The read is recorded only in the transaction, and `end_transaction` does not hand it back if nothing was committed |
| FXH6 | `coalesce(c, '007')` gives 7 for a Parquet column of the null type, where DuckDB gives the text | Only scans of results and local tables restore the untyped column |

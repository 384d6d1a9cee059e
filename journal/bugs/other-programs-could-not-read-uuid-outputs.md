# Other programs could not read some outputs with UUIDs

- Found by: the model that tested the fix of PYC7, FXL2 and FXL6.
- Symptom: for `coalesce(id, note)`, the first file of a result had Parquet's UUID type and a later one text, so DuckDB, PyArrow and Polars failed on the set. pandas could not read an Arrow file with a list of UUIDs.
- Cause: the writer changed to text at the first value that was no UUID. PyArrow 27 converts no nested `arrow.uuid`.
- Fix: the planner marks each result column in which UUIDs were merged with text. The files and the Arrow output have text for it from the first row, and a query of that result inherits the mark.
  An Arrow file has nested UUIDs as text. coldq recognizes both by their metadata.
- Failed: one mark for a whole plan that merges any text. It turned the other UUID columns of an Arrow output into text too.
- Rejected without a trial: making such a column `UuidOrText`. `CREATE TABLE AS` from a temporary table would then store text where it stores UUIDs now.
- Cost: the result's Parquet files then have text for all UUID columns, as in 75d8752. A materialized view or a recursive query can lose the mark, and then still changes the type at the first other text.
- Not changed: pandas cannot read a list of UUIDs from a Parquet output either. It fails likewise on DuckDB's file, and text would lose the type for all other readers.
- FXN6, found by the model that tested this fix: `--output x.parquet` still refused other text in such a column. Always writing text would change the type for queries whose text is all UUIDs, such as `coalesce(id, '00000000-...')`.
  So the output first reads the result, up to the first other text of each marked column, and writes text only for those columns. A marked result is thus downloaded up to twice. A column that has lost its mark is still refused.
- Tests: the last ones of `tests/client/test_substituted_outputs.py`.

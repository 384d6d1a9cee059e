# Ibis's `sql` failed for expressions without an alias

- Found by: the model that tested the connector fixes, FXA5. It was a regression of the fix that reads columns by name.
- Symptom: `SELECT substr(symbol, 1, 1) FROM trades` failed with "column does not exist", and so did names given by `schema`.
- Cause: the names came from the original text, but were selected from the text that sqlglot had respelled.
- Fix: the text reaches the engine unparsed, also in `insert`. `schema` is matched to the query's columns by name, or else by position.
- Cost: `sql` with `schema` runs one query with `LIMIT 0`, as it does without, so its tables must exist by then.
- Tests: `test_sql_needs_no_aliases` and `test_schema_of_sql_matches_by_name_or_else_by_position` in `tests/client/test_ibis.py`.

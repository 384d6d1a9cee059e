# Ibis still changed values of a replaced table

- Found by: the model that tested the connector fixes, FXA6.
- Symptom: beside `rowid()`, a union swapped `bid` and `ask`. A `DATE` column that had become a `TIMESTAMP` lost its time.
- Cause: one `rowid()` exempted every use of its table from being read by name. PyArrow's checked cast discards a time of day without an error,
  and likewise turns `'007'` into 7 and 5 into true.
- Fix: each reader of such a table names the columns. Those casts are not made. A timestamp becomes a date only if it is midnight, and is otherwise an error,
  because the engine also computes a timestamp for `day + interval`.
- Cost: one comparison for each such date.
- Tests: `test_columns_of_a_replaced_table_keep_their_names_beside_rowid` and `test_value_of_a_replaced_table_is_not_cut_to_the_former_type` in `tests/client/test_ibis.py`.

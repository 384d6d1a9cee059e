# `to_sql` changed values, or failed on a chunk of NULLs

- Found by: the model that tested clients, CLI11 and CLI17; known as K5.
- Symptom: A new table, or an append with reflected types, lost nanoseconds. Decimals, bytes and lists became text. A chunk whose times were all NULL failed the call.
- Cause: pandas converts the values and declares the types before the dialect sees a statement. The old guard only guessed from the declared types. A local column of NULLs is an `INTEGER`.
- Fix: At its first call the dialect [reads the frame itself](../exact-connectors.md), and refuses it if a value would change. The guess is deleted, so exact values can be appended
  to a nanosecond column. A column of NULLs is inserted as the literal `NULL`. `to_sql` also returns its row count, which closing the cursor had reset to -1.
- Cost: Each column of a new table is converted once more. Timedeltas are refused: their integers had the frame's unit, and NaT was the smallest integer.
- Tests: those named `test_to_sql_*` in `tests/client/test_sqlalchemy_writes.py`.

# A result's files lost the UUID and zoned time types

- Found by: the model that tested the connectors, CON8.
- Symptom: `u = 'A0EE...'` matched no row of a file from `result --urls`, or of a `Result` that was passed in `tables`.
- Cause: result files had their own schema, with text and plain times. The Arrow schema that Python sees has no such types either.
- Fix: result files use the schema of exports, which has replaced the separate writer of `--output`. If a UUID column has other text, as a `CASE` can give it,
  the task ends its file, and stores the UUIDs of its further files as text that coldq still reads as UUIDs. A `Result` in `tables` passes its columns' types.
- Cost: a worker parses each UUID, and the client formats it again.
- Tests: `tests/client/test_result_files.py` and `test_python_uuids.py`.

# A cursor skipped the rows of an interrupted fetch

- Found by: the model that tested clients, CLI8.
- Symptom: After `KeyboardInterrupt` in `fetchmany`, later fetches continued without that call's rows.
- Cause: Only an exception inside the iterator was remembered, and not one after the call had taken its rows.
- Fix: The cursor marks each fetch as unfinished until it returns. Its iterator fetches through the same code.
- Cost: Iterating over a cursor makes Python calls for each row. This was not timed.
- Tests: `test_cursor_skips_no_row_after_an_interrupt_between_rows` in `tests/client/test_python_conversions.py`.

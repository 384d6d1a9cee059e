# Infinite dates could not be fetched, and previews changed times

- Found by: the model that tested clients again, CON6.
- Symptom: an `'infinity'` date or timestamp raised `OverflowError` in rows, cursors and a notebook's preview. The preview showed 24:00:00 as 00:00:00, and dropped a time's nanoseconds.
- Cause: PyArrow converts the sentinel as an ordinary count, and the preview printed Python's `time`.
- Fix: after an overflow, the sentinels of a date or timestamp column become the type's `min` and `max`, as in DuckDB. The preview formats a time from its count. Nested values still raise the error.
- Tests: `test_infinite_dates_are_the_bounds_of_their_python_types` and `test_preview_shows_times_that_python_lacks`.

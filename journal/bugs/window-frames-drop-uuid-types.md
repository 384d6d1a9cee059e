# Windows with `EXCLUDE` or a calendar offset dropped UUID and zoned types

- Found by: the model that fixed the types of materialized views. It passed a UUID and a zoned time through 79 forms of query, and compared each with text in 45 forms, against DuckDB. Only these gave other values.
- Symptom: `max(id) OVER (.. RANGE INTERVAL 1 MONTH PRECEDING)` did not equal the uppercase text of its UUID, and a zoned time compared as a plain one.
- Cause: the type of a window's result came from its first argument. These frames wrap the function in another, whose own arguments come first.
- Fix: the type comes from the first argument of the wrapped function.
- Cost: none.
- Test: `test_windows_keep_types_in_every_frame` in `tests/sql/test_zoned_times.py`.

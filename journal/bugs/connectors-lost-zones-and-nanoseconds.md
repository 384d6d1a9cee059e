# Ibis returned bars without their zone, and refused frames with nanoseconds

Found by the model that tested analysts' use. The tests of the fixes are the last five of `tests/client/test_ibis.py`.

## ANA4

- Symptom: in New York, `truncate` and `bucket` returned naive UTC times. A filter on such a value matched rows five hours later.
- Cause: Ibis infers no zone for them, and the result took the inferred zone. A naive literal is local time.
- Fix: outside UTC, the result keeps the engine's zone. In UTC it stays naive, since both readings agree.
- Rejected: naive local times. The repeated hour would be ambiguous, and a program that calls `tz_localize("UTC")` would be wrong without an error.

## ANA7

- Symptom: `create_table`, `insert` and `memtable` raised `ArrowInvalid` for a frame that `execute` had returned.
- Cause: Ibis infers microseconds for every timestamp column of a frame.
- Undone: a zoned column was registered with nanoseconds if a value had some. The model that tested that found two silent faults, which are worse than the refusal.
  Outside UTC, one added nanosecond moved a naive literal by five hours (FXV2), and `insert` cut the nanoseconds of a filtered frame (FXV1).
- Rejected: the frame's unit. It would change the types of the tables that programs create now from pandas 2, whose default is `ns`.
- Now: the refusal names the column and the remedy, a schema for `ibis.memtable`. It also covers a column of objects, which was cut silently (FXV3, by the same model).
  The model that tested that found lists, structs and categories still cut (FXX3). They are refused too. A `Timedelta` in a column of objects, a lead of that model, was not examined.
  The next tester found that this check converted Arrow-backed columns to Python, which was 14 to 24 times slower and could fail (FXZ1 to FXZ3), refused categories with a right schema (FXZ4), and missed maps and tuples (FXZ5).
  Its remedies were incomplete too: `pyarrow.table(frame)` cuts a list's nanoseconds (FXZ8), and the schema of `create_table` comes too late (FXZ6). Arrow-backed columns are now skipped, and the message has the one remedy that works for all.

## ANA5, open

The ADBC driver converts a `pandas.Timestamp` parameter with PyArrow, which infers microseconds. The server gets the same batch as for a `datetime`, so it can neither restore nor detect the loss.
The expected failure is in `tests/known_issues/test_parameter_issues.py`.

## `asof_join` with a tolerance, open

The same model got 60,245 rows for 60,211 trades. Ibis builds that call as an ASOF join, a filter, and a left join of the left table to those matches by time and keys, so `n` tied rows become `n * n`.
Three rows, two of them tied, gave five on coldq and on Ibis's DuckDB backend. The backend gets an expression that a user could also have written on purpose, and computes it correctly.
Replacing Ibis's method would change the other backends of the process, and was not tried. The expected failure is in `tests/known_issues/test_ibis_issues.py`.

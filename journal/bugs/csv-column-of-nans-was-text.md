# A CSV column of NaNs was text, and an empty declared column failed a query

- Found by: the model that tested analysts' use, ANA3 and ANA2.
- Symptom: if all sampled values of a column were `NaN`, `max` of the later values 9 and 10 was `'9'`. And a malformed file that a filter excluded failed the query if a declared text column was empty in the sample.
- Cause: a `DOUBLE` needed a digit, since `NAN` and `INF` are also symbols. The check of [FXS4](csv-patterns-ignored-filters-and-limits.md) did not skip declared columns.
- Fix: `NaN`, `nan` and `inf`, as programs print them, count like a digit. Other spellings alone, such as `NAN`, `Nan` and `Infinity`, stay text. The check covers only inferred columns.
- Cost: text after such a sample now fails the statement, as any value does that does not fit its column.
- Tests: `test_column_whose_sample_has_no_finite_number_is_numeric` and the one before it in `tests/csv/test_csv_patterns.py`.
- Open (FXV4, by the model that tested this fix): after a sample of only `nan`, later codes that all parse as numbers, such as `+14155550123`, become floats, as after any sample of floats.
  The fix stays, since numbers are likelier there than numeric codes, and as text they compared wrongly. A sample of only `Inf` or `Infinity` still gives text.

# The zone of a naive `pandas.Timestamp` depended on its last digits

- Found by: the model that tested clients and connectors, PYC5.
- Symptom: in a New York session, two values of one series that are 1 ns apart were stored 5 hours apart.
- Cause: the value chose between `TIMESTAMP` and `TIMESTAMP_NS`. As in DuckDB, a cast to `TIMESTAMPTZ_NS` reads the first as UTC, and the second as local time.
- Fix: the `unit` chooses, as it does for a frame's column, so all values of one series agree. This first made `valid_to >= ?` fail for the date 9999-12-31,
  so a date is now compared with such a constant in microseconds where that is exact.
- Not changed: values of different units, or a `datetime`, still get different readings, and in one list or insertion a value in nanoseconds decides for all.
  One reading for both types would contradict DuckDB. `TIMESTAMP_NS` for every `pandas.Timestamp` would change far more programs.
- Cost: `coalesce` or `least` of such a value and a year above 2262 is an error.
- Tests: the two `*naive_timestamp*` tests in `tests/client/test_series_parameters.py`.

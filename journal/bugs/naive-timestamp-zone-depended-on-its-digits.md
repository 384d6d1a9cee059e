# The zone of a naive `pandas.Timestamp` depended on its last digits

- Found by: the model that tested clients and connectors, PYC5.
- Symptom: in a New York session, two values of one series that are 1 ns apart were stored 5 hours apart.
- Cause: the value chose between `TIMESTAMP` and `TIMESTAMP_NS`. As in DuckDB, a cast to `TIMESTAMPTZ_NS` reads the first as UTC, and the second as local time.
- First fix, undone: the `unit` chose the type, and with it the zone. Equal values of different units then differed, and both `ns` readings differed from DuckDB's, which binds every `pandas.Timestamp` as a `TIMESTAMP`.
  The model that tested it found FXL4: a `TIMESTAMP_NS` parameter made each join, `date_diff` or `coalesce` with 9999-12-31 fail.
- Fix: `naive_timestamps.rs` binds the statement with microseconds first, and uses that plan if it is exact. Otherwise a second binding has the nanoseconds, and repeats the zone of each conversion of the first.
  If their conversions differ, the statement is refused. A result column keeps the unit's type, because a variable or a table would otherwise get its type from the digits.
- The model that tested that fix found two regressions. FXN2: in UTC the result column's type did follow the digits, so later insertions lost nanoseconds; that shortcut is gone.
  FXN3: an unrelated comparison with a date caused the refusal.
- The repair compared the conversions by their index and their number, and a further tester broke both. FXS1: in `loaded_at BETWEEN DATE '2026-01-05' AND $1`, the parameter's nanoseconds made the *date* UTC, so a `DELETE` removed other rows.
  FXS2: two such changes cancelled in the count. Conversions are now matched by their source expression, and forced in both directions. Those that only one binding has depend on a parameter.
  If those read both UTC and local time, the statement is refused (FXS3, as in `ts < $1 AND loaded_at < $1`): DuckDB takes one value for two instants there.
- FXN4: a stored value's later zone depended on its unit. A [variable or a temporary table is fixed](stored-naive-timestamp-lost-its-zone.md), and that note has what is open.
- Rejected without a trial: a mark on the literal, which constant folding, subqueries and lists lose. Local time for all units, which contradicts DuckDB and 75d8752 for ordinary values.
  Refusing all values with nanoseconds outside UTC, which includes nearly every time of a tick.
- Cost: outside UTC, such a statement is bound twice. A value with nanoseconds is UTC beside a `TIMESTAMPTZ_NS`, where 75d8752 read local time. A `TIMESTAMP_NS` result still cannot hold a year above 2262.
- Tests: those of naive timestamps in `tests/client/test_series_parameters.py`. The first fix's test expected local time; its replacement takes the expected instant from DuckDB.

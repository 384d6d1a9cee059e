# A stored naive `pandas.Timestamp` got its zone from its unit

- Found by: the model that tested the fix of [PYC5](naive-timestamp-zone-depended-on-its-digits.md), FXN4.
- Symptom: in New York, after `SET VARIABLE p = $1` or `CREATE TEMP TABLE p AS SELECT $1`, a comparison with a `TIMESTAMPTZ_NS` was five hours off if the unit was `ns`.
- Cause: the stored value is a `TIMESTAMP_NS`, which is local time. DuckDB stores a `TIMESTAMP`, which is UTC there. Only the parameter's own statement knew that.
- Fix: a variable or a temporary table remembers the types that its query has with microseconds. A later statement is also bound with those types, and its real plan repeats the zones of that binding,
  as for a parameter with nanoseconds. Types and values are unchanged. Copies in further variables and temporary tables inherit the types, whatever the zone of the statement that stores them.
- Failed: matching conversions only by their exact source. A cast that only one binding needs, as in `day IN (FROM p)`, changed the numbers in all later column names, and so refused a valid statement.
  If the exact sources do not match, they are now matched without those numbers. Ignoring the numbers always would confuse `a.day` with `b.day`.
- Checked: of 80 statements that read a stored value in New York, 45 had DuckDB's answer before, and 69 have it now. DuckDB refuses 8 others, one is `DESCRIBE`, and two are refused.
- Cost: those two read one value both as UTC and as local time, as in `ts < as_of AND loaded_at < as_of`; their answers differed from DuckDB's. While a session has such a value, each statement is bound two or three times.
- Tests: `test_zone_of_a_stored_naive_timestamp_*` and those after it in `tests/client/test_series_parameters.py`.

## Open

The expected failures are in `tests/known_issues/test_parameter_issues.py`. The finder's script still fails for the year 9999.

A column of a catalog table, an export or a saved result has only its type, and other sessions and programs read it. Each choice of that type breaks something:

| Choice | Result |
|---|---|
| By the unit, as now and as for a pandas frame | The unit decides the zone |
| By the digits, as in 75d8752 | The digits decide the zone (PYC5), and later insertions lose their nanoseconds (FXN2) |
| Always `TIMESTAMP` | The nanoseconds are lost |
| Always `TIMESTAMP_NS` | Ordinary values differ from DuckDB's and from 75d8752's by the zone's offset |
| Refuse the statement | A table that is created in UTC can be read in New York, so an ordinary statement would be refused in every zone |
| A third type in the files and the catalog | A new format, which was not built |

A selected or stored value still fails beside a year above 2262, which no `TIMESTAMP_NS` holds. Running the plan with microseconds would accept the stored one,
but `typeof` and `DESCRIBE` would then depend on the digits. That was not built.

## Other finds of this cause

The model that tested analysts' use found two more. Their tests are in the same file.

- ANA6: with the unit `ns` and a selected `$1`, `ts < $1 AND ts < $1::TIMESTAMP_NS` read both as local time. Both had one source in the binding with nanoseconds, and only the cast had it in the other.
  A source that gains conversions must now also agree with the parameters' choices, so the statement is refused.
- ANA8: `series` and `series.values`, or a Polars series, were five hours apart for the unit `ns`, since only a `pandas.Timestamp` was recognized. All three are now.
  The cost: outside UTC, such NumPy and Polars values were local time in 75d8752, and are UTC now. DuckDB is no reference here: it binds a `datetime64[ns]` as a `BIGINT`, and refuses a series.

# Ibis literals and parameters lost their nanoseconds

- Found by: known as part of K18. The model that tested clients found that `params` and `create_view` bypassed the check.
- Symptom: A filter with a `pandas.Timestamp` returned an extra row. The refusal of literals with a fraction also missed one with only nanoseconds.
- Cause: Ibis converts the value to a `datetime` while it builds the expression.
- Fix: The backend replaces that conversion by one that keeps a value with nanoseconds, and compiles it as a nanosecond type. See [the options](../exact-connectors.md).
- Cost: The replacement holds for the process, so other Ibis backends also get such a value as a `pandas.Timestamp`. An expression that was built before the backend
  was loaded is cut already. Beside a nanosecond column it is refused if it has microseconds, and otherwise the only sign is pandas' warning.
- Tests: `test_literal_and_parameter_keep_their_nanoseconds` in `tests/client/test_ibis.py`. `tests/known_issues/test_ibis_issues.py` shows the remaining case.

# Ibis refused a timestamp whose last three digits were 000

- Found by: the model that tested the connector fixes, FXA8.
- Symptom: beside a nanosecond column, a filter on a fetched `pandas.Timestamp` failed for one value in 1,000.
- Cause: such a value became a plain `datetime`, which is suspected of having been cut.
- Fix: every `pandas.Timestamp`, `datetime64` or text with a fraction becomes a `pandas.Timestamp`.
- Cost: none.
- Test: `test_timestamp_with_whole_microseconds_is_compared_with_nanoseconds` in `tests/client/test_ibis.py`.

# Times in rare Arrow layouts became integers

- Found by: the model that tested clients, CLI12.
- Symptom: Durations and timestamps of seconds in run-end encoded and list view columns became integers. A `decimal256(18, 4)` parameter became a float.
- Cause: The search for a column's leaves stopped at those layouts. Every `decimal256` parameter was a `DOUBLE`.
- Fix: Local tables and the parameters of Python and Flight SQL are converted to plain layouts. A `decimal256` of up to 38 digits is a decimal.
- Cost: Runs are expanded before the upload.
- Tests: `test_time_in_each_arrow_layout_keeps_its_type` and `test_narrow_decimal256_parameter_stays_a_decimal` in `tests/client/test_python_precision.py`;
  `test_parameter_in_each_arrow_layout_keeps_its_type` in `test_flight_sql.py`.

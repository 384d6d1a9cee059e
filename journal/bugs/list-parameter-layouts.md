# Series parameters of lists lost their types

- Found by: an independent model tester of the clients. A model developer confirmed the suspicion about UUIDs.
- Symptom: lists of durations without any value bound as `"NULL"[][]`. A NULL fixed-size list of non-nullable elements failed.
  UUIDs in a large list or a nested fixed-size list became `BLOB`s.
- Cause: durations were converted value by value, which needs a value. Other lists kept their layout, but `encode_parameter` looks for UUIDs only in plain lists.
- Fix: `convert_list_scalars` concatenates the typed elements of the valid lists, and builds plain lists of nullable elements at each depth.
- Cost: binding 100,000 flat lists took 0.57 CPU seconds, and 1.22 before (one run each). Another independent model tester measured 1.1 to 1.7 s for 300,000
  inner lists, and 0.01 to 0.03 s before (four runs each). A Python list of Arrow list scalars with different types raises `TypeError`.
- Tests: `test_series_of_duration_lists_without_a_value_keeps_its_type`, `test_fixed_size_list_of_non_nullable_elements_can_be_null` and
  `test_uuid_in_each_list_layout_of_a_parameter_stays_a_uuid` in `tests/client/test_python_precision.py`.
